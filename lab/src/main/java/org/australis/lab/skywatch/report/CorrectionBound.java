package org.australis.lab.skywatch.report;

import org.australis.lab.skywatch.run.ResourceSample;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;

/** The promised time from the end of the fault until every query is stable and current. */
final class CorrectionBound {
    private static final double BACKLOG_TRANSFER_ALLOWANCE = 1.5;
    private static final double BACKLOG_WORK_ALLOWANCE = 1.3;
    private static final double FIXED_OVERLOAD_SECONDS = 5;

    /** A burst is this multiple of the capacity, so half of it is backlog. */
    private static final double BURST_OVERLOAD_FACTOR = 2;

    /** The size of the values of one detection. */
    private static final int TUPLE_BYTES = 60;

    private CorrectionBound() {}

    /** The work that an overload leaves behind, and the capacity that the healthy load leaves for it. */
    record Backlog(double cpuSeconds, double spareCores, double megabytes, double spareMegabytesPerSecond) {
        /** Without spare capacity no backlog ends, so the result then has no allowance for it. */
        double computeBoundSeconds() {
            return spareCores <= 0 || spareMegabytesPerSecond <= 0
                    ? FIXED_OVERLOAD_SECONDS
                    : FIXED_OVERLOAD_SECONDS
                            + BACKLOG_WORK_ALLOWANCE
                                    * Math.max(cpuSeconds / spareCores, megabytes / spareMegabytesPerSecond);
        }
    }

    /** Returns the bound in seconds, and adds it and its inputs to {@code report}. */
    static double addFigures(RunRecord run, BenchmarkReport report) {
        double seconds = switch (run.options().scenario()) {
            case CPU_THROTTLE -> addOverloadFigures(run, 1 - Scenario.THROTTLED_CPU_SHARE, report);
            case HOT_KEY -> addOverloadFigures(run, SkyWatchTraffic.HOT_KEY_RATE_SHARE, report);
            case BURST ->
                addOverloadFigures(
                        run, (double) run.options().burstRate() / run.options().rate() / BURST_OVERLOAD_FACTOR, report);
            case DISK_STALL -> Math.min(addOverloadFigures(run, 1, report), computeOutageBoundSeconds(run));
            default -> computeOutageBoundSeconds(run);
        };
        report.addFigure("correction_bound_seconds", seconds);
        return seconds;
    }

    /** The backlog costs as much as {@code backlogShare} of the healthy load for the duration of the fault. */
    private static double addOverloadFigures(RunRecord run, double backlogShare, BenchmarkReport report) {
        RunOptions options = run.options();
        ResourceSample start = run.resources().steady();
        ResourceSample end = run.resources().faultStart();
        double loadSeconds = backlogShare * options.faultDuration().toNanos() / 1e9;
        double usedCores = end.computeRate(
                start, sample -> sample.nodeCpuNanos() + sample.emulatorCpuNanos() + sample.harnessCpuNanos());
        double wanMegabytesPerSecond = end.computeRate(start, ResourceSample::wanByteCount) * 1e3;
        double uplinkMegabytesPerSecond = options.cluster().uplinkBitsPerSecond() / 1e6 / Byte.SIZE;
        Backlog backlog = new Backlog(
                loadSeconds * end.computeRate(start, ResourceSample::nodeCpuNanos),
                Runtime.getRuntime().availableProcessors() - usedCores,
                loadSeconds * wanMegabytesPerSecond,
                uplinkMegabytesPerSecond * options.cluster().regionCount() - wanMegabytesPerSecond);
        report.addFigure("backlog_cpu_seconds", backlog.cpuSeconds());
        report.addFigure("spare_cores", backlog.spareCores());
        report.addFigure("backlog_megabytes", backlog.megabytes());
        report.addFigure("spare_megabytes_per_second", backlog.spareMegabytesPerSecond());
        return backlog.computeBoundSeconds();
    }

    /** The bound grows if the backlog needs longer to pass one uplink. */
    private static double computeOutageBoundSeconds(RunRecord run) {
        RunOptions options = run.options();
        double backlogShare = options.scenario() == Scenario.REGION_SPLIT
                ? 1.0 / options.cluster().regionCount()
                : 1;
        double backlogBits = run.outage() == null
                ? 0
                : backlogShare * options.rate() * options.faultDuration().toSeconds() * TUPLE_BYTES * Byte.SIZE;
        return Math.max(
                (double) options.scenario().getCorrectionBound().toSeconds(),
                BACKLOG_TRANSFER_ALLOWANCE * backlogBits / options.cluster().uplinkBitsPerSecond());
    }
}

package org.australis.simulation.overload;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.WorkMeter;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.StepCounts;
import org.australis.testkit.WorkKind;

/** Assigns the nodes of a simulation to hosts, scales the costs and measures the work. Clients take no time. */
final class ClusterHosts {
    private static final long CALIBRATION_STEP_NANOS = 4 * Timestamps.SECOND;
    private static final int CALIBRATION_STEP_COUNT = 6;
    /** The first step aims at this part of the utilization, so that the error of extrapolation overloads no host. */
    private static final double FIRST_STEP_FRACTION = 0.7;

    private final Simulation simulation;
    private final int siteCount;
    private final int coresPerHost;
    private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
    private int countedTick;
    private long inputRowCount;
    private double fixedScale = 1;
    private double rowScale = 1;

    /** With {@code sharesOneHost}, all nodes share two cores. Otherwise, the nodes of each region share one. */
    ClusterHosts(Simulation simulation, Topology topology, boolean sharesOneHost) {
        this.simulation = simulation;
        siteCount = topology.getSiteCount();
        coresPerHost = sharesOneHost ? 2 : 1;
        countedTick = InputData.getTick(simulation.getEventTime());
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            SimulatedHost host = hosts.computeIfAbsent(
                    sharesOneHost ? "" : node.region(),
                    _ -> simulation.getWorld().createHost(coresPerHost));
            simulation.getWorld().getProcess(node.name()).assignHost(host, () -> countSteps(node.name()));
        }
    }

    /**
     * Scales the costs until the busiest host has {@code utilization} and rows take {@code rowShare} of all CPU time. It
     * iterates, because a busier loop wakes up less often and sends larger frames.
     */
    void calibrateCosts(double utilization, double rowShare) {
        for (int step = 0; step < CALIBRATION_STEP_COUNT; step++) {
            Usage usage = measureUsage(CALIBRATION_STEP_NANOS);
            double factor = (step == 0 ? FIRST_STEP_FRACTION : 1) * utilization / computeUtilization(usage);
            double measuredRowShare = (double) usage.rowCpuNanos() / usage.sumCpuNanos();
            setScales(
                    fixedScale * factor * (1 - rowShare) / (1 - measuredRowShare),
                    rowScale * factor * rowShare / measuredRowShare);
        }
    }

    void setScales(double newFixedScale, double newRowScale) {
        fixedScale = newFixedScale;
        rowScale = newRowScale;
        hosts.values().forEach(host -> host.setScales(fixedScale, rowScale));
    }

    void setSlowdown(double factor) {
        hosts.values().forEach(host -> host.setSlowdown(factor));
    }

    String describeScales() {
        return String.format(Locale.ROOT, "rows cost x%.0f, other work x%.1f", rowScale, fixedScale);
    }

    double computeUtilization(Usage usage) {
        return usage.computeUtilization(coresPerHost);
    }

    /** Runs the simulation for {@code durationNanos} and returns the work of that interval. */
    Usage measureUsage(long durationNanos) {
        Usage start = getTotalUsage();
        simulation.runFor(durationNanos);
        return getTotalUsage().subtract(start);
    }

    Usage getTotalUsage() {
        Map<String, Long> workCounts = new LinkedHashMap<>();
        for (WorkKind kind : WorkKind.values()) {
            hosts.values().forEach(host -> workCounts.merge(formatName(kind), host.getUnitCount(kind), Long::sum));
        }
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            for (WorkMeter.Total total : listWorkTotals(node.name())) {
                String name = (total.isScan() ? "scan_" : "stage_") + formatName(total.purpose()) + "_row";
                workCounts.merge(name, total.rowCount(), Long::sum);
            }
        }
        return new Usage(
                simulation.getWorld().getTime(),
                countInputRows(),
                simulation.getNetwork().getWanByteCount(),
                hosts.values().stream()
                        .map(host -> Stream.of(WorkKind.values())
                                .mapToLong(host::getChargedNanos)
                                .sum())
                        .toList(),
                hosts.values().stream()
                        .mapToLong(host -> host.getChargedNanos(WorkKind.ROW))
                        .sum(),
                workCounts);
    }

    /** Counts the rows by their event time, whether or not they have been sent. */
    private long countInputRows() {
        InputData input = new InputData(simulation.getWorld().getSeed());
        for (; countedTick < InputData.getTick(simulation.getEventTime()); countedTick++) {
            for (int site = 0; site < siteCount; site++) {
                for (String table : InputData.listTables(site)) {
                    inputRowCount +=
                            input.generateRows(table, site, countedTick).rowCount();
                }
            }
        }
        return inputRowCount;
    }

    private StepCounts countSteps(String nodeName) {
        long stepCount = 0;
        long rowCount = 0;
        for (WorkMeter.Total total : listWorkTotals(nodeName)) {
            stepCount += total.stepCount();
            rowCount += total.rowCount();
        }
        return new StepCounts(stepCount, rowCount);
    }

    private List<WorkMeter.Total> listWorkTotals(String nodeName) {
        return simulation.getCluster().getNode(nodeName).listWorkTotals();
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.testkit.SimulatedProcess;

/** Applies a scenario's trigger, runs the cluster until the trigger has ended, and records the capacity that it left. */
final class TriggerRun {
    private static final double CPU_SLOWDOWN = 4;
    /** A new JVM runs at each of these fractions of its speed for a third of the warm-up. */
    private static final List<Double> WARM_UP_SPEEDS = List.of(1 / 8.0, 1 / 4.0, 1 / 2.0);

    private static final long RESTART_WARM_UP_NANOS = 6 * SECOND;

    private final LoadedCluster cluster;
    private final Timeline timeline;
    private final OverloadScenario scenario;
    private double capacityNanos;
    private long repeatedNanos;
    private int keyRowWeight = 1;

    TriggerRun(LoadedCluster cluster, Timeline timeline) {
        this.cluster = cluster;
        this.timeline = timeline;
        scenario = cluster.getScenario();
    }

    Backlog.Cause runTrigger() {
        Usage start = cluster.getTotalUsage();
        long nanos = scenario.triggerNanos();
        int coreCount = scenario.getCoresPerHost();
        switch (scenario.trigger()) {
            case SLOW_CPU -> runAtSpeed(1 / CPU_SLOWDOWN, nanos);
            case PAUSE -> {
                cluster.getNodes().forEach(SimulatedProcess::pause);
                runWithCores(0, nanos);
            }
            case DISK_STALL -> {
                cluster.getNodes().forEach(node -> node.getDisk().hangSyncs());
                runWithCores(coreCount, nanos);
            }
            case BURST -> {
                cluster.listSources().forEach(source -> source.setSilent(true));
                runWithCores(0, nanos);
            }
            case AFFINITY -> {
                cluster.updateHosts(host -> host.setCoreCount(1));
                runWithCores(1, nanos);
                cluster.updateHosts(host -> host.setCoreCount(coreCount));
            }
            case HOT_KEY -> {
                cluster.beginHotKey(nanos);
                keyRowWeight = LoadedCluster.HOT_ROW_WEIGHT;
                runWithCores(coreCount, nanos);
            }
            case SPLIT -> {
                cluster.getSimulation().getNetwork().isolate(scenario.splitRegion());
                runWithCores(coreCount, nanos);
                repeatedNanos = nanos;
            }
            case COLD_START -> runWarmUp(nanos);
            case RESTART -> {
                repeatedNanos = computeMeanCheckpointAgeNanos();
                cluster.getNodes().forEach(SimulatedProcess::kill);
                runWithCores(0, nanos - RESTART_WARM_UP_NANOS);
                cluster.restartNodes();
                runWarmUp(RESTART_WARM_UP_NANOS);
            }
        }
        cluster.getSimulation().healAll();
        Usage usage = cluster.getTotalUsage().subtract(start);
        return new Backlog.Cause(
                usage.durationNanos(), usage.inputRowCount(), capacityNanos, repeatedNanos, keyRowWeight);
    }

    /**
     * Returns how many of a replica's inputs can return while another is still absent. Each region is one input.
     * Connections return one by one after a split or a restart. All other triggers end in one instant.
     */
    int countReturningInputs() {
        return switch (scenario.trigger()) {
            case SPLIT -> scenario.topology().regionCount() - 2;
            case RESTART -> scenario.topology().regionCount() - 1;
            default -> 0;
        };
    }

    private void runWarmUp(long durationNanos) {
        WARM_UP_SPEEDS.forEach(speed -> runAtSpeed(speed, durationNanos / WARM_UP_SPEEDS.size()));
    }

    private void runAtSpeed(double speed, long durationNanos) {
        cluster.updateHosts(host -> host.setSlowdown(1 / speed));
        runWithCores(speed * scenario.getCoresPerHost(), durationNanos);
        cluster.updateHosts(host -> host.setSlowdown(1));
    }

    /** {@code usableCoreCount} is what each host could spend on the input meanwhile. */
    private void runWithCores(double usableCoreCount, long durationNanos) {
        capacityNanos += usableCoreCount * durationNanos;
        timeline.runFor(durationNanos);
    }

    private long computeMeanCheckpointAgeNanos() {
        return Math.round(SECOND
                * cluster.listFragmentStatuses().stream()
                        .mapToLong(ClusterStatus.FragmentStatus::checkpointTime)
                        .mapToDouble(cluster::computeLagSeconds)
                        .average()
                        .orElseThrow());
    }
}

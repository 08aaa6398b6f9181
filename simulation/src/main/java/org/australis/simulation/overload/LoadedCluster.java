package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.WorkMeter;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.australis.testkit.CostScales;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.testkit.WorkAccount;
import org.australis.testkit.WorkKind;
import org.jspecify.annotations.Nullable;

/** A simulation whose nodes share the cores of hosts and are charged for their work. Clients take no time. */
final class LoadedCluster {
    /** By how much a hot key multiplies the cost of the rows in its span. */
    static final int HOT_ROW_WEIGHT = 4;

    /** The default byte sizes divided by 256, as the input is, and steps of a few rows, since each stands for hundreds. */
    private static final Capacities CAPACITIES = new Capacities(32, 16 << 10, 256, 128 << 10, 384 << 10, 1L << 30);

    private static final long MAX_RAISED_DELAY_NANOS = 10 * SECOND;

    private final OverloadScenario scenario;
    private final Simulation simulation;
    private final List<SimulatedProcess> nodes;
    private final Map<String, SimulatedHost> hosts = new TreeMap<>();
    private final long[] stepNanosByPurpose = new long[2 * WorkMeter.Purpose.values().length];
    private final Map<String, Long> keyRowNanosByHost = new TreeMap<>();
    private ComputationCounter computations = new ComputationCounter();
    private CostScales scales = CostScales.UNSCALED;
    private long hotKeyFrom = Timestamps.END;
    private long hotKeyTo = Timestamps.END;
    private long hotKeyNanos;

    LoadedCluster(SimulatedWorld world, OverloadScenario scenario) {
        this.scenario = scenario;
        world.setCapacities(CAPACITIES);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND / 2, scenario.roundTripNanos());
        simulation = new Simulation(
                world,
                scenario.topology(),
                scenario.queries(),
                scenario.topology().getSiteCount(),
                Timestamps.END,
                MAX_RAISED_DELAY_NANOS);
        nodes = simulation.getCluster().getConfig().nodes().stream()
                .map(ClusterConfig.Node::name)
                .map(world::getProcess)
                .toList();
        for (SimulatedProcess node : nodes) {
            node.assignHost(
                    hosts.computeIfAbsent(getHostName(node), _ -> world.createHost(scenario.getCoresPerHost())));
            observeSteps(node);
        }
    }

    OverloadScenario getScenario() {
        return scenario;
    }

    Simulation getSimulation() {
        return simulation;
    }

    List<SimulatedProcess> getNodes() {
        return nodes;
    }

    List<SourceHistory> listSources() {
        return IntStream.range(0, scenario.topology().getSiteCount())
                .mapToObj(simulation::getSource)
                .toList();
    }

    void updateHosts(Consumer<SimulatedHost> action) {
        hosts.values().forEach(action);
    }

    CostScales getScales() {
        return scales;
    }

    void setScales(CostScales newScales) {
        scales = newScales;
        updateHosts(host -> host.setScales(newScales));
    }

    /** Makes the input of the next {@code durationNanos} expensive for the first region's scans and each stage's first partition. */
    void beginHotKey(long durationNanos) {
        hotKeyFrom = simulation.getEventTime();
        hotKeyTo = hotKeyFrom + durationNanos;
    }

    void restartNodes() {
        computations.forgetReplicas();
        for (SimulatedProcess node : nodes) {
            node.restart();
            observeSteps(node);
        }
    }

    /** Forgets the computations and the tasks so far. */
    void resetMaxima() {
        computations = new ComputationCounter();
        takeLongestTask();
    }

    ComputationCounter getComputations() {
        return computations;
    }

    /** Returns the longest task of any node since the last call. */
    WorkAccount.Task takeLongestTask() {
        return nodes.stream()
                .map(node -> {
                    WorkAccount.Task task = node.getWorkAccount().takeLongestTask();
                    return new WorkAccount.Task(task.cpuNanos(), node.getName() + ": " + task.description());
                })
                .max(Comparator.comparingLong(WorkAccount.Task::cpuNanos))
                .orElseThrow();
    }

    long countUnstableSubscribers() {
        return simulation.getSubscribers().stream()
                .filter(subscriber -> !subscriber.isStableAndCurrent())
                .count();
    }

    /** Returns the subscriber with the oldest stable frontier. */
    SubscriberHistory findSlowestSubscriber() {
        return simulation.getSubscribers().stream()
                .min(Comparator.comparingLong(SubscriberHistory::getStableFrontier))
                .orElseThrow();
    }

    /** Returns the seconds by which {@code frontier} is behind a perfect clock, and at most the age of the world. */
    double computeLagSeconds(long frontier) {
        return (simulation.getEventTime() - Math.max(frontier, SimulatedWorld.WALL_CLOCK_ORIGIN)) / 1e9;
    }

    List<ClusterStatus.FragmentStatus> listFragmentStatuses() {
        return nodes.stream()
                .filter(SimulatedProcess::isRunning)
                .flatMap(node -> simulation.getCluster().getNode(node.getName()).listFragmentStatuses().stream())
                .toList();
    }

    /** Returns the work since the hosts were assigned. The duration is the age of the world. */
    Usage getTotalUsage() {
        Map<String, Long> byKind = new TreeMap<>();
        Map<String, Long> byHost = new TreeMap<>();

        Map<String, Long> rowsByHost = new TreeMap<>();
        Map<String, Long> byNode = new TreeMap<>();
        Map<String, Long> byLoop = new TreeMap<>();
        for (SimulatedProcess node : nodes) {
            WorkAccount account = node.getWorkAccount();
            long nodeNanos = 0;
            for (WorkKind kind : WorkKind.values()) {
                byKind.merge(getKindName(kind), account.getChargedNanos(kind), Long::sum);
                nodeNanos += account.getChargedNanos(kind);
            }
            byHost.merge(getHostName(node), nodeNanos, Long::sum);

            rowsByHost.merge(getHostName(node), account.getChargedNanos(WorkKind.ROW), Long::sum);
            byNode.put(node.getName(), nodeNanos);
            byLoop.put(node.getName(), account.getLoopNanos());
        }
        Map<String, Long> byPurpose = new TreeMap<>();
        for (WorkMeter.Purpose purpose : WorkMeter.Purpose.values()) {
            String name = purpose.name().toLowerCase(Locale.ROOT);
            byPurpose.put("scan " + name, stepNanosByPurpose[getPurposeIndex(true, purpose)]);
            byPurpose.put("stage " + name, stepNanosByPurpose[getPurposeIndex(false, purpose)]);
        }
        return new Usage(
                simulation.getWorld().getTime(),
                listSources().stream().mapToLong(SourceHistory::getRowCount).sum(),
                simulation.getNetwork().getWanByteCount(),
                nodes.stream()
                        .mapToLong(node -> node.getWorkAccount().getUnitCount(WorkKind.STEP))
                        .sum(),
                simulation.getNetwork().getFrameCount(),
                hotKeyNanos,
                byKind,
                byPurpose,
                byHost,
                rowsByHost,
                Map.copyOf(keyRowNanosByHost),
                byNode,
                byLoop);
    }

    /**
     * Ends the run and returns any violation but lateness, whose bounds assume that work takes no time. Without the
     * scaling, a cluster that has not recovered can complete its record too.
     */
    @Nullable
    ViolationError verifyRecord() {
        setScales(CostScales.UNSCALED);
        try {
            simulation.verify();
        } catch (ViolationError violation) {
            if (ViolationError.findSeverity(violation) != Severity.LATENESS) {
                return violation;
            }
        }
        return null;
    }

    private void observeSteps(SimulatedProcess node) {
        simulation.getCluster().getNode(node.getName()).setStepListener(step -> recordStep(node, step));
    }

    private void recordStep(SimulatedProcess node, WorkMeter.Step step) {
        int rowCount = step.rowCount();
        if (step.isScan()
                ? node.getRegion().equals(nodes.getFirst().getRegion())
                : !step.program().contains("/partition-")) {
            long rowNanos = scales.computeNanos(WorkKind.ROW, rowCount);
            keyRowNanosByHost.merge(getHostName(node), rowNanos, Long::sum);
            if (hotKeyFrom < step.outputTo() && step.outputTo() <= hotKeyTo) {
                rowCount *= HOT_ROW_WEIGHT;
                hotKeyNanos += (HOT_ROW_WEIGHT - 1) * rowNanos;
            }
        }
        stepNanosByPurpose[getPurposeIndex(step.isScan(), step.purpose())] += node.chargeStep(rowCount);
        computations.recordStep(node.getName(), step, simulation.getEventTime());
    }

    private String getHostName(SimulatedProcess node) {
        return scenario.sharedCoreCount() > 0 ? "shared" : node.getRegion();
    }

    private static int getPurposeIndex(boolean isScan, WorkMeter.Purpose purpose) {
        return 2 * purpose.ordinal() + (isScan ? 1 : 0);
    }

    private static String getKindName(WorkKind kind) {
        return switch (kind) {
            case WAKE_UP, TASK, FRAME, FRAME_BYTE -> Usage.MESSAGES;
            case FILE_CALL, FILE_BYTE -> Usage.FILES;
            case STEP -> Usage.STEPS;
            case ROW -> Usage.ROWS;
        };
    }
}

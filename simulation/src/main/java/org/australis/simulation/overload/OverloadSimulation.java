package org.australis.simulation.overload;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.random.SeededSimulation;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/**
 * Calibrates a cluster to a utilization, applies one temporary {@link Trigger}, and checks the budgets of {@link
 * OverloadResult} and the stable record. See journal/overload-simulation.md.
 */
public final class OverloadSimulation implements SeededSimulation {
    public static final int MIN_UTILIZATION_PERCENT = 20;
    public static final int MAX_UTILIZATION_PERCENT = 90;

    private static final long SECOND = Timestamps.SECOND;
    private static final long HEALTHY_NANOS = 15 * SECOND;
    private static final long BASE_BOUND_NANOS = 5 * SECOND;
    /** Output must stay stable and current for this long to count as recovered. */
    private static final long CONFIRMATION_NANOS = 5 * SECOND;
    /** How long after its bound a recovery is still measured. */
    private static final long OVERRUN_NANOS = 60 * SECOND;

    private static final double CPU_SLOWDOWN = 4;
    private static final int QUERY_COUNT = 6;
    /** The default byte sizes divided by 256, as the input is, and steps of a few rows, since each stands for thousands. */
    private static final Capacities CAPACITIES = new Capacities(8, 16 << 10, 256, 128 << 10, 384 << 10, 1L << 30);

    private final SimulatedWorld world;
    private final SplittableRandom random;
    private final int utilizationPercent;
    private final Consumer<String> reportListener;
    private final Topology topology;
    private final Trigger trigger;
    private final long triggerNanos;
    private final List<String> details = new ArrayList<>();

    /** {@code reportListener} receives the figures of a seed that passes. Those of any other are in its error. */
    public OverloadSimulation(long seed, int utilizationPercent, Consumer<String> reportListener) {
        if (utilizationPercent < MIN_UTILIZATION_PERCENT || utilizationPercent > MAX_UTILIZATION_PERCENT) {
            throw new IllegalArgumentException("utilizationPercent is out of range: " + utilizationPercent);
        }
        this.utilizationPercent = utilizationPercent;
        this.reportListener = reportListener;
        world = new SimulatedWorld(seed);
        random = world.createRandom();
        topology = new Topology(random.nextInt(3, 5), 3, 2);
        trigger = Trigger.values()[Math.floorMod(seed, Trigger.values().length)];
        triggerNanos = random.nextInt(10, 31) * SECOND;
    }

    @Override
    public SimulatedWorld getWorld() {
        return world;
    }

    @Override
    public OverloadResult run() {
        String summary = "seed " + world.getSeed() + ": " + trigger + " for " + triggerNanos / SECOND + " s";
        try {
            world.setCapacities(CAPACITIES);
            List<QuerySpec> queries =
                    IntStream.range(0, QUERY_COUNT).mapToObj(this::drawQuery).toList();
            Simulation simulation = new Simulation(world, topology, queries);
            boolean sharesOneHost = random.nextBoolean();
            double rowShare = random.nextDouble(0.3, 0.8);
            ClusterHosts hosts = new ClusterHosts(simulation, topology, sharesOneHost);
            hosts.calibrateCosts(utilizationPercent / 100.0, rowShare);
            details.add(String.format(
                    Locale.ROOT,
                    "%d regions on %s, rows take %.0f%% of the CPU time, %s",
                    topology.regionCount(),
                    sharesOneHost ? "one host" : "a host each",
                    100 * rowShare,
                    hosts.describeScales()));
            details.add(queries.stream()
                    .map(query -> query.template() + " " + query.options())
                    .collect(Collectors.joining(", ")));
            OverloadResult result = measureOverload(simulation, hosts);
            summary += ", " + result;
            // Without the scaling, a cluster that has not recovered can complete its record too.
            hosts.setScales(1, 1);
            verifyRecord(simulation);
            if (!result.listMissedBudgets().isEmpty()) {
                throw new ViolationError(Severity.LATENESS, "missed: " + String.join(", ", result.listMissedBudgets()));
            }
            reportListener.accept(summary);
            return result;
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    summary + "; " + failure.getMessage() + "\n  " + String.join("\n  ", details)
                            + "\n  reproduce with: australis soak " + world.getSeed() + " 1 --overload "
                            + utilizationPercent,
                    failure);
        }
    }

    private QuerySpec drawQuery(int index) {
        QueryTemplate template = QueryTemplate.values()[random.nextInt(QueryTemplate.values().length)];
        String placement = random.nextBoolean() ? "fused" : "staged";
        return new QuerySpec("query_" + index, template, 3 * SECOND, List.of("placement = '" + placement + "'"));
    }

    private OverloadResult measureOverload(Simulation simulation, ClusterHosts hosts) {
        Usage healthyStart = hosts.getTotalUsage();
        boolean wasHealthy = true;
        for (long nanos = 0; nanos < HEALTHY_NANOS; nanos += InputData.TICK_NANOS) {
            simulation.runFor(InputData.TICK_NANOS);
            wasHealthy &= isStableAndCurrent(simulation);
        }
        Usage triggerStart = hosts.getTotalUsage();
        Usage healthy = triggerStart.subtract(healthyStart);
        double utilization = hosts.computeUtilization(healthy);
        // A calibration that overshoots must not lengthen the bound.
        long boundNanos = computeBoundNanos(Math.min(utilization, utilizationPercent / 100.0));

        applyTrigger(simulation, hosts);
        simulation.runFor(triggerNanos);
        hosts.setSlowdown(1);
        simulation.healAll();

        long triggerEnd = world.getTime();
        double initialLagSeconds = computeLagSeconds(simulation);
        Usage recoveryEnd = hosts.getTotalUsage();
        while (world.getTime() - recoveryEnd.durationNanos() < CONFIRMATION_NANOS
                && recoveryEnd.durationNanos() - triggerEnd < boundNanos + OVERRUN_NANOS) {
            boolean wasCurrent = isStableAndCurrent(simulation);
            simulation.runFor(InputData.TICK_NANOS);
            if (!wasCurrent) {
                recoveryEnd = hosts.getTotalUsage();
            }
        }
        long recoveryNanos = recoveryEnd.durationNanos() - triggerEnd;
        Usage overload = recoveryEnd.subtract(triggerStart);
        details.add(String.format(
                Locale.ROOT,
                "the oldest stable frontier lags by %.1f s after the trigger, and by %.1f s at the end",
                initialLagSeconds,
                computeLagSeconds(simulation)));
        details.add(describeWork(healthy, overload));
        return new OverloadResult(
                utilization,
                wasHealthy,
                recoveryNanos < boundNanos + OVERRUN_NANOS ? OptionalLong.of(recoveryNanos) : OptionalLong.empty(),
                boundNanos,
                overload.divideByInputRows(overload.sumCpuNanos()) / healthy.divideByInputRows(healthy.sumCpuNanos()),
                overload.divideByInputRows(overload.wanByteCount())
                        / healthy.divideByInputRows(healthy.wanByteCount()));
    }

    private void applyTrigger(Simulation simulation, ClusterHosts hosts) {
        List<SimulatedProcess> nodes = simulation.getCluster().getConfig().nodes().stream()
                .map(node -> world.getProcess(node.name()))
                .toList();
        switch (trigger) {
            case SLOW_CPU -> hosts.setSlowdown(CPU_SLOWDOWN);
            case PAUSE -> nodes.forEach(SimulatedProcess::pause);
            case DISK_STALL -> nodes.forEach(node -> node.getDisk().hangSyncs());
            case BURST ->
                IntStream.range(0, topology.getSiteCount())
                        .forEach(site -> simulation.getSource(site).setSilent(true));
        }
    }

    /** The backlog is the healthy work of the trigger's duration, less what a slow CPU can do meanwhile. */
    private long computeBoundNanos(double utilization) {
        double backlogRate = Math.max(0, utilization - (trigger == Trigger.SLOW_CPU ? 1 / CPU_SLOWDOWN : 0));
        return BASE_BOUND_NANOS + (long) (OverloadResult.MAX_RATIO * backlogRate * triggerNanos / (1 - utilization));
    }

    private static boolean isStableAndCurrent(Simulation simulation) {
        return simulation.getSubscribers().stream().allMatch(SubscriberHistory::isStableAndCurrent);
    }

    private static double computeLagSeconds(Simulation simulation) {
        long frontier = simulation.getSubscribers().stream()
                .mapToLong(SubscriberHistory::getStableFrontier)
                .min()
                .orElseThrow();
        return Timestamps.subtract(simulation.getEventTime(), frontier) / 1e9;
    }

    private static String describeWork(Usage healthy, Usage overload) {
        return healthy.workCounts().entrySet().stream()
                .map(entry -> String.format(
                        Locale.ROOT,
                        "%s %.1f -> %.1f",
                        entry.getKey(),
                        healthy.divideByInputRows(entry.getValue()),
                        overload.divideByInputRows(overload.workCounts().getOrDefault(entry.getKey(), 0L))))
                .filter(text -> !text.endsWith(" 0.0 -> 0.0"))
                .collect(Collectors.joining(", ", "per input row: ", ""));
    }

    /** The invariants' time bounds assume that work takes no time, so the budgets replace them. */
    private static void verifyRecord(Simulation simulation) {
        try {
            simulation.verify();
        } catch (ViolationError violation) {
            if (ViolationError.findSeverity(violation) != Severity.LATENESS) {
                throw violation;
            }
        }
    }
}

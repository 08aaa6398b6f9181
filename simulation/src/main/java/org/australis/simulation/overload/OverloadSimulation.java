package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.random.SeededSimulation;
import org.australis.simulation.workload.InputData;
import org.australis.testkit.SimulatedWorld;
import org.australis.testkit.WorkAccount;

/**
 * Calibrates a cluster to a utilization, applies one temporary {@link Trigger}, and checks each {@link Budget} and the
 * stable record. Above 100%, a {@link SaturationRun} replaces the trigger. See journal/overload-simulation.md.
 */
public final class OverloadSimulation implements SeededSimulation {
    public static final String UTILIZATION_RANGES = "from 20 to 90, or from 101 to 200";

    /** The utilization before a saturation. */
    private static final int INITIAL_PERCENT = 70;
    /** Output must stay stable and current for this long to count as recovered. */
    private static final long CONFIRMATION_NANOS = 5 * SECOND;
    /** A recovery is awaited for twice its bound, and for at least this much longer than the bound. */
    private static final long MIN_OVERRUN_NANOS = 30 * SECOND;

    private static final long HEAP_SAMPLE_PERIOD_NANOS = 10 * SECOND;

    private final OverloadScenario scenario;
    private final int utilizationPercent;
    private final Consumer<String> reportListener;
    private final List<String> details = new ArrayList<>();
    private SimulatedWorld world;
    private String summary;

    /**
     * Creates a simulation.
     *
     * @param triggers consecutive seeds take them in turn
     * @param reportListener receives the figures of a seed that passes; those of any other are in its error
     */
    public OverloadSimulation(
            long seed, int utilizationPercent, List<Trigger> triggers, Consumer<String> reportListener) {
        if (!isValidUtilization(utilizationPercent)) {
            throw new IllegalArgumentException(
                    "utilizationPercent must be " + UTILIZATION_RANGES + ", but is " + utilizationPercent);
        }
        this.utilizationPercent = utilizationPercent;
        this.reportListener = reportListener;
        scenario = OverloadScenario.drawScenario(seed, triggers.get(Math.floorMod(seed, triggers.size())));
        world = new SimulatedWorld(seed);
        summary = "seed " + scenario.seed() + ": "
                + (isSaturated()
                        ? "demand " + utilizationPercent + "%"
                        : scenario.trigger() + " for " + scenario.triggerNanos() / SECOND + " s");
    }

    public static boolean isValidUtilization(int percent) {
        return (percent >= 20 && percent <= 90) || (percent > 100 && percent <= 200);
    }

    @Override
    public SimulatedWorld getWorld() {
        return world;
    }

    @Override
    public OverloadResult run() {
        try {
            OverloadResult result = measureOverload();
            ViolationError invariantViolation = result.invariantViolation();
            if (invariantViolation != null) {
                throw invariantViolation;
            }
            if (!result.listViolations().isEmpty()) {
                throw new ViolationError(
                        Severity.LATENESS,
                        result.listViolations().stream()
                                .map(violation -> violation.budget()
                                        + (violation.evidence().isEmpty() ? "" : " (" + violation.evidence() + ")"))
                                .collect(Collectors.joining(", ", "exceeded: ", "")));
            }
            reportListener.accept(summary);
            return result;
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    summary + "\n  " + failure.getMessage() + "\n  " + String.join("\n  ", details)
                            + "\n  reproduce with: australis soak " + scenario.seed() + " 1 --overload "
                            + utilizationPercent + " --triggers " + scenario.trigger(),
                    failure);
        }
    }

    /** Runs the seed once. Exceeded budgets and violated invariants are in the result. */
    OverloadResult measureOverload() {
        details.add(scenario.describeCluster());
        LoadedCluster cluster = new LoadedCluster(world, scenario);
        Calibration calibration =
                Calibration.calibrateCluster(cluster, (isSaturated() ? INITIAL_PERCENT : utilizationPercent) / 100.0);
        details.add(calibration.describeCosts());
        if (!isSaturated() && scenario.trigger() == Trigger.COLD_START) {
            world = new SimulatedWorld(scenario.seed());
            cluster = new LoadedCluster(world, scenario);
            cluster.setScales(calibration.scales());
        }
        details.add(String.format(Locale.ROOT, "the trigger begins at %.1f s", world.getTime() / 1e9));
        Timeline timeline = new Timeline(cluster, calibration.healthy());
        List<Budget.Measurement> measurements;
        try {
            measurements = isSaturated()
                    ? new SaturationRun(cluster, timeline).measureBudgets(calibration, utilizationPercent / 100.0)
                    : measureBudgets(cluster, timeline, calibration);
        } finally {
            details.addAll(timeline.formatTable());
        }
        OverloadResult result = new OverloadResult(calibration.utilization(), measurements, cluster.verifyRecord());
        summary += ", " + result;
        return result;
    }

    private boolean isSaturated() {
        return utilizationPercent > 100;
    }

    private List<Budget.Measurement> measureBudgets(LoadedCluster cluster, Timeline timeline, Calibration calibration) {
        Usage healthy = calibration.healthy();
        HeapGrowth heapGrowth = new HeapGrowth(cluster);
        cluster.resetMaxima();
        Usage triggerStart = cluster.getTotalUsage();
        TriggerRun triggerRun = new TriggerRun(cluster, timeline);
        Backlog backlog = Backlog.computeBacklog(healthy, scenario.getCoresPerHost(), triggerRun.runTrigger());
        Usage triggerEnd = cluster.getTotalUsage();
        heapGrowth.takeSample();
        long boundNanos = backlog.computeBoundNanos();
        long timeoutNanos = boundNanos + Math.max(boundNanos, MIN_OVERRUN_NANOS);
        Usage recoveryEnd = awaitRecovery(cluster, timeline, heapGrowth, boundNanos, timeoutNanos);
        long recoveryNanos = recoveryEnd.subtract(triggerEnd).durationNanos();
        double recoverySeconds = recoveryNanos < timeoutNanos ? recoveryNanos / 1e9 : Double.POSITIVE_INFINITY;

        LiveWork liveWork =
                new LiveWork(healthy, triggerEnd.subtract(triggerStart), recoveryEnd.subtract(triggerStart), backlog);
        ComputationCounter computations = cluster.getComputations();
        WorkAccount.Task longestTask = cluster.takeLongestTask();
        return List.of(
                Budget.HEALTHY_OUTPUT.createMeasurement((double) calibration.maxUnstableCount(), 0, ""),
                Budget.RECOVERY_TIME.createMeasurement(recoverySeconds, boundNanos / 1e9, ""),
                liveWork.measureRatio(Budget.LIVE_CPU, usage -> usage.sumCpuNanos() - usage.hotKeyNanos()),
                liveWork.measureRatio(Budget.LIVE_WAN, Usage::wanByteCount),
                Budget.SPAN_COMPUTATIONS.createMeasurement(
                        computations.getMaxCount(),
                        Budget.BASE_COMPUTATION_COUNT + triggerRun.countReturningInputs(),
                        computations.describeMaximum()),
                Budget.LOOP_TASK.createMeasurement(
                        (double) longestTask.cpuNanos() / MILLISECOND,
                        Budget.MAX_TASK_MILLIS,
                        longestTask.description()),
                heapGrowth.getMeasurement());
    }

    /** Returns the total usage at the recovery, or at the timeout. */
    private Usage awaitRecovery(
            LoadedCluster cluster, Timeline timeline, HeapGrowth heapGrowth, long boundNanos, long timeoutNanos) {
        long startTime = world.getTime();
        Usage recoveryEnd = cluster.getTotalUsage();
        while (world.getTime() - recoveryEnd.durationNanos() < CONFIRMATION_NANOS
                && recoveryEnd.durationNanos() - startTime < timeoutNanos) {
            boolean wasRecovered = cluster.countUnstableSubscribers() == 0;
            boolean wasWithinBound = world.getTime() - startTime <= boundNanos;
            timeline.runFor(InputData.TICK_NANOS);
            if (!wasRecovered) {
                recoveryEnd = cluster.getTotalUsage();
                if ((world.getTime() - startTime) % HEAP_SAMPLE_PERIOD_NANOS == 0) {
                    heapGrowth.takeSample();
                }
                if (wasWithinBound && world.getTime() - startTime > boundNanos) {
                    details.add("at the bound, " + timeline.describeSlowestQuery());
                }
            }
        }
        return recoveryEnd;
    }
}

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
 * stable record. See journal/overload-simulation.md.
 */
public final class OverloadSimulation implements SeededSimulation {
    public static final int MIN_UTILIZATION_PERCENT = 20;
    public static final int MAX_UTILIZATION_PERCENT = 90;

    /** Above this utilization the cluster must recover, and the other figures are only reported. */
    private static final int MAX_BUDGETED_PERCENT = 70;
    /** Output must stay stable and current for this long to count as recovered. */
    private static final long CONFIRMATION_NANOS = 5 * SECOND;
    /** A recovery is awaited for twice its bound, and for at least this much longer than the bound. */
    private static final long MIN_OVERRUN_NANOS = 30 * SECOND;

    private final OverloadScenario scenario;
    private final int utilizationPercent;
    private final Consumer<String> reportListener;
    private final List<String> details = new ArrayList<>();
    private SimulatedWorld world;

    /**
     * Creates a simulation.
     *
     * @param triggers consecutive seeds take them in turn
     * @param reportListener receives the figures of a seed that passes; those of any other are in its error
     */
    public OverloadSimulation(
            long seed, int utilizationPercent, List<Trigger> triggers, Consumer<String> reportListener) {
        if (utilizationPercent < MIN_UTILIZATION_PERCENT || utilizationPercent > MAX_UTILIZATION_PERCENT) {
            throw new IllegalArgumentException("utilizationPercent is out of range: " + utilizationPercent);
        }
        this.utilizationPercent = utilizationPercent;
        this.reportListener = reportListener;
        scenario = OverloadScenario.drawScenario(seed, triggers.get(Math.floorMod(seed, triggers.size())));
        world = new SimulatedWorld(seed);
    }

    @Override
    public SimulatedWorld getWorld() {
        return world;
    }

    @Override
    public OverloadResult run() {
        String summary = "seed " + scenario.seed() + ": " + scenario.trigger() + " for "
                + scenario.triggerNanos() / SECOND + " s";
        try {
            OverloadResult result = measureOverload();
            summary += ", " + result;
            if (!result.listViolations().isEmpty()) {
                throw new ViolationError(
                        Severity.LATENESS,
                        result.listViolations().stream()
                                .map(violation -> violation.budget()
                                        + (violation.evidence().isEmpty() ? "" : " (" + violation.evidence() + ")"))
                                .collect(Collectors.joining(", ", "\n  exceeded: ", "")));
            }
            reportListener.accept(summary);
            return result;
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(
                    summary + "; " + failure.getMessage() + "\n  " + String.join("\n  ", details)
                            + "\n  reproduce with: australis soak " + scenario.seed() + " 1 --overload "
                            + utilizationPercent + " --triggers " + scenario.trigger(),
                    failure);
        }
    }

    /** Runs the seed once. It throws for a violation of the record's invariants, but not for an exceeded budget. */
    OverloadResult measureOverload() {
        details.add(scenario.describeCluster());
        LoadedCluster cluster = new LoadedCluster(world, scenario);
        Calibration calibration = Calibration.calibrateCluster(cluster, utilizationPercent / 100.0);
        details.add(calibration.describeCosts());
        if (scenario.trigger() == Trigger.COLD_START) {
            world = new SimulatedWorld(scenario.seed());
            cluster = new LoadedCluster(world, scenario);
            cluster.setScales(calibration.scales());
        }
        details.add(String.format(Locale.ROOT, "the trigger begins at %.1f s", world.getTime() / 1e9));
        Timeline timeline = new Timeline(cluster, calibration.healthy());
        List<Budget.Measurement> measurements;
        try {
            measurements = measureBudgets(cluster, timeline, calibration);
        } finally {
            details.addAll(timeline.formatTable());
        }
        cluster.verifyRecord();
        return new OverloadResult(calibration.utilization(), measurements);
    }

    private List<Budget.Measurement> measureBudgets(LoadedCluster cluster, Timeline timeline, Calibration calibration) {
        Usage healthy = calibration.healthy();
        cluster.resetMaxima();
        Usage triggerStart = cluster.getTotalUsage();
        TriggerRun triggerRun = new TriggerRun(cluster, timeline);
        Backlog backlog = Backlog.computeBacklog(healthy, scenario.getCoresPerHost(), triggerRun.runTrigger());
        Usage triggerEnd = cluster.getTotalUsage();
        long boundNanos = backlog.computeBoundNanos();
        long timeoutNanos = boundNanos + Math.max(boundNanos, MIN_OVERRUN_NANOS);
        Usage recoveryEnd = awaitRecovery(cluster, timeline, boundNanos, timeoutNanos);
        long recoveryNanos = recoveryEnd.subtract(triggerEnd).durationNanos();
        double recoverySeconds = recoveryNanos < timeoutNanos ? recoveryNanos / 1e9 : Double.POSITIVE_INFINITY;

        LiveWork liveWork =
                new LiveWork(healthy, triggerEnd.subtract(triggerStart), recoveryEnd.subtract(triggerStart), backlog);
        ComputationCounter computations = cluster.getComputations();
        WorkAccount.Task longestTask = cluster.takeLongestTask();
        List<Budget.Measurement> measurements = List.of(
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
                        longestTask.description()));
        return utilizationPercent <= MAX_BUDGETED_PERCENT
                ? measurements
                : measurements.stream()
                        .map(measurement -> new Budget.Measurement(
                                measurement.budget(),
                                measurement.value(),
                                measurement.budget() == Budget.RECOVERY_TIME
                                        ? timeoutNanos / 1e9
                                        : Double.POSITIVE_INFINITY,
                                measurement.evidence()))
                        .toList();
    }

    /** Returns the total usage at the recovery, or at the timeout. */
    private Usage awaitRecovery(LoadedCluster cluster, Timeline timeline, long boundNanos, long timeoutNanos) {
        long startTime = world.getTime();
        Usage recoveryEnd = cluster.getTotalUsage();
        while (world.getTime() - recoveryEnd.durationNanos() < CONFIRMATION_NANOS
                && recoveryEnd.durationNanos() - startTime < timeoutNanos) {
            boolean wasRecovered = cluster.countUnstableSubscribers() == 0;
            boolean wasWithinBound = world.getTime() - startTime <= boundNanos;
            timeline.runFor(InputData.TICK_NANOS);
            if (!wasRecovered) {
                recoveryEnd = cluster.getTotalUsage();
                if (wasWithinBound && world.getTime() - startTime > boundNanos) {
                    details.add("at the bound, " + timeline.describeSlowestQuery());
                }
            }
        }
        return recoveryEnd;
    }
}

package org.australis.dataflow.step;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.HeapBudget;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class WorkerSlotsTest {
    private static final int ROW_COUNT = 1000;
    private static final long MEBIBYTE = 1 << 20;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final HeapBudget heap = new HeapBudget(16 * MEBIBYTE);
    private final WorkerSlots slots =
            new WorkerSlots(world.addProcess("node", "region").start().scheduler(), heap, WorkerSlots.Kind.LIVE, 2);

    @Test
    void shortStepsAreQueuedWithoutATurnOfTheLoopUpToTwoSlicesPerSlot() {
        int stepCount = 0;
        while (slots.canQueueStep(2 * MILLISECOND)) {
            assertThat(slots.queueStep(2 * MILLISECOND, 0, true, () -> 0, _ -> 0))
                    .isNotDone();
            stepCount++;
        }
        world.runFor(100 * MILLISECOND);

        assertThat(stepCount).isEqualTo(101);
        assertThat(slots.canQueueStep(2 * MILLISECOND)).isTrue();
    }

    @Test
    void onlyRepeatedLongStepsLeaveTheQueue() {
        StepCostEstimator cost = new StepCostEstimator();
        cost.recordStep(ROW_COUNT, MILLISECOND);
        cost.recordStep(ROW_COUNT, 400 * MILLISECOND);
        assertThat(slots.canQueueStep(cost.estimateTypicalNanos(ROW_COUNT, 0, 1)))
                .isTrue();

        cost.recordStep(ROW_COUNT, MILLISECOND);
        cost.recordStep(ROW_COUNT, 400 * MILLISECOND);

        assertThat(slots.canQueueStep(cost.estimateTypicalNanos(ROW_COUNT, 0, 1)))
                .isFalse();
    }

    @Test
    void stepWithoutRowsThatSkipsHoursNeedsAThreadOfItsOwn() {
        StepCostEstimator estimator = new StepCostEstimator();
        estimator.recordStep(0, Timestamps.MILLISECOND);

        assertThat(estimator.estimateNanos(0, 0, Timestamps.SECOND)).isEqualTo(Timestamps.MILLISECOND);
        for (long to : new long[] {3600 * Timestamps.SECOND, Timestamps.END}) {
            assertThat(estimator.estimateNanos(0, 0, to)).isGreaterThan(Timestamps.SECOND);
            assertThat(estimator.estimateTypicalNanos(0, 0, to)).isGreaterThan(Timestamps.SECOND / 10);
        }
    }

    @Test
    void newStepsWaitWhileBegunOnesHoldAQuarterOfTheHeap() {
        slots.addWaitingBytes(5 * MEBIBYTE);
        CompletableFuture<Integer> queuedStep = slots.queueStep(MILLISECOND, 0, true, () -> 0, _ -> 0);
        CompletableFuture<Integer> newStep = slots.runInSlot(0, true, () -> 0);
        CompletableFuture<Integer> begunStep = slots.runInSlot(1, false, () -> 0);
        world.runFor(100 * MILLISECOND);
        assertThat(begunStep).isDone();
        assertThat(List.of(queuedStep, newStep)).noneMatch(CompletableFuture::isDone);

        slots.addWaitingBytes(-2 * MEBIBYTE);
        world.runFor(100 * MILLISECOND);

        assertThat(List.of(queuedStep, newStep)).allMatch(CompletableFuture::isDone);
    }
}

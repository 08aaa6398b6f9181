package org.australis.dataflow.step;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;

import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class WorkerSlotsTest {
    private static final int ROW_COUNT = 1000;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final WorkerSlots slots =
            new WorkerSlots(world.addProcess("node", "region").start().scheduler(), WorkerSlots.Kind.LIVE, 2);

    @Test
    void shortStepsAreQueuedWithoutATurnOfTheLoopUpToTwoSlicesPerSlot() {
        int stepCount = 0;
        while (slots.canQueueStep(2 * MILLISECOND)) {
            assertThat(slots.queueStep(2 * MILLISECOND, () -> 0)).isNotDone();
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
        assertThat(slots.canQueueStep(cost.estimateTypicalNanos(ROW_COUNT))).isTrue();

        cost.recordStep(ROW_COUNT, MILLISECOND);
        cost.recordStep(ROW_COUNT, 400 * MILLISECOND);

        assertThat(slots.canQueueStep(cost.estimateTypicalNanos(ROW_COUNT))).isFalse();
    }
}

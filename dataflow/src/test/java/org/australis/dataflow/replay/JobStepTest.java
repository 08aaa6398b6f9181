package org.australis.dataflow.replay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.io.HeapBudget;
import org.australis.dataflow.input.committed.CommittedReader;
import org.junit.jupiter.api.Test;

class JobStepTest {
    private final HeapBudget heap = new HeapBudget(300);

    @Test
    void concurrentStepsShareTheHeapBudget() {
        JobStep first = createStep(150);
        JobStep second = createStep(150);

        assertThat(first.tryAllocateBytes(151)).isFalse();
        assertThat(first.tryAllocateBytes(150)).isTrue();
        assertThat(second.tryAllocateBytes(51)).isFalse();
        assertThat(heap.getBytes(HeapBudget.Holder.REPLAY_JOBS)).isEqualTo(150);
        assertThat(first.tryAllocateBytes(-100)).isTrue();
        assertThat(second.tryAllocateBytes(150)).isTrue();
    }

    private JobStep createStep(long freeBytes) {
        return new JobStep(
                new JobInput(_ -> true),
                new CommittedReader.Step(0, List.of()),
                freeBytes,
                heap.openAccount(HeapBudget.Holder.REPLAY_JOBS));
    }
}

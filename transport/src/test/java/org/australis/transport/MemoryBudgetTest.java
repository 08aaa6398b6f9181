package org.australis.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.australis.core.io.HeapBudget;
import org.australis.core.io.HeapBudget.Holder;
import org.junit.jupiter.api.Test;

/** Requests that are each within their own quota share the 160 MiB of one heap budget with the queries. */
class MemoryBudgetTest {
    private static final long MEBIBYTE = 1 << 20;

    private final HeapBudget heap = new HeapBudget(240 * MEBIBYTE);
    private final HeapBudget.Account state = heap.openAccount(Holder.STABLE_STATE);
    private final MemoryBudget selects = new MemoryBudget("the SELECTs", 40 * MEBIBYTE, heap, Holder.SELECTS);
    private final MemoryBudget segments = MemoryBudget.createHeapShare("the segments", heap, 6);
    private final MemoryBudget scripts = MemoryBudget.createHeapShare("the scripts", heap, 8);

    @Test
    void selectGetsOnlyWhatOthersLeave() {
        state.setBytes(120 * MEBIBYTE);
        MemoryBudget.Reservation request = segments.reserveBytes(20 * MEBIBYTE);

        assertThatThrownBy(() -> selects.reserveBytes(30 * MEBIBYTE)).hasMessageContaining("memory budget");
        request.close();
        selects.reserveBytes(30 * MEBIBYTE);

        assertThat(heap.getBytes(Holder.SELECTS)).isEqualTo(30 * MEBIBYTE);
        assertThat(heap.getBytes(Holder.REQUESTS)).isZero();
    }

    @Test
    void idleSelectYieldsToGrowingState() {
        MemoryBudget.Reservation large = selects.reserveBytes(30 * MEBIBYTE);
        MemoryBudget.Reservation small = selects.reserveBytes(100_000);
        large.requireCapacity();

        state.setBytes(140 * MEBIBYTE);

        small.requireCapacity();
        assertThatThrownBy(large::requireCapacity).hasMessageContaining("memory budget");
    }

    @Test
    void fullNodeTakesSmallRequestsAndOneLargeOneAtATime() {
        state.setBytes(190 * MEBIBYTE);
        MemoryBudget.Reservation segment = segments.reserveBytes(32 * MEBIBYTE);

        assertThatThrownBy(() -> scripts.reserveBytes(20 * MEBIBYTE)).hasMessageContaining("memory budget");
        scripts.reserveBytes(100_000);
        segment.close();
        scripts.reserveBytes(20 * MEBIBYTE);

        assertThat(heap.getBytes(Holder.REQUESTS)).isEqualTo(20 * MEBIBYTE + 100_000);
    }

    @Test
    void subscribersTakeTurnsSoonerOnAFullNode() {
        SubscriberMemory subscribers = new SubscriberMemory(heap);
        subscribers.addHeldBytes(20 * MEBIBYTE);
        assertThat(subscribers.hasCapacityFor(MEBIBYTE)).isTrue();

        state.setBytes(150 * MEBIBYTE);

        assertThat(subscribers.hasCapacityFor(MEBIBYTE)).isFalse();
        subscribers.addHeldBytes(-10 * MEBIBYTE);
        assertThat(subscribers.hasCapacityFor(MEBIBYTE)).isTrue();
    }
}

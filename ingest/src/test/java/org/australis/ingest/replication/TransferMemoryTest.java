package org.australis.ingest.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.australis.core.io.Capacities;
import org.australis.core.io.HeapBudget;
import org.junit.jupiter.api.Test;

class TransferMemoryTest {
    private static final int MEBIBYTE = 1 << 20;

    private final TransferMemory memory = new TransferMemory(
            new Capacities(16_384, 4 * MEBIBYTE, 64 << 10, 32 * MEBIBYTE, 96 * MEBIBYTE, 256 * MEBIBYTE),
            new HeapBudget(256 * MEBIBYTE));

    @Test
    void largeBlocksOfManyPartitionsShareOneLimitAndTakeTurns() {
        List<TransferMemory.Share> shares = new ArrayList<>();
        List<Integer> notifiedIndexes = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            int shareIndex = index;
            shares.add(memory.openShare("backup", () -> notifiedIndexes.add(shareIndex)));
        }
        Deque<byte[]> buffers = new ArrayDeque<>();
        for (TransferMemory.Share share : shares) {
            while (share.tryTakeTurn(true)) {
                buffers.add(share.acquireBuffer(2 * MEBIBYTE));
            }
        }
        assertThat(buffers).hasSize(8);

        shares.getFirst().releaseBuffer(buffers.remove());

        assertThat(notifiedIndexes).containsExactly(8);
        assertThat(shares.getFirst().tryTakeTurn(true)).isFalse();
        assertThat(shares.get(8).tryTakeTurn(false)).isFalse();
        shares.get(9).close();
        assertThat(notifiedIndexes).containsExactly(8, 9, 10);
        assertThat(shares.get(10).tryTakeTurn(true)).isTrue();
    }

    @Test
    void transfersToOneBackupShareItsWindow() {
        TransferMemory.Share share = memory.openShare("near", () -> {});
        memory.openShare("far", () -> {});
        assertThat(share.computeWindowBytes()).isEqualTo(64 * MEBIBYTE);

        memory.openShare("near", () -> {});

        assertThat(share.computeWindowBytes()).isEqualTo(32 * MEBIBYTE);
    }

    @Test
    void inboxesOfAllPartitionsShareOneLimit() {
        memory.reserveInboxBytes(128 * MEBIBYTE);
        assertThatThrownBy(() -> memory.reserveInboxBytes(1)).isInstanceOf(UncheckedIOException.class);

        memory.releaseInboxBytes(MEBIBYTE);
        memory.reserveInboxBytes(MEBIBYTE);
    }
}

package org.australis.engine.aggregate;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

class PaneSealingTest {
    private static final Aggregation KEYS_ONLY = new Aggregation(
            List.of(1),
            List.of(PhysicalType.INT),
            List.of(),
            List.of(),
            List.of(1),
            new int[0],
            List.of(),
            new int[] {1},
            true,
            true);

    private final PaneTree tree = new PaneTree(KEYS_ONLY, 10, 40, Long.MAX_VALUE);

    @Test
    void sealsEachPaneOfABatchSeparately() {
        assertTrue(tree.tryAddPanes(createStates(new long[] {-10, -10, 0, 20, 20}, 1, 2, 2, 3, 1), 21));

        assertArrayEquals(new int[] {1, 2}, listWindowKeys(-10, 0));
        assertArrayEquals(new int[] {2}, listWindowKeys(0, 20));
        assertArrayEquals(new int[] {1, 3}, listWindowKeys(10, 30));
        assertArrayEquals(new int[] {1, 2, 3}, listWindowKeys(-10, 30));
    }

    @Test
    void rejectsAnIncompletePane() {
        assertRejected(createStates(new long[] {0, 10}, 1, 2), 10);
    }

    @Test
    void rejectsInterleavedPanes() {
        assertRejected(createStates(new long[] {0, 10, 0}, 1, 2, 3), 20);
    }

    @Test
    void rejectsNarrowerPanes() {
        assertRejected(createStates(new long[] {0, 5}, 1, 1), 20);
    }

    private void assertRejected(Batch states, long startLimit) {
        assertFalse(tree.tryAddPanes(states, startLimit));
        assertEquals(Timestamps.END, tree.findPaneStart(Timestamps.BEGINNING));
    }

    private int[] listWindowKeys(long from, long to) {
        Batch states = tree.mergeWindow(from, to).exportState();
        return Arrays.stream(states.getInts(1), 0, states.rowCount()).sorted().toArray();
    }

    private static Batch createStates(long[] paneStarts, int... keys) {
        return new Batch(keys.length, new long[keys.length], new Column[] {
            new Column.Longs(paneStarts, null), new Column.Ints(keys, null)
        });
    }
}

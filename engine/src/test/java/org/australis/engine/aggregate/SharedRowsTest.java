package org.australis.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.expression.CompiledCondition;
import org.australis.engine.sharing.TableView;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The rows that {@link DeferredAggregateOperator}s share. */
class SharedRowsTest {
    private static final int KEY_COUNT = 100;
    private static final TableView VIEW = new TableView(CompiledCondition.TRUE, List.of(0), List.of());

    private final List<HashedRows> window = List.of(createPart(true), createPart(true));
    private int copyCount;

    @Test
    void scanReadsTheCandidatesOfAnotherIfTheyHaveItsKeys() {
        List<HashedRows> first = narrowParts(window, 1, 2, 3, 4, 5, 6);

        assertThat(listKeys(first)).containsExactly(1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 6);
        assertThat(narrowParts(window, 1, 2, 3, 4)).isEqualTo(first);
        assertThat(listKeys(narrowParts(window, 5))).containsExactly(5, 5);
        assertThat(listKeys(narrowParts(window, 5, 6, 7))).containsExactly(5, 5, 6, 6, 7, 7);
    }

    @Test
    void candidatesServeOnlyWindowsWithTheSameBatches() {
        assertThat(listKeys(narrowParts(window.subList(0, 1), 1))).containsExactly(1);
        assertThat(listKeys(narrowParts(window, 1))).containsExactly(1, 1);
    }

    @Test
    void filteredRowsAndUnselectiveKeysAreNotCopied() {
        HashedRows filteredPart = createPart(false);

        assertThat(narrowParts(List.of(filteredPart, window.getFirst()), 1)).contains(filteredPart);
        assertThat(narrowParts(window, IntStream.range(0, 60).toArray())).isEqualTo(window);
    }

    @Test
    void scansCopyNoRowsWhileEnoughOfThemShareWholeBatches() {
        RetainedBatch first = retainBatch(null, 3);
        assertThat(copyCount).isEqualTo(2);

        RetainedBatch third = retainBatch(retainBatch(first, 2), 1);
        assertThat(copyCount).isEqualTo(2);

        retainBatch(third, 1);
        assertThat(copyCount).isEqualTo(3);
    }

    @Test
    void scansMeasureTheirCopiesAgainAfterManySteps() {
        RetainedBatch batch = null;
        for (int step = 0; step < 50; step++) {
            batch = retainBatch(batch, 2);
        }

        assertThat(copyCount).isEqualTo(4);
    }

    @Test
    void equalKeysHaveEqualHashes() {
        double otherNaN = Double.longBitsToDouble(0xFFF8_0000_0000_0001L);

        assertThat(hashKeys(new Column.Doubles(new double[] {0.0, Double.NaN, 1}, null)))
                .containsExactly(hashKeys(new Column.Doubles(new double[] {-0.0, otherNaN, 1}, new boolean[3])))
                .doesNotHaveDuplicates();
    }

    /** A stage that compared the hashes of another version with its own would miss states. */
    @Test
    void hashesHaveTheValuesOfTheWireFormat() {
        Batch keys = new Batch(1, new long[1], new Column[] {
            new Column.Ints(new int[] {7}, null),
            new Column.Longs(new long[] {-8}, null),
            new Column.Doubles(new double[] {9.5}, null)
        });

        assertThat((int) KeyFilter.hashKeys(keys, List.of(0, 1, 2))[0]).isEqualTo(685);
    }

    /** Each of {@code scanCount} scans would copy half of the rows. */
    private RetainedBatch retainBatch(@Nullable RetainedBatch predecessor, int scanCount) {
        RetainedBatch batch = new RetainedBatch(2 * KEY_COUNT);
        for (int scan = 0; scan < scanCount; scan++) {
            batch.retainRows(
                    0,
                    predecessor,
                    () -> {
                        copyCount++;
                        return List.of(createPart(false));
                    },
                    () -> createPart(true));
        }
        return batch;
    }

    private static char[] hashKeys(Column.Doubles keys) {
        return KeyFilter.hashKeys(new Batch(keys.values().length, new long[0], new Column[] {keys}), List.of(0));
    }

    private static List<HashedRows> narrowParts(List<HashedRows> parts, int... keys) {
        return CandidateRows.narrowParts(
                parts, CharArrayList.wrap(KeyFilter.hashKeys(createBatch(keys), List.of(0))), VIEW);
    }

    private static int[] listKeys(List<HashedRows> parts) {
        return parts.stream()
                .map(HashedRows::getRows)
                .flatMapToInt(rows -> Arrays.stream(rows.getInts(0), 0, rows.rowCount()))
                .sorted()
                .toArray();
    }

    private static HashedRows createPart(boolean isShared) {
        Batch rows = createBatch(IntStream.range(0, KEY_COUNT).toArray());
        return new HashedRows(rows, KeyFilter.hashKeys(rows, List.of(0)), isShared ? rows : null);
    }

    private static Batch createBatch(int[] keys) {
        return new Batch(keys.length, new long[0], new Column[] {new Column.Ints(keys, null)});
    }
}

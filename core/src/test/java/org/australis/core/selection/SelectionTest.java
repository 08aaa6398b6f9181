package org.australis.core.selection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class SelectionTest {
    private static final Schema SCHEMA = Schema.of(
            new Field("site", DataType.INT.withNullable(true)),
            new Field("id", DataType.BIGINT.withNullable(true)),
            new Field("snr", DataType.DOUBLE.withNullable(true)),
            new Field("name", DataType.VARCHAR.withNullable(true)));

    /** Parses comma-separated rows, in which {@code -} is NULL. A row's time is its index. */
    private static Batch parseRows(String... rows) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rows.length);
        for (int row = 0; row < rows.length; row++) {
            String[] values = rows[row].split(",", -1);
            for (int column = 0; column < values.length; column++) {
                Values.appendText(
                        builder.getColumn(column),
                        SCHEMA.getType(column),
                        values[column].equals("-") ? null : values[column]);
            }
            builder.endRow(row);
        }
        return builder.build();
    }

    private static List<Long> listPassingRows(RangeFilter filter, Batch batch) {
        Batch selected = new Selection(null, List.of(), filter).selectRows(batch);
        return Arrays.stream(selected.times(), 0, selected.rowCount()).boxed().toList();
    }

    private static RangeFilter createInterval(int column, long minKey, long maxKey) {
        return RangeFilter.fromRange(ColumnRange.createInterval(column, minKey, maxKey));
    }

    private static RangeFilter createSnrInterval(double min, double max) {
        return createInterval(2, ColumnRange.encodeDouble(min), ColumnRange.encodeDouble(max));
    }

    private static RangeFilter createRandomFilter(SplittableRandom random) {
        return RangeFilter.uniteFilters(
                Stream.generate(() -> createRandomRange(random).intersect(createRandomRange(random)))
                        .limit(random.nextInt(12))
                        .toList());
    }

    private static RangeFilter createRandomRange(SplittableRandom random) {
        int column = random.nextInt(4);
        int min = random.nextInt(-6, 6);
        int max = min + random.nextInt(5);
        return switch (column) {
            case 2 -> createSnrInterval(min, max);
            case 3 -> RangeFilter.fromRange(ColumnRange.createText(column, "n" + min % 2));
            default -> createInterval(column, min, max);
        };
    }

    @Test
    void nullAndNanPassEveryRange() {
        Batch batch = parseRows("1,1,1,a", "-,-,-,-", "5,5,5,b", "9,9,NaN,bb");

        assertThat(listPassingRows(createInterval(0, 4, 5), batch)).containsExactly(1L, 2L);
        assertThat(listPassingRows(createInterval(1, 5, 6), batch)).containsExactly(1L, 2L);
        assertThat(listPassingRows(createSnrInterval(5, 5), batch)).containsExactly(1L, 2L, 3L);
        assertThat(listPassingRows(RangeFilter.fromRange(ColumnRange.createText(3, "b")), batch))
                .containsExactly(1L, 2L);
    }

    @Test
    void rangesIncludeExtremeValuesAndBothZeros() {
        Batch batch =
                parseRows("0," + Long.MIN_VALUE + ",-Infinity,a", "0,0,-0.0,a", "0," + Long.MAX_VALUE + ",Infinity,a");

        assertThat(listPassingRows(createInterval(1, Long.MIN_VALUE, 0), batch)).containsExactly(0L, 1L);
        assertThat(listPassingRows(createInterval(1, -1, Long.MAX_VALUE), batch))
                .containsExactly(1L, 2L);
        assertThat(listPassingRows(createInterval(2, Long.MIN_VALUE, 0), batch)).containsExactly(0L, 1L);
        assertThat(listPassingRows(createInterval(2, 0, Long.MAX_VALUE), batch)).containsExactly(1L, 2L);
    }

    @Test
    void selectedColumnsReturnToTheirIndexesAfterEncoding() {
        Selection selection = new Selection(null, List.of(3, 1), createInterval(0, 2, 3));

        Batch selected = BatchCodec.decode(BatchCodec.encode(selection.selectRows(parseRows("1,10,1,a", "2,20,2,b"))));
        Batch restored = selection.restoreColumns(selected, SCHEMA);

        assertThat(selected.columns()).hasSize(2);
        assertThat(restored.columns()).extracting(Column::physicalType).containsExactly(PhysicalType.values());
        assertThat(restored.times()).containsExactly(1);
        assertThat(restored.getLongs(1)).containsExactly(20);
        assertThat(((Column.Bytes) restored.getColumn(3)).getString(0)).isEqualTo("b");
    }

    @Test
    void unionMergesAdjacentAndContainedRanges() {
        RangeFilter bright = createSnrInterval(8, 100);
        List<RangeFilter> filters = List.of(
                createInterval(0, 0, 4).intersect(bright),
                createInterval(0, 10, 14).intersect(bright),
                createInterval(0, 3, 12).intersect(createSnrInterval(9, 100)),
                createInterval(0, 5, 9).intersect(bright));

        assertThat(RangeFilter.uniteFilters(filters))
                .isEqualTo(createInterval(0, 0, 14).intersect(bright));
    }

    @Test
    void unionOfManyRangesIsBoundedAndContainsEach() {
        List<RangeFilter> filters = IntStream.range(0, 20_000)
                .mapToObj(index -> createInterval(0, 2L * index, 2L * index))
                .toList();

        RangeFilter union = RangeFilter.uniteFilters(filters);

        assertThat(union.getConjunctions()).hasSize(RangeFilter.MAX_CONJUNCTION_COUNT);
        assertThat(filters).allMatch(union::contains);
        assertThat(union.contains(createInterval(0, -1, -1))).isFalse();
    }

    @Test
    void operationsAgreeWithTheRowsThatPass() {
        SplittableRandom random = new SplittableRandom(1);
        Batch batch = parseRows(Stream.generate(() -> random.nextInt(-7, 8) + "," + random.nextInt(-7, 8) + ","
                        + random.nextInt(-14, 16) / 2.0 + ",n" + random.nextInt(2))
                .limit(200)
                .toArray(String[]::new));
        for (int iteration = 0; iteration < 500; iteration++) {
            RangeFilter left = createRandomFilter(random);
            RangeFilter right = createRandomFilter(random);
            List<Long> leftRows = listPassingRows(left, batch);
            List<Long> rightRows = listPassingRows(right, batch);
            RangeFilter union = RangeFilter.uniteFilters(List.of(left, right));

            assertThat(union).isEqualTo(RangeFilter.uniteFilters(List.of(right, left)));
            assertThat(List.of(left, right)).allMatch(union::contains);
            assertThat(Stream.concat(leftRows.stream(), rightRows.stream())).isSubsetOf(listPassingRows(union, batch));
            assertThat(leftRows.stream().filter(rightRows::contains))
                    .isSubsetOf(listPassingRows(left.intersect(right), batch));
            assertThat(!left.contains(right) || leftRows.containsAll(rightRows)).isTrue();
        }
    }

    @Test
    void containmentRequiresColumnsRowsAndEqualStreams() {
        Selection all = Selection.selectAll(SCHEMA);
        Selection narrow = new Selection(null, List.of(0), createInterval(0, 1, 2));
        Selection other = new Selection(null, List.of(1), createInterval(0, 1, 2));
        Selection restricted = narrow.withStreams(List.of("b", "a"));

        assertThat(List.of(narrow, other))
                .allMatch(all::contains)
                .allMatch(Selection.uniteSelections(List.of(narrow, other))::contains);
        assertThat(List.of(other, restricted, new Selection(null, List.of(0), RangeFilter.ALL_ROWS)))
                .noneMatch(narrow::contains);
        assertThat(Stream.of("a", "b", "c").filter(restricted::includesStream)).containsExactly("a", "b");
        assertThatThrownBy(() -> Selection.uniteSelections(List.of(narrow, restricted)))
                .isInstanceOf(IllegalArgumentException.class);
        assertThat(other.isValidFor(SCHEMA)).isTrue();
        assertThat(other.isValidFor(SCHEMA.select(List.of(0)))).isFalse();
    }

    @Test
    void codecPreservesSelectionsAndRejectsTruncatedOnes() {
        SplittableRandom random = new SplittableRandom(2);
        for (int iteration = 0; iteration < 100; iteration++) {
            Selection selection = new Selection(
                    random.nextBoolean() ? null : List.of("a"), List.of(0, 2), createRandomFilter(random));
            WireWriter writer = new WireWriter();
            selection.write(writer);
            byte[] bytes = writer.toByteArray();

            assertThat(Selection.read(new WireReader(bytes))).isEqualTo(selection);
            assertThatThrownBy(() -> Selection.read(new WireReader(bytes, 0, random.nextInt(bytes.length))))
                    .isInstanceOf(AustralisException.class);
        }
    }
}

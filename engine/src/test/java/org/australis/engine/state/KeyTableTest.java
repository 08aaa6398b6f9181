package org.australis.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.junit.jupiter.api.Test;

class KeyTableTest {
    @Test
    void idsAreDenseAndSurviveGrowth() {
        int keyCount = 20_000;
        ColumnBuilder names = new ColumnBuilder(PhysicalType.BYTES, 0);
        ColumnBuilder numbers = new ColumnBuilder(PhysicalType.DOUBLE, 0);
        for (int row = 0; row < 2 * keyCount; row++) {
            names.appendString("key " + row % keyCount / 2);
            numbers.appendDouble(row % 2);
        }
        KeyTable table = new KeyTable(List.of(PhysicalType.BYTES, PhysicalType.DOUBLE), 0);
        int[] ids = table.assignIds(new Column[] {names.build(), numbers.build()}, 2 * keyCount);
        assertThat(ids)
                .isEqualTo(IntStream.range(0, 2 * keyCount)
                        .map(row -> row % keyCount)
                        .toArray());
        assertThat(((Column.Bytes) table.buildColumn(0)).getString(keyCount - 1))
                .isEqualTo("key 9999");
    }

    /** The batches move between direct slots, hashed slots and runs, in both directions where that is possible. */
    @Test
    void integerIdsFollowFirstAppearanceInEveryRepresentation() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            KeyTable table = new KeyTable(List.of(PhysicalType.INT), random.nextInt(100));
            Map<Optional<Integer>, Integer> expectedIds = new LinkedHashMap<>();
            for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
                List<Optional<Integer>> keys = generateKeys(random);
                ColumnBuilder column = new ColumnBuilder(PhysicalType.INT, 0);
                keys.forEach(key -> key.ifPresentOrElse(column::appendInt, column::appendNull));
                keys.forEach(key -> expectedIds.putIfAbsent(key, expectedIds.size()));
                assertThat(table.assignIds(new Column[] {column.build()}, keys.size()))
                        .as("seed %d, batch %d", seed, batchIndex)
                        .isEqualTo(keys.stream().mapToInt(expectedIds::get).toArray());
            }
            Column.Ints column = (Column.Ints) table.buildColumn(0);
            assertThat(IntStream.range(0, table.size())
                            .mapToObj(id -> Optional.of(column.values()[id]).filter(_ -> !column.isNull(id)))
                            .toList())
                    .isEqualTo(List.copyOf(expectedIds.keySet()));
        }
    }

    private static List<Optional<Integer>> generateKeys(Random random) {
        int minKey = random.nextInt(30) == 0 ? -3 : 0;
        int keyLimit = 1 << random.nextInt(13);
        int maxRunLength = random.nextInt(4) == 0 ? 100 : 1;
        List<Optional<Integer>> keys = new ArrayList<>();
        for (int runCount = random.nextInt(200); runCount > 0; runCount--) {
            keys.addAll(Collections.nCopies(
                    1 + random.nextInt(maxRunLength), Optional.of(random.nextInt(minKey, keyLimit))));
        }
        if (random.nextInt(30) == 0) {
            keys.add(Optional.empty());
        }
        return keys;
    }

    @Test
    void runEndsWhereAnyKeyColumnChanges() {
        int rowCount = 600;
        Column[] columns = {
            new Column.Longs(
                    IntStream.range(0, rowCount).mapToLong(row -> row / 300).toArray(), null),
            new Column.Ints(IntStream.range(0, rowCount).map(row -> row / 200).toArray(), null)
        };
        KeyTable table = new KeyTable(List.of(PhysicalType.LONG, PhysicalType.INT), 0);
        assertThat(table.assignIds(columns, rowCount))
                .isEqualTo(IntStream.range(0, rowCount)
                        .map(row -> row / 300 + row / 200)
                        .toArray());
    }

    @Test
    void zerosAndNansAreCanonicalAndDifferFromNull() {
        double[] values = {-0.0, 0.0, Double.longBitsToDouble(0xFFF8_0000_0000_0001L), Double.NaN, 0.0};
        Column column = new Column.Doubles(values, new boolean[] {false, false, false, false, true});
        KeyTable table = new KeyTable(List.of(PhysicalType.DOUBLE), 0);
        assertThat(table.assignIds(new Column[] {column}, values.length)).containsExactly(0, 0, 1, 1, 2);
        Column.Doubles keys = (Column.Doubles) table.buildColumn(0);
        assertThat(Arrays.stream(keys.values()).mapToLong(Double::doubleToRawLongBits))
                .containsExactly(0L, Double.doubleToRawLongBits(Double.NaN), 0L);
        assertThat(keys.nulls()).containsExactly(false, false, true);
    }
}

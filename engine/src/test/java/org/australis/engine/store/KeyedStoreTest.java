package org.australis.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedStoreTest {
    private static final Schema TEXT_SCHEMA = Schema.of(new Field("key", DataType.VARCHAR));
    private static final List<Integer> FIRST_COLUMN = List.of(0);

    /** A store, and all rows that it has got. */
    private static final class Lane {
        KeyedStore store;
        final List<TestRow> rows = new ArrayList<>();
        long minTime = Timestamps.BEGINNING;

        Lane(KeyedStore store) {
            this.store = store;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
    void readsEqualTheModelUnderRandomForksMergesAndRestores(int seed) {
        Random random = new Random(seed);
        List<Integer> keys = RandomRows.selectKeys(seed);
        int maxEntryCount = new int[] {StoreLayout.ALL_ENTRIES, 1, 3}[seed % 3];
        long retention = seed % 2 == 0 ? Timestamps.END : 600;
        StoreLayout layout = new StoreLayout(
                StoreLayout.listTypes(RandomRows.SCHEMA), keys, RandomRows.TIME, maxEntryCount, retention);
        TestFiles disk = new TestFiles(seed % 4 == 1 ? 80_000 : 8000);
        StoreFiles files = seed % 5 == 4 ? null : disk.files;
        List<Lane> lanes = new ArrayList<>(List.of(new Lane(new KeyedStore(layout, files))));
        for (int step = 0; step < 300; step++) {
            Lane lane = lanes.get(random.nextInt(lanes.size()));
            long time = 5L * step;
            List<TestRow> rows = generateRows(random, time);
            Batch batch = TestRow.toBatch(RandomRows.SCHEMA, rows);
            long from = random.nextBoolean() ? Timestamps.BEGINNING : time - random.nextInt(800);

            List<TestRow> actual = TestRow.fromBatch(lane.store.readHistory(batch, keys, from));
            Map<List<Object>, List<TestRow>> storedRows = groupByKey(lane.rows, keys);
            Map<List<Object>, List<TestRow>> expected = new HashMap<>();
            for (List<Object> key : groupByKey(rows, keys).keySet()) {
                expected.put(
                        key,
                        storedRows.getOrDefault(key, List.of()).reversed().stream()
                                .limit(maxEntryCount)
                                .filter(row -> row.getLong(0) >= Math.max(from, lane.minTime))
                                .toList()
                                .reversed());
            }
            expected.values().removeIf(List::isEmpty);
            assertThat(groupByKey(actual, keys)).isEqualTo(expected);
            assertThat(actual.stream().map(row -> row.getLong(0)).toList()).isSorted();

            lane.store.append(batch);
            rows.stream()
                    .sorted(Comparator.comparingLong(row -> row.getLong(0)))
                    .forEach(lane.rows::add);
            lane.minTime = Timestamps.subtract(time, retention);
            lane.store.expireBefore(lane.minTime);
            disk.runMerges(random);
            if (random.nextInt(20) == 0) {
                lane.store = restoreStore(disk, lane.store, new KeyedStore(layout, files));
            } else if (random.nextInt(20) == 0) {
                Lane fork = new Lane(lane.store.fork());
                fork.rows.addAll(lane.rows);
                fork.minTime = lane.minTime;
                lanes.add(fork);
                lanes.subList(0, Math.max(0, lanes.size() - 3)).clear();
            }
        }
        if (files != null && seed % 4 != 1) {
            assertThat(disk.mergeCount).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, StoreLayout.ALL_ENTRIES})
    void keysWithOneHashStaySeparate(int maxEntryCount) {
        Batch keys = createCollidingKeys();
        assertThat(new EncodedKeys(keys, FIRST_COLUMN).hashes[0])
                .isEqualTo(new EncodedKeys(keys, FIRST_COLUMN).hashes[1]);
        TestFiles disk = new TestFiles(8000);
        KeyedStore store = new KeyedStore(
                new StoreLayout(List.of(PhysicalType.BYTES), FIRST_COLUMN, -1, maxEntryCount, Timestamps.END),
                disk.files);
        Random random = new Random(1);
        List<List<Long>> timesByKey = List.of(new ArrayList<>(), new ArrayList<>());
        for (long time = 0; time < 1000; time++) {
            int key = random.nextInt(2);
            store.append(
                    new Batch(1, new long[] {time}, keys.copyRange(key, key + 1).columns()));
            timesByKey.get(key).addFirst(time);
            disk.runMerges(random);
        }

        for (int key = 0; key < 2; key++) {
            assertThat(Arrays.stream(store.readHistory(keys.copyRange(key, key + 1), FIRST_COLUMN, 0)
                                    .times())
                            .boxed()
                            .toList()
                            .reversed())
                    .isEqualTo(timesByKey.get(key).stream().limit(maxEntryCount).toList());
        }
        assertThat(store.readHistory(keys.gather(new int[] {0, 1, 0}, 3), FIRST_COLUMN, 0)
                        .rowCount())
                .isEqualTo(Math.min(1000, 2L * maxEntryCount));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, StoreLayout.ALL_ENTRIES})
    void heapCheckpointAndFileCountDoNotFollowTheNumberOfKeys(int maxEntryCount) {
        TestFiles disk = new TestFiles(1 << 20);
        KeyedStore store = fillStore(disk, maxEntryCount, 200_000);

        WireWriter checkpoint = new WireWriter();
        store.writeState(checkpoint);
        assertThat(store.getFileBytes()).isBetween(3_000_000L, 5_000_000L);
        assertThat(store.listFiles()).hasSizeLessThan(12);
        assertThat(store.estimateHeapBytes()).isLessThan(100_000);
        assertThat(checkpoint.size()).isLessThan(100_000);
        store.expireBefore(200_000);
        assertThat(store.isEmpty()).isTrue();
    }

    @Test
    void damagedPageIsAnErrorAndNeverAMissingKey() {
        TestFiles disk = new TestFiles(100_000);
        KeyedStore store = fillStore(disk, 1, 2000);
        ImmutableFile file = store.listFiles().getFirst();
        String path = ImmutableFile.formatPath(TestFiles.DIRECTORY, file.getId());
        for (long position = ImmutableFile.PAGE_BYTES;
                position < file.getId().size() + ImmutableFile.PAGE_BYTES;
                position += 1000) {
            TestFiles otherDisk = new TestFiles(100_000);
            KeyedStore restored = restoreStore(otherDisk, fillStore(otherDisk, 1, 2000), createTextStore(otherDisk, 1));
            otherDisk.process.getDisk().corruptFile(path, position);

            assertThatThrownBy(() -> restored.readHistory(createTextKeys(0, 2000), FIRST_COLUMN, 0))
                    .hasMessageContaining("is damaged");
            assertThat(restored.listFiles().getFirst().isDamaged()).isTrue();
        }
    }

    @Test
    void earlierEntryIsRefused() {
        KeyedStore store = fillStore(new TestFiles(100_000), 1, 1000);

        assertThatThrownBy(() -> store.append(createTextKeys(998, 1000))).isInstanceOf(IllegalArgumentException.class);
    }

    private static KeyedStore createTextStore(TestFiles disk, int maxEntryCount) {
        return new KeyedStore(
                new StoreLayout(List.of(PhysicalType.BYTES), FIRST_COLUMN, -1, maxEntryCount, Timestamps.END),
                disk.files);
    }

    private static KeyedStore fillStore(TestFiles disk, int maxEntryCount, int keyCount) {
        KeyedStore store = createTextStore(disk, maxEntryCount);
        Random random = new Random(1);
        for (int first = 0; first < keyCount; first += 500) {
            store.append(createTextKeys(first, first + 500));
            disk.runMerges(random);
        }
        return store;
    }

    private static Batch createTextKeys(int first, int end) {
        return TestRow.toBatch(
                TEXT_SCHEMA,
                IntStream.range(first, end)
                        .mapToObj(key -> TestRow.of(key, "k" + key))
                        .toList());
    }

    /** Returns two keys of 16 encoded bytes, whose second halves cancel the difference between the hashes of their first halves. */
    private static Batch createCollidingKeys() {
        ColumnBuilder column = new ColumnBuilder(PhysicalType.BYTES, 2);
        for (int key = 0; key < 2; key++) {
            WireWriter encoded = new WireWriter();
            encoded.writeLong(15 | 15 << 8 | key << 16);
            encoded.writeLong(-EntryCodec.hashKey(encoded.array(), 0, Long.BYTES));
            column.appendBytes(encoded.array(), 2, 14);
        }
        return new Batch(2, new long[2], new Column[] {column.build()});
    }

    private static KeyedStore restoreStore(TestFiles disk, KeyedStore source, KeyedStore target) {
        WireWriter writer = new WireWriter();
        source.writeState(writer);
        return disk.restoreState(source.listFiles(), () -> {
            target.readState(new WireReader(writer.toByteArray()));
            return target;
        });
    }

    /** Some texts span several pages. */
    private static List<TestRow> generateRows(Random random, long minTime) {
        List<TestRow> rows = new ArrayList<>();
        for (TestRow row : RandomRows.generateRows(random.nextLong(), 1 + random.nextInt(30), 1, 0)) {
            List<Object> values = new ArrayList<>(row.values());
            long time = minTime + random.nextInt(6);
            values.set(RandomRows.TIME, time);
            if (random.nextInt(50) == 0) {
                values.set(RandomRows.VARCHAR, "x".repeat(new int[] {126, 127, 128, 4060, 20_000}[random.nextInt(5)]));
            } else if (random.nextBoolean()) {
                values.set(RandomRows.INT, random.nextInt(-200, 200));
                values.set(RandomRows.BIGINT, random.nextLong(-20, 20) << random.nextInt(60));
            }
            rows.add(new TestRow(time, values));
        }
        return rows;
    }

    private static Map<List<Object>, List<TestRow>> groupByKey(List<TestRow> rows, List<Integer> keys) {
        return rows.stream().collect(Collectors.groupingBy(row -> RandomRows.extractKey(row, keys)));
    }
}

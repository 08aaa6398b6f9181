package org.australis.engine.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.store.HistoryReader;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link JoinSide} that are in a {@link KeyedStore}. Rows do not arrive in the order of their time column, so an entry has that time or, if it is
 * later, the time of the previous entry. A read therefore returns all partners and some other rows, which the {@link ChunkMatcher} rejects.
 *
 * <p>The time column of an entry holds its distance from the entry's time, and a last column that of the result time. Both are usually 0.
 */
final class StoredRows {
    /** A key is read in pages that grow between these sizes, so one partner of a hot key costs little, and all of them little memory. */
    private static final int MIN_PAGE_ROW_COUNT = 64;

    private static final int MAX_PAGE_ROW_COUNT = 1 << 14;

    private final ChunkBuilder chunkBuilder;
    private final KeyedStore store;

    /** Without keys or {@code files}, or with a short {@code retention}, the store takes no rows. */
    StoredRows(ChunkBuilder chunkBuilder, Schema schema, long retention, @Nullable StoreFiles files) {
        this.chunkBuilder = chunkBuilder;
        List<Integer> keys = chunkBuilder.getKeys();
        store = new KeyedStore(
                new StoreLayout(
                        Stream.concat(StoreLayout.listTypes(schema).stream(), Stream.of(PhysicalType.LONG))
                                .toList(),
                        keys,
                        -1,
                        StoreLayout.ALL_ENTRIES,
                        retention),
                !keys.isEmpty() && !keys.contains(chunkBuilder.getTimeColumn())
                        ? StoreFiles.selectForLookback(files, retention)
                        : null);
    }

    /** Creates a fork of {@code source}. */
    StoredRows(StoredRows source) {
        chunkBuilder = source.chunkBuilder;
        store = source.store.fork();
    }

    KeyedStore getStore() {
        return store;
    }

    /** Adds the rows of {@code chunk} from {@code minTime} on that can have a partner. */
    void appendChunk(Chunk chunk, long minTime) {
        Batch rows =
                BatchChunks.filterRows(chunk.rows, row -> row < chunk.matchableCount && chunk.times[row] >= minTime);
        long[] times = rows.getLongs(chunkBuilder.getTimeColumn());
        long minEntryTime = store.getMaxTime();
        long[] entryTimes = new long[rows.rowCount()];
        Arrays.setAll(entryTimes, row -> Math.max(times[row], minEntryTime));
        Column[] columns = Arrays.copyOf(rows.columns(), rows.columns().length + 1);
        columns[chunkBuilder.getTimeColumn()] = subtractTimes(entryTimes, times);
        columns[columns.length - 1] = subtractTimes(entryTimes, rows.times());
        store.append(new Batch(rows.rowCount(), entryTimes, columns));
    }

    /**
     * Passes disjoint chunks to {@code consumer}, until they have had all partners of each of the {@code rows} of {@code probing} that is not resolved.
     *
     * @param range of a stored row's time minus that of a probing row
     */
    void readPartners(
            Chunk probing,
            int[] rows,
            List<Integer> probingKeys,
            TimeRange range,
            IntPredicate isResolved,
            Consumer<Chunk> consumer) {
        long from = Timestamps.subtract(probing.minTime, -range.lower());
        if (store.isEmpty() || rows.length == 0 || from > store.getMaxTime()) {
            return;
        }
        Batch keyRows = probing.rows.selectColumns(probingKeys).gather(rows, rows.length);
        HistoryReader reader = store.openReader(
                keyRows, IntStream.range(0, probingKeys.size()).boxed().toList());
        long[] pageEnds = BatchChunks.repeatTime(Timestamps.END, reader.getKeyCount());
        int[] keys = IntStream.range(0, reader.getKeyCount()).toArray();
        for (int pageSize = MIN_PAGE_ROW_COUNT;
                keys.length > 0;
                pageSize = Math.min(4 * pageSize, MAX_PAGE_ROW_COUNT)) {
            IntArrayList unfinishedKeys = new IntArrayList();
            for (int key : keys) {
                if (reader.readEntries(key, from, pageEnds[key], pageSize) >= pageSize) {
                    pageEnds[key] = reader.getLastEntryTime();
                    unfinishedKeys.add(key);
                }
                if (reader.getEntryBytes() >= ChunkMatcher.MAX_COMBINED_BYTES) {
                    decodeChunks(reader.takeEntries()).forEach(consumer);
                }
            }
            decodeChunks(reader.takeEntries()).forEach(consumer);
            keys = unfinishedKeys
                    .intStream()
                    .filter(key -> !IntStream.of(reader.listRows(key)).allMatch(index -> isResolved.test(rows[index])))
                    .toArray();
        }
    }

    private List<Chunk> decodeChunks(Batch entries) {
        if (entries.isEmpty()) {
            return List.of();
        }
        int timeColumn = chunkBuilder.getTimeColumn();
        Column[] columns = Arrays.copyOf(entries.columns(), entries.columns().length - 1);
        columns[timeColumn] = subtractTimes(entries.times(), entries.getLongs(timeColumn));
        long[] resultTimes =
                subtractTimes(entries.times(), entries.getLongs(columns.length)).values();
        return chunkBuilder.buildChunks(new Batch(entries.rowCount(), resultTimes, columns));
    }

    /** It is its own inverse in {@code subtrahends}, also after an overflow. */
    private static Column.Longs subtractTimes(long[] entryTimes, long[] subtrahends) {
        long[] differences = new long[entryTimes.length];
        Arrays.setAll(differences, row -> entryTimes[row] - subtrahends[row]);
        return new Column.Longs(differences, null);
    }
}

package org.australis.engine.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The latest entries of each key, on the heap. An entry is a row whose time is the result time that caused it, and a key's latest
 * entries are those with its greatest time. The entries form an append-only log, which forks share and {@link #compactLog} rewrites.
 */
public final class LatestEntries {
    private static final int MIN_COMPACTION_ROW_COUNT = 1024;

    private final List<PhysicalType> keyTypes;
    private final List<Integer> keyColumns;
    private Batch log = Batch.EMPTY;

    /** Null until it is needed, so that a fork only shares {@link #log}. */
    private @Nullable Index index;

    /** The rows {@code [firstRows[id], firstRows[id] + rowCounts[id])} of the log are the latest entries of a key. */
    private static final class Index {
        private final KeyTable keys;
        private int[] firstRows = {};
        private int[] rowCounts = {};
        private @Nullable BatchBuilder builder;
        private int initialRowCount;
        private int supersededRowCount;

        Index(List<PhysicalType> keyTypes) {
            keys = new KeyTable(keyTypes, 0);
        }

        int[] assignIds(Column[] columns, int rowCount) {
            int[] ids = keys.assignIds(columns, rowCount);
            if (firstRows.length < keys.capacity()) {
                firstRows = Arrays.copyOf(firstRows, keys.capacity());
                rowCounts = Arrays.copyOf(rowCounts, keys.capacity());
            }
            return ids;
        }

        /** Indexes the end of {@code log}, whose rows have the keys {@code ids}. */
        void addRows(Batch log, int[] ids) {
            for (int offset = 0, row = log.rowCount() - ids.length; offset < ids.length; offset++, row++) {
                int id = ids[offset];
                long latestTime = rowCounts[id] == 0 ? Timestamps.BEGINNING : log.times()[firstRows[id]];
                if (log.times()[row] > latestTime) {
                    supersededRowCount += rowCounts[id];
                    firstRows[id] = row;
                    rowCounts[id] = 0;
                } else if (log.times()[row] < latestTime || row != firstRows[id] + rowCounts[id]) {
                    throw new IllegalArgumentException("entry " + row + " with time " + log.times()[row]
                            + " neither follows nor supersedes the entries of its key with time " + latestTime);
                }
                rowCounts[id]++;
            }
        }

        int[] listRows(IntStream ids) {
            IntArrayList rows = new IntArrayList();
            ids.forEach(id -> {
                for (int offset = 0; offset < rowCounts[id]; offset++) {
                    rows.add(firstRows[id] + offset);
                }
            });
            return rows.toIntArray();
        }
    }

    /** {@code keyColumns} are the indexes of the key in an entry. */
    public LatestEntries(List<PhysicalType> keyTypes, List<Integer> keyColumns) {
        this.keyTypes = keyTypes;
        this.keyColumns = keyColumns;
    }

    /** Returns the latest entries of each of {@code keys}. Those of one key are consecutive, in the order in which they were appended. */
    public Batch readHistory(KeyTable keys) {
        Column[] columns = new Column[keyColumns.size()];
        Arrays.setAll(columns, keys::buildColumn);
        Index current = loadIndex();
        int[] rows = current.listRows(IntStream.of(current.assignIds(columns, keys.size())));
        return rows.length == 0 ? Batch.EMPTY : log.gather(rows, rows.length);
    }

    /** Adds entries. Those of one key must be consecutive, and have one time, which is later than that of its stored entries. */
    public void append(Batch entries) {
        if (!entries.isEmpty()) {
            Index current = loadIndex();
            if (current.builder == null) {
                current.builder = new BatchBuilder(entries, entries.rowCount());
            }
            current.builder.appendRange(entries, 0, entries.rowCount());
            log = current.builder.build();
            current.addRows(
                    log, current.assignIds(entries.selectColumns(keyColumns).columns(), entries.rowCount()));
        }
    }

    /** Returns whether half of the log is superseded or, if entries {@code canExpire}, was appended since the last compaction. */
    public boolean isCompactionDue(boolean canExpire) {
        return index != null
                && log.rowCount() >= MIN_COMPACTION_ROW_COUNT
                && (index.supersededRowCount > log.rowCount() / 2
                        || (canExpire && index.initialRowCount < log.rowCount() / 2));
    }

    /** Frees the superseded entries, and those of the latest ones that {@code filter} removes. It must keep their order. */
    public void compactLog(UnaryOperator<Batch> filter) {
        int[] rows = listLatestRows();
        index = null;
        log = rows.length == 0 ? Batch.EMPTY : log.gather(rows, rows.length);
        Batch keptEntries = log.isEmpty() ? log : filter.apply(log);
        log = Batch.EMPTY;
        append(keptEntries);
        loadIndex().initialRowCount = log.rowCount();
    }

    /** Makes this empty instance share the entries of {@code source}, in constant time. */
    public void copyFrom(LatestEntries source) {
        log = source.log;
    }

    public void writeState(WireWriter writer) {
        BatchChunks.writeRows(writer, log, listLatestRows());
    }

    public void readState(WireReader reader) {
        log = BatchChunks.readBatch(reader);
    }

    public long estimateBytes() {
        return log.estimateBytes()
                + (index == null ? 0 : index.keys.estimateBytes() + 2L * Integer.BYTES * index.firstRows.length);
    }

    /** Returns about the size of the entries that are superseded, or whose time is below {@code minTime}. */
    public long estimateExpiredBytes(long minTime) {
        long keptCount = IntStream.of(listLatestRows())
                .filter(row -> log.times()[row] >= minTime)
                .count();
        return (long) ((double) log.estimateBytes() * (log.rowCount() - keptCount) / Math.max(1, log.rowCount()));
    }

    /** Returns about what the index adds if {@code keyCount} new keys make it double, and else 0. */
    public long estimateResizeBytes(long keyCount) {
        return index == null ? log.estimateBytes() : index.keys.estimateResizeBytes(keyCount, 2 * Integer.BYTES);
    }

    private int[] listLatestRows() {
        Index current = index;
        if (current == null) {
            current = new Index(keyTypes);
            if (!log.isEmpty()) {
                current.addRows(
                        log, current.assignIds(log.selectColumns(keyColumns).columns(), log.rowCount()));
            }
        }
        return current.listRows(IntStream.range(0, current.keys.size()));
    }

    /** Another instance may append to the arrays of a shared log, so this one copies it. */
    private Index loadIndex() {
        if (index == null) {
            Batch sharedLog = log;
            log = Batch.EMPTY;
            index = new Index(keyTypes);
            append(sharedLog);
            index.initialRowCount = log.rowCount() - index.supersededRowCount;
        }
        return index;
    }
}

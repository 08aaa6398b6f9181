package org.australis.engine.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.ListIterator;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.store.KeyedStore;

/**
 * The retained rows of one input of an interval join. Each boundary adds one run, which has one chunk unless the
 * {@link ChunkBuilder} divides it. Runs of one level are merged into a run of the next level, so a probe visits a number of
 * chunks that is logarithmic in the boundaries per interval.
 */
final class JoinSide {
    private static final int MERGE_FAN_IN = 4;

    /** Bounds the time of one merge to a few milliseconds. */
    private static final int MAX_MERGED_ROW_COUNT = 1 << 16;

    private static final int MAX_LEVEL = 16;

    /** A probe of a store reads all rows of its key, and cannot use the indexes of chunks. */
    private static final int MAX_STORED_ROWS_PER_KEY = 64;

    private static final int SAMPLE_COUNT = 15;

    private final ChunkBuilder chunkBuilder;
    private final List<Batch> pendingBatches = new ArrayList<>();
    private List<Entry> entries = new ArrayList<>();
    private long pendingBytes;
    private long chunkBytes;
    private long nextRunId;
    /** Of the last {@link #compact}. */
    private long minLiveTime = Timestamps.BEGINNING;

    /** Forks share an entry, so {@code removedRows} is never modified. */
    private record Entry(Chunk chunk, long runId, int level, BitSet removedRows) {
        boolean hasExpiredRows(long minTime) {
            return !removedRows.isEmpty() || chunk.minTime < minTime;
        }

        boolean isExpired(int row, long minTime) {
            return chunk.times[row] < minTime || removedRows.get(row);
        }

        Batch selectLiveRows(long minTime) {
            if (!hasExpiredRows(minTime)) {
                return chunk.rows;
            }
            int[] rows = chunk.selectRows(row -> !isExpired(row, minTime));
            return chunk.rows.gather(rows, rows.length);
        }
    }

    JoinSide(ChunkBuilder chunkBuilder) {
        this.chunkBuilder = chunkBuilder;
    }

    void addPendingRows(Batch batch) {
        pendingBatches.add(batch);
        pendingBytes += batch.estimateBytes();
    }

    /** Moves the rows accepted since the last call into new chunks, which follow the existing ones. */
    void indexPendingRows() {
        if (!pendingBatches.isEmpty()) {
            addChunks(Batch.concatenate(pendingBatches), nextRunId++, 0);
            pendingBatches.clear();
            pendingBytes = 0;
        }
    }

    int getChunkCount() {
        return entries.size();
    }

    Chunk getChunk(int index) {
        return entries.get(index).chunk();
    }

    /** Returns the rows of a chunk that are removed but still indexed. The caller must not modify the set. */
    BitSet getRemovedRows(int index) {
        return entries.get(index).removedRows();
    }

    /** Marks rows of a chunk as removed. The chunk is copied without them once they are the majority. */
    void removeRows(int index, int[] rows) {
        Entry entry = entries.get(index);
        BitSet removedRows = (BitSet) entry.removedRows().clone();
        IntStream.of(rows).forEach(removedRows::set);
        entries.set(index, new Entry(entry.chunk(), entry.runId(), entry.level(), removedRows));
    }

    /**
     * Drops the rows more than {@code retention} before {@code boundary}, and merges chunks. A partly expired chunk is
     * copied only when it reaches back twice as far, so memory is at most that of two intervals.
     */
    void compact(long boundary, long retention) {
        minLiveTime = Timestamps.subtract(boundary, retention);
        long minKeptTime = Timestamps.subtract(minLiveTime, Math.max(retention, 0));
        if (boundary == Timestamps.END) {
            entries = List.of();
        }
        dropExpiredRows(entry -> entry.chunk().minTime < minKeptTime
                || 2 * entry.removedRows().cardinality() > entry.chunk().getRowCount());
        for (int first = findMergeStart(); first >= 0; first = findMergeStart()) {
            mergeChunks(first);
        }
    }

    /**
     * Returns whether the chunks should move to {@code store}. Keys that have many rows stay on the heap for as long as the quota allows {@code joinBytes}. Call it
     * before {@link #indexPendingRows}.
     */
    boolean shouldMoveTo(KeyedStore store, long joinBytes) {
        return store.shouldTakeState(chunkBytes)
                && (store.mustTakeState(joinBytes) || estimateRowsPerKey() <= MAX_STORED_ROWS_PER_KEY);
    }

    /** Moves all chunks to {@code target}. No row may have been removed. */
    void moveChunksTo(StoredRows target) {
        for (ListIterator<Entry> iterator = entries.listIterator(); iterator.hasNext(); ) {
            target.appendChunk(iterator.next().chunk(), minLiveTime);
            iterator.remove();
        }
        chunkBytes = 0;
    }

    /** Returns the median, over a sample of the rows of the largest chunk, of the number of rows with the same key. */
    private long estimateRowsPerKey() {
        Chunk sampled = entries.stream()
                .map(Entry::chunk)
                .max(Comparator.comparingInt(chunk -> chunk.matchableCount))
                .orElseThrow();
        long[] rowCounts = new long[SAMPLE_COUNT];
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            int hash = sampled.hashes[(int) ((long) sample * sampled.matchableCount / SAMPLE_COUNT)];
            for (int index = 0; index < entries.size() && rowCounts[sample] <= MAX_STORED_ROWS_PER_KEY; index++) {
                Chunk chunk = getChunk(index);
                for (int row = chunk.getBucketStart(hash);
                        row < chunk.getBucketEnd(hash) && rowCounts[sample] <= MAX_STORED_ROWS_PER_KEY;
                        row++) {
                    rowCounts[sample] += chunk.hashes[row] == hash ? 1 : 0;
                }
            }
        }
        Arrays.sort(rowCounts);
        return rowCounts[SAMPLE_COUNT / 2];
    }

    long estimateExpiredBytes() {
        return entries.stream()
                .filter(entry -> entry.hasExpiredRows(minLiveTime))
                .mapToLong(entry -> entry.chunk().estimateBytesOf(row -> entry.isExpired(row, minLiveTime)))
                .sum();
    }

    void freeExpiredRows() {
        dropExpiredRows(entry -> entry.hasExpiredRows(minLiveTime));
    }

    /** Drops the chunks that have wholly expired, and copies the live rows of those that satisfy {@code needsCopy}. */
    private void dropExpiredRows(Predicate<Entry> needsCopy) {
        List<Entry> previous = entries;
        entries = new ArrayList<>(previous.size() + 1);
        chunkBytes = 0;
        for (Entry entry : previous) {
            if (entry.chunk().maxTime < minLiveTime) {
                continue;
            }
            if (needsCopy.test(entry)) {
                addChunks(entry.selectLiveRows(minLiveTime), entry.runId(), entry.level());
            } else {
                addEntry(entry);
            }
        }
    }

    void copyFrom(JoinSide other) {
        entries = new ArrayList<>(other.entries);
        chunkBytes = other.chunkBytes;
        nextRunId = other.nextRunId;
        minLiveTime = other.minLiveTime;
    }

    void writeState(WireWriter writer) {
        writer.writeList(entries, (target, entry) -> {
            target.writeVarLong(entry.level());
            BatchChunks.writeBatch(target, entry.selectLiveRows(Timestamps.BEGINNING));
        });
    }

    void readState(WireReader reader) {
        for (int count = reader.readCount(reader.remaining()); count > 0; count--) {
            int level = reader.readCount(MAX_LEVEL);
            addChunks(BatchChunks.readBatch(reader), nextRunId++, level);
        }
    }

    long estimateBytes() {
        return pendingBytes + chunkBytes;
    }

    void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        entries.forEach(entry -> visitor.accept(entry.chunk(), entry.chunk().estimateBytes()));
    }

    private void addChunks(Batch rows, long runId, int level) {
        for (Chunk chunk : chunkBuilder.buildChunks(rows)) {
            addEntry(new Entry(chunk, runId, level, new BitSet(0)));
        }
    }

    private void addEntry(Entry entry) {
        entries.add(entry);
        chunkBytes += entry.chunk().estimateBytes();
    }

    /** Returns the first entry of the last {@link #MERGE_FAN_IN} runs if they can be merged, or -1. */
    private int findMergeStart() {
        long rowCount = 0;
        int runCount = 0;
        for (int index = entries.size() - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            rowCount += entry.chunk().getRowCount();
            if (entry.level() != entries.getLast().level() || rowCount > MAX_MERGED_ROW_COUNT) {
                return -1;
            }
            if ((index == 0 || entries.get(index - 1).runId() != entry.runId()) && ++runCount == MERGE_FAN_IN) {
                return index;
            }
        }
        return -1;
    }

    private void mergeChunks(int firstIndex) {
        int level = Math.min(entries.getLast().level() + 1, MAX_LEVEL);
        List<Entry> merged = entries.subList(firstIndex, entries.size());
        List<Batch> batches = new ArrayList<>();
        for (Entry entry : merged) {
            batches.add(entry.selectLiveRows(Timestamps.BEGINNING));
            chunkBytes -= entry.chunk().estimateBytes();
        }
        merged.clear();
        addChunks(Batch.concatenate(batches), nextRunId++, level);
    }
}

package org.australis.engine.store;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of the distinct keys of some rows. The keys are numbered in the order of the runs, in which they are cheapest to read.
 * Entries collect until {@link #takeEntries}. A damaged file throws CORRUPT.
 */
public final class HistoryReader {
    /** A group's rows and the structures that an operator builds from them fit a processor's cache. */
    private static final int GROUP_BYTES = 64 << 10;

    /** Reads the entries of one key, or returns false if the caller has dealt with the key. */
    public interface KeyReader {
        boolean tryReadKey(int key);
    }

    private final List<Run> runs;
    private final @Nullable BlockReader[] blockReaders;
    private final EntryCodec codec;
    private final int maxEntriesPerKey;
    private final long minVisibleTime;
    private final Batch rows;
    private final EncodedKeys keys;

    /** The rows of key {@code k} are {@code sortedRows[keyStarts[k], keyStarts[k + 1])}, in ascending order. */
    private final int[] sortedRows;

    private final IntArrayList keyStarts = new IntArrayList();
    private final IntArrayList entryOffsets = new IntArrayList();
    private final LongArrayList entryTimes = new LongArrayList();
    private byte[] entryBytes = {};
    private int entryByteCount;

    // The bounds of the running call of readEntries, and the number of entries before it.
    private long from;
    private long to;
    private int softLimit;
    private int previousEntryCount;

    HistoryReader(
            List<Run> runs,
            EntryCodec codec,
            int maxEntriesPerKey,
            long minVisibleTime,
            Batch rows,
            List<Integer> keyColumns) {
        this.runs = runs;
        this.codec = codec;
        this.maxEntriesPerKey = maxEntriesPerKey;
        this.minVisibleTime = minVisibleTime;
        this.rows = rows;
        blockReaders = new BlockReader[runs.size()];
        keys = new EncodedKeys(rows, keyColumns);
        sortedRows = keys.sortByHash();
        for (int first = 0, end = 1; first < sortedRows.length; first = end++) {
            boolean hasCollision = false;
            for (; end < sortedRows.length && keys.hashes[sortedRows[end]] == keys.hashes[sortedRows[first]]; end++) {
                hasCollision |= keys.compareKeys(sortedRows[first], sortedRows[end]) != 0;
            }
            keyStarts.add(first);
            if (hasCollision) {
                separateKeys(first, end);
            }
        }
        keyStarts.add(sortedRows.length);
    }

    private void separateKeys(int first, int end) {
        int[] range = Arrays.copyOfRange(sortedRows, first, end);
        IntArrays.mergeSort(range, keys::compareKeys);
        System.arraycopy(range, 0, sortedRows, first, range.length);
        for (int index = first + 1; index < end; index++) {
            if (keys.compareKeys(sortedRows[index - 1], sortedRows[index]) != 0) {
                keyStarts.add(index);
            }
        }
    }

    public int getKeyCount() {
        return keyStarts.size() - 1;
    }

    /** Returns the ascending indexes of the rows that have {@code key}. */
    public int[] listRows(int key) {
        return Arrays.copyOfRange(sortedRows, keyStarts.getInt(key), keyStarts.getInt(key + 1));
    }

    public Batch gatherRows(int key) {
        int[] keyRows = listRows(key);
        return rows.gather(keyRows, keyRows.length);
    }

    /** Returns the earliest time of the rows that have {@code key}, if their times ascend. */
    public long getFirstTime(int key) {
        return rows.times()[getFirstRow(key)];
    }

    /** Returns a hash of {@code key} that is the same in every reader. */
    public long getHash(int key) {
        return keys.hashes[getFirstRow(key)];
    }

    /** Returns bytes that are equal for equal keys in every reader. */
    public byte[] encodeKey(int key) {
        return Arrays.copyOfRange(keys.bytes, keys.offsets[getFirstRow(key)], keys.offsets[getFirstRow(key) + 1]);
    }

    /**
     * Passes the rows to {@code consumer} in groups of whole keys, each in the order of the rows and with the entries that
     * {@code keyReader} has read for its keys. So the memory follows the largest key, and not the number of keys.
     */
    public void forEachGroup(KeyReader keyReader, BiConsumer<Batch, Batch> consumer) {
        IntArrayList groupRows = new IntArrayList();
        for (int key = 0; key < getKeyCount(); key++) {
            if (keyReader.tryReadKey(key)) {
                groupRows.addElements(
                        groupRows.size(),
                        sortedRows,
                        keyStarts.getInt(key),
                        keyStarts.getInt(key + 1) - keyStarts.getInt(key));
            }
            if (!groupRows.isEmpty() && (entryByteCount >= GROUP_BYTES || key == getKeyCount() - 1)) {
                Arrays.sort(groupRows.elements(), 0, groupRows.size());
                consumer.accept(rows.gather(groupRows.elements(), groupRows.size()), takeEntries());
                groupRows.clear();
            }
        }
    }

    /** Like the other overload, with all visible entries of each key. */
    public void forEachGroup(BiConsumer<Batch, Batch> consumer) {
        forEachGroup(
                key -> {
                    readEntries(key, Timestamps.BEGINNING, Timestamps.END, Integer.MAX_VALUE);
                    return true;
                },
                consumer);
    }

    /**
     * Collects the visible entries of {@code key} in {@code [minTime, endTime)} from the last one backwards, and returns their number. It
     * stops after {@code maxCount} entries and all others of the same time. A store of the last entries requires an {@code endTime} of END.
     */
    public int readEntries(int key, long minTime, long endTime, int maxCount) {
        from = Math.max(minTime, minVisibleTime);
        to = endTime;
        softLimit = maxCount;
        previousEntryCount = entryOffsets.size();
        int row = getFirstRow(key);
        long hash = keys.hashes[row];
        for (int index = runs.size() - 1; index >= 0; index--) {
            Run run = runs.get(index);
            if (run.summary.maxTime() < from) {
                break;
            }
            if (run.summary.minTime() < to && run.loadIndex().mayContain(hash)) {
                BlockReader reader = getBlockReader(index);
                if (reader.shouldPrefetch()) {
                    reader.prefetchBlocks(IntStream.range(key, getKeyCount()).mapToLong(this::getHash));
                }
                scanRun(reader, hash, row);
            }
        }
        return entryOffsets.size() - previousEntryCount;
    }

    /** Returns the time of the entry that was collected last, which is the earliest one of its read. */
    public long getLastEntryTime() {
        return entryTimes.getLong(entryTimes.size() - 1);
    }

    /** Returns the encoded size of the collected entries. */
    public int getEntryBytes() {
        return entryByteCount;
    }

    /** Removes what the last call of {@link #readEntries} has collected. */
    public void discardLastRead() {
        if (previousEntryCount < entryOffsets.size()) {
            entryByteCount = entryOffsets.getInt(previousEntryCount);
            entryOffsets.size(previousEntryCount);
            entryTimes.size(previousEntryCount);
        }
    }

    /** Removes the collected entries, and returns them by ascending time. Those of one read with equal times are in the order of their append. */
    public Batch takeEntries() {
        IntArrays.reverse(entryOffsets.elements(), 0, entryOffsets.size());
        LongArrays.reverse(entryTimes.elements(), 0, entryTimes.size());
        int[] order = StableSort.sortIndexes(entryTimes.elements(), entryTimes.size());
        Batch entries =
                order.length == 0 ? Batch.EMPTY : codec.decodeEntries(entryBytes, entryOffsets.elements(), order);
        entryOffsets.clear();
        entryTimes.clear();
        entryByteCount = 0;
        previousEntryCount = 0;
        return entries;
    }

    private int getFirstRow(int key) {
        return sortedRows[keyStarts.getInt(key)];
    }

    private BlockReader getBlockReader(int runIndex) {
        BlockReader reader = blockReaders[runIndex];
        if (reader == null) {
            reader = new BlockReader(runs.get(runIndex), 1);
            blockReaders[runIndex] = reader;
        }
        return reader;
    }

    private void scanRun(BlockReader reader, long hash, int row) {
        int block = reader.findBlock(hash, to);
        do {
            reader.loadBlock(block++);
        } while (scanBlock(reader, hash, keys.offsets[row], keys.offsets[row + 1] - keys.offsets[row])
                && block < reader.run.summary.blockCount()
                && reader.index.getFirstHash(block) == hash
                && reader.index.getFirstTime(block) >= from);
    }

    /** Returns whether the next block can have further entries to collect. */
    private boolean scanBlock(BlockReader reader, long hash, int keyOffset, int keyLength) {
        byte[] bytes = reader.bytes;
        long keyPrefix = EntryCodec.getPrefix(keys.bytes, keyOffset, keyLength);
        boolean hasMatch = false;
        for (int offset = reader.findScanStart(hash);
                reader.hasEntryAt(offset);
                offset = EntryCodec.findEnd(bytes, offset)) {
            int keyStart = EntryCodec.skipLength(bytes, offset);
            // The prefix includes the key's length.
            if (EntryCodec.getPrefix(bytes, keyStart, keyLength) == keyPrefix
                    && (keyLength <= Long.BYTES
                            || Arrays.equals(
                                    bytes,
                                    keyStart,
                                    keyStart + keyLength,
                                    keys.bytes,
                                    keyOffset,
                                    keyOffset + keyLength))) {
                hasMatch = true;
                long time = EntryCodec.getLong(bytes, keyStart + keyLength);
                if (time < from) {
                    return false;
                }
                if (time < to && !collectEntry(bytes, offset, time)) {
                    return false;
                }
            } else if (hasMatch && EntryCodec.hashEntry(bytes, offset) != hash) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the key has further visible entries. A limit raises {@link #from}, which ends the read. */
    private boolean collectEntry(byte[] bytes, int offset, long time) {
        int length = EntryCodec.findEnd(bytes, offset) - offset;
        entryBytes = ByteArrays.grow(entryBytes, Math.addExact(entryByteCount, length + Long.BYTES));
        System.arraycopy(bytes, offset, entryBytes, entryByteCount, length);
        entryOffsets.add(entryByteCount);
        entryTimes.add(time);
        entryByteCount += length;
        int count = entryOffsets.size() - previousEntryCount;
        if (count == maxEntriesPerKey) {
            from = Timestamps.END;
        } else if (count == softLimit) {
            from = time;
        }
        return count < maxEntriesPerKey;
    }
}

package org.australis.engine.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;

/**
 * Assigns dense ids, from 0 in order of first appearance, to the distinct values of some key columns. NULL equals NULL,
 * 0.0 equals -0.0 and NaN equals NaN. With no key columns, every row has id 0.
 *
 * <p>While the key is one INT column of small non-negative values, each value is the index of its own slot. Any other
 * key is hashed.
 */
public final class KeyTable {
    private static final int MIN_CAPACITY = 4;

    private final KeyCodec[] codecs;
    private final KeyWords keys;
    private final HashedKeyIndex hashedIndex;
    private final DirectKeyIndex directIndex;

    /** The least that one unit of capacity takes. The slots of a single INT column depend on its values instead. */
    private final int minBytesPerKey;

    /** One key column. The key of {@code id} has row {@code rows[id]} of {@code values}, or NULL if that index is -1. */
    public record ColumnView(Column values, int[] rows) {}

    public KeyTable(List<PhysicalType> types, int expectedKeyCount) {
        codecs = new KeyCodec[types.size()];
        int capacity = Integer.highestOneBit(Math.max(MIN_CAPACITY, expectedKeyCount) * 2 - 1);
        int wordCount = 0;
        for (int index = 0; index < codecs.length; index++) {
            codecs[index] = new KeyCodec(types.get(index), wordCount, capacity);
            wordCount += codecs[index].getWordCount();
        }
        keys = new KeyWords(wordCount, capacity);
        hashedIndex = new HashedKeyIndex(keys);
        directIndex = new DirectKeyIndex(keys);
        boolean canIndexDirectly = types.size() == 1 && types.getFirst() == PhysicalType.INT;
        minBytesPerKey = Long.BYTES * wordCount + (canIndexDirectly ? 0 : HashedKeyIndex.BYTES_PER_KEY);
    }

    public static List<PhysicalType> listTypes(Schema schema, List<Integer> columns) {
        return columns.stream()
                .map(column -> schema.getType(column).physicalType())
                .toList();
    }

    /** Copies the keys of {@code source}, which has the same types, into this empty table. They keep their ids, and share their text. */
    public void copyFrom(KeyTable source) {
        for (int index = 0; index < codecs.length; index++) {
            codecs[index].copyFrom(source.codecs[index]);
        }
        keys.words = source.keys.words.clone();
        keys.capacity = source.keys.capacity;
        keys.size = source.keys.size;
        hashedIndex.copyFrom(source.hashedIndex);
        directIndex.copyFrom(source.directIndex);
    }

    public int size() {
        return keys.size;
    }

    /** Returns the number of keys that fit before the table grows. Arrays indexed by id can follow it. */
    public int capacity() {
        return keys.capacity;
    }

    /** {@code listener} gets the least number of bytes that a doubling of the capacity is about to add. If it throws, the table is unusable. */
    public void setResizeListener(LongConsumer listener) {
        keys.resizeListener = () -> listener.accept((long) minBytesPerKey * keys.capacity);
    }

    /**
     * Returns about what a doubling of the capacity adds, or 0 if {@code newKeyCount} more keys fit.
     *
     * @param valueBytesPerKey the total element size of the caller's arrays that follow {@link #capacity}
     */
    public long estimateResizeBytes(long newKeyCount, int valueBytesPerKey) {
        if (keys.size + newKeyCount <= keys.capacity) {
            return 0;
        }
        long byteCount =
                ((long) Long.BYTES * keys.width + HashedKeyIndex.BYTES_PER_KEY + valueBytesPerKey) * keys.capacity;
        for (KeyCodec codec : codecs) {
            byteCount += codec.estimateIndexBytes();
        }
        return byteCount;
    }

    /** Returns the id of each row's key, and inserts the keys that are new. */
    public int[] assignIds(Batch batch, List<Integer> keyColumns) {
        return assignIds(selectColumns(batch, keyColumns), batch.rowCount());
    }

    public int[] assignIds(Column[] columns, int rowCount) {
        int[] ids = new int[rowCount];
        RowSelection.forEachBlock(rowCount, selection -> {
            try (ScratchArrays scratch = new ScratchArrays(selection.count(), false)) {
                int[] blockIds = scratch.acquireInts();
                assignSelectedIds(columns, selection, blockIds);
                System.arraycopy(blockIds, 0, ids, selection.rows()[0], selection.count());
            }
        });
        return ids;
    }

    /** Sets {@code ids[i]} to the id of the row {@code selection.rows()[i]}, and inserts the keys that are new. */
    public void assignIds(Batch batch, List<Integer> keyColumns, RowSelection selection, int[] ids) {
        assignSelectedIds(selectColumns(batch, keyColumns), selection, ids);
    }

    /** Returns one key column, indexed by id. Zero is 0.0 and NaN is the canonical NaN. */
    public Column buildColumn(int keyIndex) {
        return codecs[keyIndex].decodeColumn(keys.words, keys.width, keys.size);
    }

    /** Returns all keys, indexed by id, with the time 0. */
    public Batch buildBatch() {
        Column[] columns = new Column[codecs.length];
        Arrays.setAll(columns, this::buildColumn);
        return new Batch(keys.size, new long[keys.size], columns);
    }

    /** As {@link #buildColumn}, but it copies no text. */
    public ColumnView createColumnView(int keyIndex) {
        return codecs[keyIndex].createView(keys.words, keys.width, keys.size);
    }

    public long estimateBytes() {
        long total = (long) Long.BYTES * keys.words.length + hashedIndex.estimateBytes() + directIndex.estimateBytes();
        for (KeyCodec codec : codecs) {
            total += codec.estimateBytes();
        }
        return total;
    }

    private static Column[] selectColumns(Batch batch, List<Integer> keyColumns) {
        Column[] columns = new Column[keyColumns.size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = batch.getColumn(keyColumns.get(index));
        }
        return columns;
    }

    private void assignSelectedIds(Column[] columns, RowSelection selection, int[] ids) {
        if (columns.length == 1
                && columns[0] instanceof Column.Ints ints
                && directIndex.tryAssignIds(ints, selection, ids)) {
            hashedIndex.releaseSlots();
            return;
        }
        int[] runStarts = KeyRuns.findStarts(columns, selection);
        if (runStarts == null) {
            hashedIndex.assignIds(codecs, columns, selection, ids);
            return;
        }
        hashedIndex.assignIds(codecs, columns, new RowSelection(runStarts, runStarts.length), ids);
        int end = selection.count();
        for (int run = runStarts.length - 1; run >= 0; run--) {
            int start = runStarts[run] - runStarts[0];
            Arrays.fill(ids, start, end, ids[run]);
            end = start;
        }
    }
}

package org.australis.engine.state;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;

/**
 * Assigns dense ids, from 0 in order of first appearance, to the distinct values of some key columns. NULL equals NULL,
 * 0.0 equals -0.0 and NaN equals NaN. With no key columns, every row has id 0.
 */
public final class KeyTable {
    static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int MIN_CAPACITY = 4;
    private static final int SLOTS_PER_KEY = 2;

    private final KeyCodec[] codecs;
    private final int width;
    /** The key with id {@code i} is {@code keys[i * width..(i + 1) * width)}. */
    private long[] keys = {};
    /** Linear probing. A slot holds an id plus one, or 0. */
    private int[] slots = {};

    private int capacity;
    private int size;

    public KeyTable(List<PhysicalType> types, int expectedKeyCount) {
        codecs = new KeyCodec[types.size()];
        int wordCount = 0;
        for (int index = 0; index < codecs.length; index++) {
            codecs[index] = new KeyCodec(types.get(index), wordCount);
            wordCount += codecs[index].getWordCount();
        }
        width = wordCount;
        resizeTable(Integer.highestOneBit(Math.max(MIN_CAPACITY, expectedKeyCount) * 2 - 1));
    }

    public static List<PhysicalType> listTypes(Schema schema, List<Integer> columns) {
        return columns.stream()
                .map(column -> schema.getType(column).physicalType())
                .toList();
    }

    public int size() {
        return size;
    }

    /** Returns the number of keys that fit before the table grows. Arrays indexed by id can follow it. */
    public int capacity() {
        return capacity;
    }

    /** Returns the id of each row's key, and inserts the keys that are new. */
    public int[] assignIds(Batch batch, List<Integer> keyColumns) {
        Column[] columns = new Column[codecs.length];
        for (int index = 0; index < columns.length; index++) {
            columns[index] = batch.getColumn(keyColumns.get(index));
        }
        return assignIds(columns, batch.rowCount());
    }

    public int[] assignIds(Column[] columns, int rowCount) {
        int[] ids = new int[rowCount];
        if (rowCount == 0) {
            return ids;
        }
        if (areConstant(columns, rowCount)) {
            Arrays.fill(ids, findOrInsert(encodeKeys(columns, 1), 0));
            return ids;
        }
        long[] words = encodeKeys(columns, rowCount);
        if (width == 1) {
            for (int row = 0; row < rowCount; row++) {
                ids[row] = findOrInsertWord(words, row);
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                ids[row] = findOrInsert(words, row * width);
            }
        }
        return ids;
    }

    /** Returns one key column, indexed by id. Zero is 0.0 and NaN is the canonical NaN. */
    public Column buildColumn(int keyIndex) {
        return codecs[keyIndex].decodeColumn(keys, width, size);
    }

    public long estimateBytes() {
        long total = (long) Long.BYTES * keys.length + (long) Integer.BYTES * slots.length;
        for (KeyCodec codec : codecs) {
            total += codec.estimateBytes();
        }
        return total;
    }

    /** Tests whether all rows have one integer key, as with window bounds or the site of one source's batch. */
    private static boolean areConstant(Column[] columns, int rowCount) {
        for (Column column : columns) {
            boolean isConstant = switch (column) {
                case Column.Ints(int[] values, boolean[] nulls) ->
                    nulls == null && Arrays.equals(values, 0, rowCount - 1, values, 1, rowCount);
                case Column.Longs(long[] values, boolean[] nulls) ->
                    nulls == null && Arrays.equals(values, 0, rowCount - 1, values, 1, rowCount);
                default -> false;
            };
            if (!isConstant) {
                return false;
            }
        }
        return true;
    }

    private long[] encodeKeys(Column[] columns, int rowCount) {
        long[] words = new long[Math.multiplyExact(rowCount, width)];
        for (int index = 0; index < codecs.length; index++) {
            codecs[index].encodeColumn(columns[index], rowCount, words, width);
        }
        return words;
    }

    /** {@link #findOrInsert} without its inner loops, for keys of one word. */
    private int findOrInsertWord(long[] words, int start) {
        long word = words[start];
        int mask = slots.length - 1;
        for (int slot = selectSlot(mixWord(0, word)); ; slot = (slot + 1) & mask) {
            int id = slots[slot] - 1;
            if (id < 0) {
                return insertKey(words, start, slot);
            }
            if (keys[id] == word) {
                return id;
            }
        }
    }

    private int findOrInsert(long[] words, int start) {
        int mask = slots.length - 1;
        for (int slot = selectSlot(hashKey(words, start)); ; slot = (slot + 1) & mask) {
            int id = slots[slot] - 1;
            if (id < 0) {
                return insertKey(words, start, slot);
            }
            long difference = 0;
            for (int index = 0; index < width; index++) {
                difference |= keys[id * width + index] ^ words[start + index];
            }
            if (difference == 0) {
                return id;
            }
        }
    }

    private int insertKey(long[] words, int start, int slot) {
        if (size == capacity) {
            resizeTable(Math.multiplyExact(capacity, 2));
            return findOrInsert(words, start);
        }
        for (int index = 0; index < width; index++) {
            keys[size * width + index] = words[start + index];
        }
        slots[slot] = size + 1;
        return size++;
    }

    private void resizeTable(int newCapacity) {
        capacity = newCapacity;
        keys = Arrays.copyOf(keys, Math.multiplyExact(capacity, width));
        slots = new int[Math.multiplyExact(capacity, SLOTS_PER_KEY)];
        for (int id = 0; id < size; id++) {
            int slot = selectSlot(hashKey(keys, id * width));
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            slots[slot] = id + 1;
        }
    }

    private long hashKey(long[] words, int start) {
        long hash = 0;
        for (int index = 0; index < width; index++) {
            hash = mixWord(hash, words[start + index]);
        }
        return hash;
    }

    /** Fibonacci hashing. The fold lets the high bits, in which whole-numbered doubles differ, reach the slot. */
    private static long mixWord(long hash, long word) {
        return (Long.rotateLeft(hash, 26) ^ word ^ (word >>> 32)) * HASH_MULTIPLIER;
    }

    private int selectSlot(long hash) {
        return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(slots.length)));
    }
}

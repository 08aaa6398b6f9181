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
 *
 * <p>While the key is one INT column of small non-negative values, each value is the index of its own slot. Any other
 * key is hashed.
 */
public final class KeyTable {
    static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int MIN_CAPACITY = 4;
    private static final int SLOTS_PER_KEY = 2;
    private static final int MAX_DIRECT_SLOTS_PER_KEY = 16;

    private final KeyCodec[] codecs;
    private final int width;
    /** The key with id {@code i} is {@code keys[i * width..(i + 1) * width)}. */
    private long[] keys = {};
    /** A slot holds an id plus one, or 0. Hashed keys use linear probing. */
    private int[] slots = {};
    /** Whether {@link #slots} is indexed by the key instead of its hash. */
    private boolean isDirect = true;
    /** The bitwise OR of all keys, which bounds them. It is negative if any key cannot index a slot. */
    private int keyBits;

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
        resizeKeys(Integer.highestOneBit(Math.max(MIN_CAPACITY, expectedKeyCount) * 2 - 1));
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
        int[] runStarts = KeyRuns.findStarts(columns, rowCount);
        if (runStarts == null) {
            assignRowIds(columns, ids);
            return ids;
        }
        Column[] runKeys = new Column[columns.length];
        for (int index = 0; index < columns.length; index++) {
            runKeys[index] = columns[index].gather(runStarts, runStarts.length);
        }
        int[] runIds = new int[runStarts.length];
        assignRowIds(runKeys, runIds);
        for (int run = 0; run < runIds.length; run++) {
            Arrays.fill(ids, runStarts[run], run + 1 < runIds.length ? runStarts[run + 1] : rowCount, runIds[run]);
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

    private void assignRowIds(Column[] columns, int[] ids) {
        if (keyBits >= 0 && columns.length == 1 && columns[0] instanceof Column.Ints ints && ints.nulls() == null) {
            keyBits |= combineBits(ints.values(), ids.length);
            if (keyBits >= 0 && keyBits / MAX_DIRECT_SLOTS_PER_KEY < capacity) {
                assignDirectIds(ints.values(), ids);
                return;
            }
        } else {
            keyBits = -1;
        }
        if (isDirect) {
            buildHashedSlots();
        }
        long[] words = encodeKeys(columns, ids.length);
        if (width == 1) {
            for (int row = 0; row < ids.length; row++) {
                ids[row] = findOrInsertWord(words, row);
            }
        } else {
            for (int row = 0; row < ids.length; row++) {
                ids[row] = findOrInsert(words, row * width);
            }
        }
    }

    private static int combineBits(int[] values, int count) {
        int bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= values[index];
        }
        return bits;
    }

    private void assignDirectIds(int[] values, int[] ids) {
        if (!isDirect || keyBits >= slots.length) {
            buildDirectSlots();
        }
        int row = 0;
        while (row < ids.length) {
            if (size == capacity && slots[values[row]] == 0) {
                resizeKeys(Math.multiplyExact(capacity, 2));
            }
            row = size == capacity ? findDirectIds(values, row, ids) : insertDirectKeys(values, row, ids);
        }
    }

    /** Assigns ids from {@code firstRow} up to the first row whose key is new, and returns that row. */
    private int findDirectIds(int[] values, int firstRow, int[] ids) {
        int row = firstRow;
        for (; row < ids.length && slots[values[row]] != 0; row++) {
            ids[row] = slots[values[row]] - 1;
        }
        return row;
    }

    /**
     * Assigns ids from {@code firstRow} until the table is full, and returns the next row. Whether a key is new is
     * unpredictable, so the loop does not branch on it: it writes every key to the first unused element of {@link #keys}.
     */
    private int insertDirectKeys(int[] values, int firstRow, int[] ids) {
        int keyCount = size;
        int row = firstRow;
        for (; row < ids.length && keyCount < keys.length; row++) {
            int value = values[row];
            int previousId = slots[value] - 1;
            int newKeyMask = previousId >> 31;
            int id = previousId + ((keyCount + 1) & newKeyMask);
            keys[keyCount] = value;
            keyCount -= newKeyMask;
            slots[value] = id + 1;
            ids[row] = id;
        }
        size = keyCount;
        return row;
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
            resizeKeys(Math.multiplyExact(capacity, 2));
            buildHashedSlots();
            return findOrInsert(words, start);
        }
        for (int index = 0; index < width; index++) {
            keys[size * width + index] = words[start + index];
        }
        slots[slot] = size + 1;
        return size++;
    }

    private void resizeKeys(int newCapacity) {
        capacity = newCapacity;
        keys = Arrays.copyOf(keys, Math.multiplyExact(capacity, width));
    }

    private void buildDirectSlots() {
        isDirect = true;
        slots = new int[Math.multiplyExact(Integer.highestOneBit(keyBits | 1), 2)];
        for (int id = 0; id < size; id++) {
            slots[(int) keys[id]] = id + 1;
        }
    }

    private void buildHashedSlots() {
        isDirect = false;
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

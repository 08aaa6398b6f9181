package org.australis.engine.state;

import org.australis.core.batch.Column;

/** Finds the ids of small non-negative INT keys in an array that the key indexes. */
final class DirectKeyIndex {
    private static final int MAX_SLOTS_PER_KEY = 16;
    private static final int[] NO_SLOTS = {};

    private final KeyWords keys;

    /** A slot holds an id plus one, or 0. The length is a power of two, or 0 while the keys are hashed. */
    private int[] slots = NO_SLOTS;

    /** The bitwise OR of all keys, which bounds them. It is negative if any key cannot index a slot. */
    private int keyBits;

    DirectKeyIndex(KeyWords keys) {
        this.keys = keys;
    }

    void copyFrom(DirectKeyIndex source) {
        slots = source.slots.clone();
        keyBits = source.keyBits;
    }

    /** Assigns the ids, or frees the slots and returns false if the keys so far are too sparse for them. */
    boolean tryAssignIds(Column.Ints column, RowSelection selection, int[] ids) {
        keyBits |= column.nulls() == null ? 0 : -1;
        try (ScratchArrays scratch = new ScratchArrays(selection.count(), false)) {
            int[] absentIndexes = scratch.acquireInts();
            int absentCount = 0;
            if (slots.length > 0) {
                absentCount = findIds(column.values(), selection, ids, absentIndexes);
            } else if (keyBits >= 0) {
                keyBits |= combineBits(column.values(), selection.rows(), selection.count());
            }
            if (keyBits < 0 || keyBits / MAX_SLOTS_PER_KEY >= keys.capacity) {
                slots = NO_SLOTS;
                return false;
            }
            if (keyBits >= slots.length) {
                buildSlots();
                absentCount = findIds(column.values(), selection, ids, absentIndexes);
            }
            for (int next = 0; next < absentCount; ) {
                next = insertKeys(column.values(), selection.rows(), ids, absentIndexes, next, absentCount);
            }
            return true;
        }
    }

    long estimateBytes() {
        return (long) Integer.BYTES * slots.length;
    }

    /**
     * Looks the keys up, lists the indexes of those that are absent, and returns their count. No iteration waits for a
     * store of another, so the cache misses overlap. The result is void if {@link #keyBits} has outgrown the slots.
     */
    private int findIds(int[] values, RowSelection selection, int[] ids, int[] absentIndexes) {
        int[] rows = selection.rows();
        int count = selection.count();
        int[] table = slots;
        int mask = table.length - 1;
        int valueBits = 0;
        int idBits = 0;
        for (int index = 0; index < count; index++) {
            int value = values[rows[index]];
            int id = table[value & mask] - 1;
            valueBits |= value;
            idBits |= id;
            ids[index] = id;
        }
        keyBits |= valueBits;
        return idBits < 0 ? listAbsentIndexes(ids, count, absentIndexes) : 0;
    }

    private static int listAbsentIndexes(int[] ids, int count, int[] absentIndexes) {
        int absentCount = 0;
        for (int index = 0; index < count; index++) {
            absentIndexes[absentCount] = index;
            absentCount += ids[index] >>> 31;
        }
        return absentCount;
    }

    /**
     * Assigns ids from {@code absentIndexes[first]} until the table is full, and returns where to continue. A key may be
     * listed twice, so the loop writes every key to the first unused word instead of branching on whether it is new.
     */
    private int insertKeys(int[] values, int[] rows, int[] ids, int[] absentIndexes, int first, int absentCount) {
        int[] table = slots;
        if (keys.size == keys.capacity) {
            int index = absentIndexes[first];
            ids[index] = table[values[rows[index]]] - 1;
            if (ids[index] >= 0) {
                return first + 1;
            }
            keys.doubleCapacity();
        }
        long[] words = keys.words;
        int keyCount = keys.size;
        int end = Math.min(absentCount, first + keys.capacity - keyCount);
        for (int next = first; next < end; next++) {
            int index = absentIndexes[next];
            int value = values[rows[index]];
            int previousId = table[value] - 1;
            int newKeyMask = previousId >> 31;
            int id = previousId + ((keyCount + 1) & newKeyMask);
            words[keyCount] = value;
            keyCount -= newKeyMask;
            table[value] = id + 1;
            ids[index] = id;
        }
        keys.size = keyCount;
        return end;
    }

    private static int combineBits(int[] values, int[] rows, int count) {
        int bits = 0;
        for (int index = 0; index < count; index++) {
            bits |= values[rows[index]];
        }
        return bits;
    }

    private void buildSlots() {
        slots = new int[Math.multiplyExact(Integer.highestOneBit(keyBits | 1), 2)];
        for (int id = 0; id < keys.size; id++) {
            slots[(int) keys.words[id]] = id + 1;
        }
    }
}

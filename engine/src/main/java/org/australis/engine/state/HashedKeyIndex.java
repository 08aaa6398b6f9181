package org.australis.engine.state;

import org.australis.core.batch.Column;

/** Finds the ids of keys of any type, with linear probing. */
final class HashedKeyIndex {
    static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int SLOTS_PER_KEY = 2;
    private static final int[] NO_SLOTS = {};

    private final KeyWords keys;

    /** A slot holds an id plus one, or 0. */
    private int[] slots = NO_SLOTS;

    HashedKeyIndex(KeyWords keys) {
        this.keys = keys;
    }

    void assignIds(KeyCodec[] codecs, Column[] columns, RowSelection selection, int[] ids) {
        if (slots.length == 0) {
            buildSlots();
        }
        int blockLength = Math.max(1, ScratchArrays.MAX_ROW_COUNT / Math.max(1, keys.width));
        try (ScratchArrays scratch = new ScratchArrays(blockLength * keys.width, false)) {
            long[] words = scratch.acquireLongs();
            int first = 0;
            while (first < selection.count()) {
                int end = Math.min(selection.count(), first + blockLength);
                for (int index = 0; index < codecs.length; index++) {
                    codecs[index].encodeColumn(columns[index], selection.rows(), first, end, words, keys.width);
                }
                for (int next = first; (next = findOrInsert(words, first, next, end, ids)) < end; ) {
                    keys.doubleCapacity();
                    buildSlots();
                }
                first = end;
            }
        }
    }

    /** Frees the slots, because another index has inserted keys. */
    void releaseSlots() {
        slots = NO_SLOTS;
    }

    long estimateBytes() {
        return (long) Integer.BYTES * slots.length;
    }

    /**
     * Sets {@code ids[from..end)}, where {@code words} starts with the key of {@code ids[first]}. Returns {@code end}, or
     * the index of a new key for which the table has no room.
     */
    private int findOrInsert(long[] words, int first, int from, int end, int[] ids) {
        int width = keys.width;
        if (width == 1) {
            return findOrInsertWords(words, first, from, end, ids);
        }
        long[] stored = keys.words;
        int[] table = slots;
        int mask = table.length - 1;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int index = from; index < end; index++) {
            int start = (index - first) * width;
            long hash = 0;
            for (int word = 0; word < width; word++) {
                hash = mixWord(hash, words[start + word]);
            }
            int slot = (int) (hash >>> shift);
            int id;
            for (; (id = table[slot] - 1) >= 0; slot = (slot + 1) & mask) {
                long difference = 0;
                for (int word = 0; word < width; word++) {
                    difference |= stored[id * width + word] ^ words[start + word];
                }
                if (difference == 0) {
                    break;
                }
            }
            if (id < 0) {
                if (keys.size == keys.capacity) {
                    return index;
                }
                id = keys.size++;
                table[slot] = id + 1;
                for (int word = 0; word < width; word++) {
                    stored[id * width + word] = words[start + word];
                }
            }
            ids[index] = id;
        }
        return end;
    }

    /** {@link #findOrInsert} without its inner loops, for keys of one word. */
    private int findOrInsertWords(long[] words, int first, int from, int end, int[] ids) {
        long[] stored = keys.words;
        int[] table = slots;
        int shift = Long.numberOfLeadingZeros(table.length - 1L);
        for (int index = from; index < end; index++) {
            long word = words[index - first];
            int slot = (int) (mixWord(0, word) >>> shift);
            while (table[slot] != 0 && stored[table[slot] - 1] != word) {
                slot = (slot + 1) & (table.length - 1);
            }
            if (table[slot] == 0) {
                if (keys.size == keys.capacity) {
                    return index;
                }
                stored[keys.size++] = word;
                table[slot] = keys.size;
            }
            ids[index] = table[slot] - 1;
        }
        return end;
    }

    private void buildSlots() {
        slots = new int[Math.multiplyExact(keys.capacity, SLOTS_PER_KEY)];
        int mask = slots.length - 1;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int id = 0; id < keys.size; id++) {
            long hash = 0;
            for (int word = 0; word < keys.width; word++) {
                hash = mixWord(hash, keys.words[id * keys.width + word]);
            }
            int slot = (int) (hash >>> shift);
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = id + 1;
        }
    }

    /** Fibonacci hashing. The fold lets the high bits, in which whole-numbered doubles differ, reach the slot. */
    private static long mixWord(long hash, long word) {
        return (Long.rotateLeft(hash, 26) ^ word ^ (word >>> 32)) * HASH_MULTIPLIER;
    }
}

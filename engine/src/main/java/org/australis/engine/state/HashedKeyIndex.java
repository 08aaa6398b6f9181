package org.australis.engine.state;

import java.util.Arrays;
import org.australis.core.batch.Column;

/** Finds the ids of keys of any type, with linear probing. */
final class HashedKeyIndex {
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final int SLOTS_PER_KEY = 2;
    static final int BYTES_PER_KEY = SLOTS_PER_KEY * Integer.BYTES;
    private static final int[] NO_SLOTS = {};

    private final KeyWords keys;

    /**
     * A slot is 0, or holds an id plus one in the bits that can index the slots. Its other bits are a tag from the hash,
     * which spares most collisions the comparison of keys.
     */
    private int[] slots = NO_SLOTS;

    HashedKeyIndex(KeyWords keys) {
        this.keys = keys;
    }

    void copyFrom(HashedKeyIndex source) {
        slots = source.slots.clone();
    }

    void assignIds(KeyCodec[] codecs, Column[] columns, RowSelection selection, int[] ids) {
        if (slots.length == 0) {
            buildSlots();
        }
        int blockLength = Math.max(1, ScratchArrays.MAX_ROW_COUNT / Math.max(1, keys.width));
        try (ScratchArrays scratch = new ScratchArrays(blockLength * keys.width, false)) {
            long[] words = scratch.acquireLongs();
            boolean isSingleWord =
                    codecs.length == 1 && (keys.width == 1 || (columns[0].nulls() == null && !codecs[0].hasNulls()));
            int first = 0;
            while (first < selection.count()) {
                int end = Math.min(selection.count(), first + blockLength);
                for (int index = 0; index < codecs.length; index++) {
                    codecs[index].encodeColumn(columns[index], selection.rows(), first, end, words, keys.width);
                }
                int next = first;
                while ((next = isSingleWord
                                ? findOrInsertWords(words, first, next, end, ids)
                                : findOrInsert(words, first, next, end, ids))
                        < end) {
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

        long[] stored = keys.words;
        int[] table = slots;
        int mask = table.length - 1;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int index = from; index < end; index++) {
            int start = (index - first) * width;
            long hash = hashKey(words, start, width);
            int slot = (int) (hash >>> shift);
            int tag = computeTag(hash, mask);
            int id;
            while ((id = (table[slot] & mask) - 1) >= 0
                    && ((table[slot] & ~mask) != tag
                            || !Arrays.equals(stored, id * width, (id + 1) * width, words, start, start + width))) {
                slot = (slot + 1) & mask;
            }
            if (id < 0) {
                if (keys.size == keys.capacity) {
                    return index;
                }
                id = keys.size++;
                table[slot] = tag | (id + 1);
                System.arraycopy(words, start, stored, id * width, width);
            }
            ids[index] = id;
        }
        return end;
    }

    /** {@link #findOrInsert} without its inner loops, for keys in which only the first word is not 0. */
    private int findOrInsertWords(long[] words, int first, int from, int end, int[] ids) {
        int width = keys.width;
        long[] stored = keys.words;
        int[] table = slots;
        int mask = table.length - 1;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int index = from; index < end; index++) {
            long word = words[(index - first) * width];
            long hash = mixWord(0, word);
            int slot = (int) (hash >>> shift);
            int id;
            while ((id = (table[slot] & mask) - 1) >= 0 && stored[id * width] != word) {
                slot = (slot + 1) & mask;
            }
            if (id < 0) {
                if (keys.size == keys.capacity) {
                    return index;
                }
                id = keys.size++;
                stored[id * width] = word;
                table[slot] = computeTag(hash, mask) | (id + 1);
            }
            ids[index] = id;
        }
        return end;
    }

    private void buildSlots() {
        slots = new int[Math.multiplyExact(keys.capacity, SLOTS_PER_KEY)];
        int mask = slots.length - 1;
        int shift = Long.numberOfLeadingZeros(mask);
        for (int id = 0; id < keys.size; id++) {
            long hash = hashKey(keys.words, id * keys.width, keys.width);
            int slot = (int) (hash >>> shift);
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = computeTag(hash, mask) | (id + 1);
        }
    }

    /** Hashes from the last word to the first, so that trailing zeros have no effect. */
    private static long hashKey(long[] words, int start, int width) {
        long hash = 0;
        for (int word = width - 1; word >= 0; word--) {
            hash = mixWord(hash, words[start + word]);
        }
        return hash;
    }

    private static int computeTag(long hash, int mask) {
        return (int) (hash >>> Byte.SIZE) & ~mask;
    }

    /** Fibonacci hashing. The fold lets the high bits, in which whole-numbered doubles differ, reach the slot. */
    private static long mixWord(long hash, long word) {
        return (Long.rotateLeft(hash, 26) ^ word ^ (word >>> 32)) * HASH_MULTIPLIER;
    }
}

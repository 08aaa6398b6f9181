package org.australis.engine.state;

import java.util.Arrays;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowHash;

/** Assigns dense ids, from 0, to byte strings. The strings are stored in one array. */
final class BytesDictionary {
    private static final int MAX_DOUBLED_BYTES = 1 << 20;

    private byte[] data = new byte[32];
    private int[] offsets;
    private int[] hashes;
    /** Linear probing at a load factor of at most 0.5. A slot holds an id plus one, or 0. */
    private int[] slots;

    private int size;
    /** Whether {@link #data} belongs to the dictionary from which this one was forked. Only that one may append to it. */
    private boolean isDataShared;

    /** Creates a dictionary with room for {@code capacity} strings, a power of two. */
    BytesDictionary(int capacity) {
        offsets = new int[capacity + 1];
        hashes = new int[capacity];
        slots = new int[2 * capacity];
    }

    /** Returns an independent dictionary that copies the strings only when it inserts one. */
    BytesDictionary createFork() {
        BytesDictionary fork = new BytesDictionary(0);
        fork.data = data;
        fork.isDataShared = true;
        fork.offsets = offsets.clone();
        fork.hashes = hashes.clone();
        fork.slots = slots.clone();
        fork.size = size;
        return fork;
    }

    /**
     * Writes the ids of {@code rows[from..to)} to every {@code width}th word from {@code offset} on. All hashes are computed
     * first, so that the cache misses of the lookups overlap.
     */
    void assignIds(Column.Bytes column, int[] rows, int from, int to, long[] words, int offset, int width) {
        for (int index = from, position = offset; index < to; index++, position += width) {
            words[position] =
                    hashBytes(column.data(), column.offsets()[rows[index]], column.offsets()[rows[index] + 1]);
        }
        for (int index = from, position = offset; index < to; index++, position += width) {
            words[position] = findOrInsert(column, rows[index], (int) words[position]);
        }
    }

    private int findOrInsert(Column.Bytes column, int row, int hash) {
        if (size * 2 == slots.length) {
            growTable();
        }
        int from = column.offsets()[row];
        int length = column.getLength(row);

        int slot = findSlot(hash, column.data(), from, from + length);
        if (slots[slot] == 0) {
            int end = Math.addExact(offsets[size], length);
            if (end > data.length || isDataShared) {
                data = Arrays.copyOf(data, computeDataCapacity(end));
                isDataShared = false;
            }
            System.arraycopy(column.data(), from, data, offsets[size], length);
            hashes[size] = hash;
            offsets[++size] = end;
            slots[slot] = size;
        }
        return slots[slot] - 1;
    }

    /**
     * The capacity is independent of the insertion order, so a fork or a restored checkpoint has the size of its original. A large
     * array grows by an eighth, since it is allocated before the memory quota is checked.
     */
    private int computeDataCapacity(int requiredBytes) {
        int capacity = data.length;
        while (capacity < requiredBytes) {
            capacity = Math.addExact(capacity, capacity < MAX_DOUBLED_BYTES ? capacity : capacity / 8);
        }
        return capacity;
    }

    /** Returns the strings, indexed by id, without copying them. */
    Column.Bytes getValues() {
        return new Column.Bytes(offsets, data, null);
    }

    int getDataBytes() {
        return offsets[size];
    }

    void appendValue(int id, ColumnBuilder target) {
        target.appendBytes(data, offsets[id], offsets[id + 1] - offsets[id]);
    }

    long estimateBytes() {
        return data.length + estimateIndexBytes();
    }

    long estimateIndexBytes() {
        return (long) Integer.BYTES * (offsets.length + hashes.length + slots.length);
    }

    /** Returns the slot of {@code bytes[from..to)}, or the empty slot where it belongs. */
    private int findSlot(int hash, byte[] bytes, int from, int to) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
            int id = slots[slot] - 1;
            if (id < 0 || (hashes[id] == hash && Arrays.equals(data, offsets[id], offsets[id + 1], bytes, from, to))) {
                return slot;
            }
        }
    }

    /** Mixes once per eight bytes. */
    private static int hashBytes(byte[] bytes, int from, int to) {
        long hash = (long) to - from;
        long word = 0;
        for (int index = from; index < to; index++) {
            word = word << Byte.SIZE | (bytes[index] & 0xFF);
            if ((index - from) % Long.BYTES == Long.BYTES - 1) {
                hash = RowHash.mix(hash + word);
            }
        }
        return (int) RowHash.mix(hash + word);
    }

    private void growTable() {
        offsets = Arrays.copyOf(offsets, slots.length + 1);
        hashes = Arrays.copyOf(hashes, slots.length);
        slots = new int[slots.length * 2];
        for (int id = 0; id < size; id++) {
            slots[findSlot(hashes[id], data, offsets[id], offsets[id + 1])] = id + 1;
        }
    }
}

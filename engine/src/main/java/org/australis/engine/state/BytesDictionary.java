package org.australis.engine.state;

import java.util.Arrays;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowHash;

/** Assigns dense ids, from 0, to byte strings. The strings are stored in one array. */
final class BytesDictionary {
    private byte[] data = new byte[32];
    private int[] offsets = new int[5];
    /** Linear probing at a load factor of at most 0.5. A slot holds an id plus one, or 0. */
    private int[] slots = new int[8];

    private int size;

    int findOrInsert(Column.Bytes column, int row) {
        if (size * 2 == slots.length) {
            growTable();
        }
        int from = column.offsets()[row];
        int length = column.getLength(row);
        int slot = findSlot(column.data(), from, from + length);
        if (slots[slot] == 0) {
            int end = Math.addExact(offsets[size], length);
            if (end > data.length) {
                data = Arrays.copyOf(data, Math.max(end, data.length * 2));
            }
            System.arraycopy(column.data(), from, data, offsets[size], length);
            offsets[++size] = end;
            slots[slot] = size;
        }
        return slots[slot] - 1;
    }

    void appendValue(int id, ColumnBuilder target) {
        target.appendBytes(data, offsets[id], offsets[id + 1] - offsets[id]);
    }

    long estimateBytes() {
        return data.length + (long) Integer.BYTES * (offsets.length + slots.length);
    }

    /** Returns the slot of {@code bytes[from..to)}, or the empty slot where it belongs. */
    private int findSlot(byte[] bytes, int from, int to) {
        long hash = (long) to - from;
        for (int index = from; index < to; index++) {
            hash = (Long.rotateLeft(hash, 5) ^ bytes[index]) * HashedKeyIndex.HASH_MULTIPLIER;
        }
        int mask = slots.length - 1;
        int slot = (int) RowHash.mix(hash) & mask;
        while (slots[slot] != 0
                && !Arrays.equals(data, offsets[slots[slot] - 1], offsets[slots[slot]], bytes, from, to)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void growTable() {
        offsets = Arrays.copyOf(offsets, slots.length + 1);
        slots = new int[slots.length * 2];
        for (int id = 0; id < size; id++) {
            slots[findSlot(data, offsets[id], offsets[id + 1])] = id + 1;
        }
    }
}

package org.australis.engine.aggregate;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.engine.state.RowSelection;

/**
 * A superset of some keys, by their 16-bit hashes. It selects all rows of a key or none, so a key that passes by a collision costs
 * time and changes no result.
 */
final class KeyFilter {
    static final int HASH_COUNT = 1 << Character.SIZE;

    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final byte[] counts;
    private final byte minCount;
    private boolean isEmpty;

    /** A key passes once it has been {@linkplain #addKey added}, or {@linkplain #countKeys counted} {@code minCount} times. */
    KeyFilter(long slotCount, long minCount) {
        counts = new byte[Integer.highestOneBit(Math.clamp(2 * slotCount, 1, HASH_COUNT))];
        this.minCount = (byte) Math.min(minCount, Byte.MAX_VALUE);
        isEmpty = minCount > 0;
    }

    /**
     * Keys that SQL groups together have equal hashes, and NULL has that of zero. The values are not stored, but a {@link PaneSealer}
     * sends them, so they are part of the wire format.
     */
    static char[] hashKeys(Batch batch, List<Integer> keys) {
        char[] hashes = new char[batch.rowCount()];
        for (int index = 0; index < keys.size() && hashes.length > 0; index++) {
            switch (batch.getColumn(keys.get(index))) {
                case Column.Ints column -> mixInts(column.values(), hashes);
                case Column.Longs column -> mixLongs(column.values(), hashes);
                case Column.Doubles column -> mixDoubles(column.values(), hashes);
                case Column.Bytes _ -> mixLongs(RowHash.hashKeys(batch, List.of(keys.get(index))), hashes);
            }
        }
        return hashes;
    }

    private static void mixInts(int[] values, char[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = mixBits(hashes[row], values[row]);
        }
    }

    private static void mixLongs(long[] values, char[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            long bits = values[row];
            hashes[row] = mixBits(hashes[row], bits ^ (bits >>> Integer.SIZE));
        }
    }

    private static void mixDoubles(double[] values, char[] hashes) {
        for (int row = 0; row < hashes.length; row++) {
            long bits = Double.doubleToLongBits(values[row] + 0.0);
            hashes[row] = mixBits(hashes[row], bits ^ (bits >>> Integer.SIZE));
        }
    }

    private static char mixBits(long hash, long bits) {
        return (char) (((bits + (hash << Integer.SIZE)) * MULTIPLIER) >>> (Long.SIZE - Character.SIZE));
    }

    /** Returns true only if no key passes. */
    boolean isEmpty() {
        return isEmpty;
    }

    void addKey(char hash) {
        isEmpty = false;
        counts[hash & (counts.length - 1)] = minCount;
    }

    /** Returns whether each of {@code hashes[0..count)} passes. */
    boolean containsAll(char[] hashes, int count) {
        for (int index = 0; index < count; index++) {
            if (counts[hashes[index] & (counts.length - 1)] < minCount) {
                return false;
            }
        }
        return true;
    }

    /** Returns how many slots were counted for the first time. */
    int countKeys(char[] hashes) {
        byte[] table = counts;
        int mask = table.length - 1;
        int limit = minCount;
        int newSlotCount = 0;
        isEmpty = false;
        for (char hash : hashes) {
            int count = table[hash & mask];
            newSlotCount += (count - 1) >>> 31;
            table[hash & mask] = (byte) (count + ((count - limit) >>> 31));
        }
        return newSlotCount;
    }

    /** Writes the rows in {@code [from, to)} whose keys pass to {@code rows}, and returns their count. */
    int selectRows(char[] hashes, int from, int to, int[] rows) {
        byte[] table = counts;
        int mask = table.length - 1;
        int maxRejectedCount = minCount - 1;
        int count = 0;
        for (int first = from; first < to; first += Long.SIZE) {
            long bits = 0;
            for (int row = Math.min(to, first + Long.SIZE) - 1; row >= first; row--) {
                bits = bits + bits + ((maxRejectedCount - table[hashes[row] & mask]) >>> 31);
            }
            count = RowSelection.appendRows(bits, first, rows, count);
        }
        return count;
    }
}

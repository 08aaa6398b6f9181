package org.australis.engine.aggregate;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.engine.state.RowSelection;

/**
 * A superset of some keys, by their 16-bit hashes. It selects all rows of a key or none, so a key that passes by a collision costs
 * time and changes no result.
 */
final class KeyFilter {
    static final int HASH_COUNT = 1 << Character.SIZE;

    private final byte[] counts;
    private final byte minCount;
    private boolean isEmpty;

    /** A key passes once it has been {@linkplain #addKey added}, or {@linkplain #countKeys counted} {@code minCount} times. */
    KeyFilter(long slotCount, long minCount) {
        counts = new byte[Integer.highestOneBit(Math.clamp(2 * slotCount, 1, HASH_COUNT))];
        this.minCount = (byte) Math.min(minCount, Byte.MAX_VALUE);
        isEmpty = minCount > 0;
    }

    static char[] hashKeys(Batch batch, List<Integer> keys) {
        long[] fullHashes = RowHash.hashKeys(batch, keys);
        char[] hashes = new char[fullHashes.length];
        for (int row = 0; row < hashes.length; row++) {
            // The exchange partitions rows by the low bits of the same hash.
            hashes[row] = (char) (fullHashes[row] >>> Integer.SIZE);
        }
        return hashes;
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

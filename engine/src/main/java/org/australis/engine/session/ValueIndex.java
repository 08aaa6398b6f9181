package org.australis.engine.session;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map from value codes to rows, in blocks of primitive arrays. A small map is one block, so it costs a few cache
 * misses where a {@code TreeMap} costs two for each level.
 */
final class ValueIndex {
    private static final int MAX_BLOCK_ENTRY_COUNT = 64;

    /** Each block is its entry count, then pairs of a code and a row. A block is empty only if it is the only one. */
    private final List<long[]> blocks = new ArrayList<>(List.of(new long[5]));

    record Entry(long code, int row) {}

    /** Returns the entry with the largest code up to {@code code}, or below it unless {@code isInclusive}. */
    @Nullable
    Entry findBelow(long code, boolean isInclusive) {
        long[] block = blocks.get(findBlock(code, isInclusive));
        int count = countBelow(block, code, isInclusive);
        return count == 0 ? null : getEntry(block, count - 1);
    }

    /** Returns the entry with the smallest code above {@code code}. */
    @Nullable
    Entry findAbove(long code) {
        int blockIndex = findBlock(code, true);
        long[] block = blocks.get(blockIndex);
        int count = countBelow(block, code, true);
        if (count < block[0]) {
            return getEntry(block, count);
        }
        return blockIndex + 1 < blocks.size() ? getEntry(blocks.get(blockIndex + 1), 0) : null;
    }

    /** Sets the row of a code, and returns whether the code is new. */
    boolean putRow(long code, int row) {
        int blockIndex = findBlock(code, true);
        long[] block = blocks.get(blockIndex);
        int offset = 1 + 2 * countBelow(block, code, false);
        int end = 1 + 2 * (int) block[0];
        boolean isNew = offset == end || block[offset] != code;
        if (isNew) {
            block = LongArrays.grow(block, end + 2);
            blocks.set(blockIndex, block);
            System.arraycopy(block, offset, block, offset + 2, end - offset);
            block[0]++;
        }
        block[offset] = code;
        block[offset + 1] = row;
        if (block[0] == MAX_BLOCK_ENTRY_COUNT) {
            long[] upperHalf = Arrays.copyOfRange(block, MAX_BLOCK_ENTRY_COUNT, 2 * MAX_BLOCK_ENTRY_COUNT + 1);
            block[0] = MAX_BLOCK_ENTRY_COUNT / 2;
            upperHalf[0] = block[0];
            blocks.add(blockIndex + 1, upperHalf);
        }
        return isNew;
    }

    /** Removes a code that is present. */
    void removeCode(long code) {
        int blockIndex = findBlock(code, true);
        long[] block = blocks.get(blockIndex);
        int offset = 1 + 2 * countBelow(block, code, false);
        block[0]--;
        System.arraycopy(block, offset + 2, block, offset, 1 + 2 * (int) block[0] - offset);
        if (block[0] == 0 && blocks.size() > 1) {
            blocks.remove(blockIndex);
        }
    }

    /** Returns the last block whose first code is below {@code code}, or the first block. */
    private int findBlock(long code, boolean isInclusive) {
        return countLeadingCodes(blocks.size() - 1, index -> blocks.get(index + 1)[1], code, isInclusive);
    }

    private static int countBelow(long[] block, long code, boolean isInclusive) {
        return countLeadingCodes((int) block[0], index -> block[1 + 2 * index], code, isInclusive);
    }

    /** Returns how many of {@code count} ascending codes are below {@code limit}. */
    private static int countLeadingCodes(int count, IntToLongFunction codes, long limit, boolean isInclusive) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            long code = codes.applyAsLong(middle);
            if (code < limit || (isInclusive && code == limit)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static Entry getEntry(long[] block, int index) {
        return new Entry(block[1 + 2 * index], (int) block[2 + 2 * index]);
    }
}

package org.australis.engine.store;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Sorts indexes by keys. The indirect radix sort of fastutil ignores its {@code stable} parameter for under 1,024 elements. */
final class StableSort {
    private StableSort() {}

    /** Returns the indexes below {@code count} by ascending key, and then in ascending order. */
    static int[] sortIndexes(long[] keys, int count) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, keys[index]);
            max = Math.max(max, keys[index]);
        }
        // The high bits of a key and its index share a word, since the sort of plain words is vectorized.
        int indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(count);
        int droppedBitCount = Math.max(0, indexBitCount + 1 - Long.numberOfLeadingZeros(max - min));
        long[] words = new long[count];
        for (int index = 0; index < count; index++) {
            words[index] = ((keys[index] - min) >>> droppedBitCount << indexBitCount) | index;
        }
        Arrays.sort(words);
        int[] indexes = new int[count];
        for (int index = 0; index < count; index++) {
            indexes[index] = (int) (words[index] & ((1L << indexBitCount) - 1));
        }
        for (int first = 0, end = 1; droppedBitCount > 0 && first < count; first = end++) {
            while (end < count && words[end] >>> indexBitCount == words[first] >>> indexBitCount) {
                end++;
            }
            if (end - first > 1) {
                sortTies(keys, indexes, first, end);
            }
        }
        return indexes;
    }

    private static void sortTies(long[] keys, int[] indexes, int first, int end) {
        for (int index = first + 1; index < end; index++) {
            if (keys[indexes[index - 1]] > keys[indexes[index]]) {
                IntArrays.quickSort(
                        indexes,
                        first,
                        end,
                        (left, right) -> keys[left] == keys[right]
                                ? Integer.compare(left, right)
                                : Long.compare(keys[left], keys[right]));
                return;
            }
        }
    }
}

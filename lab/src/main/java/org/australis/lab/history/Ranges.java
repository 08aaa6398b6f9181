package org.australis.lab.history;

import java.util.List;
import java.util.function.ToLongFunction;

/** Binary search in lists that are sorted by time. */
final class Ranges {
    private Ranges() {}

    /** Returns a view of the elements whose time is in {@code [from, to)}. */
    static <T> List<T> selectSpan(List<T> elements, ToLongFunction<T> getTime, long from, long to) {
        int firstIndex = findFirstIndex(elements, getTime, from);
        return elements.subList(firstIndex, Math.max(firstIndex, findFirstIndex(elements, getTime, to)));
    }

    private static <T> int findFirstIndex(List<T> elements, ToLongFunction<T> getTime, long time) {
        int low = 0;
        int high = elements.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getTime.applyAsLong(elements.get(middle)) < time) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}

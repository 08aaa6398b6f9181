package org.australis.core.time;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mutable set of timestamps, stored as disjoint, non-adjacent spans. */
public final class SpanSet {
    /** The start and the end of each span, in ascending order. Most sets have few spans, and change at the last. */
    private final LongArrayList edges = new LongArrayList();

    public boolean isEmpty() {
        return edges.isEmpty();
    }

    public void add(long from, long to) {
        setMembership(from, to, true);
    }

    public void remove(long from, long to) {
        setMembership(from, to, false);
    }

    /** Returns the first timestamp at or after {@code from} that is not in the set. */
    public long findContiguousEnd(long from) {
        int index = countEdges(from, true);
        return isEndIndex(index) ? edges.getLong(index) : from;
    }

    public boolean contains(long from, long to) {
        return findContiguousEnd(from) >= to;
    }

    /** Returns the parts of {@code [from, to)} that are in the set, in time order. */
    public List<Span> intersect(long from, long to) {
        return listParts(from, to, true);
    }

    /** Returns the parts of {@code [from, to)} that are not in the set, in time order. */
    public List<Span> findGaps(long from, long to) {
        return listParts(from, to, false);
    }

    public @Nullable Span findLast() {
        return isEmpty() ? null : new Span(edges.getLong(edges.size() - 2), edges.getLong(edges.size() - 1));
    }

    public List<Span> toList() {
        return intersect(Timestamps.BEGINNING, Timestamps.END);
    }

    @Override
    public String toString() {
        return toList().toString();
    }

    private void setMembership(long from, long to, boolean isMember) {
        if (from >= to) {
            return;
        }
        int firstIndex = countEdges(from, false);
        int endIndex = countEdges(to, true);
        edges.removeElements(firstIndex, endIndex);
        if (isEndIndex(endIndex) != isMember) {
            edges.add(firstIndex, to);
        }
        if (isEndIndex(firstIndex) != isMember) {
            edges.add(firstIndex, from);
        }
    }

    private List<Span> listParts(long from, long to, boolean isMember) {
        List<Span> parts = new ArrayList<>(1);
        long cursor = from;
        for (int index = countEdges(from, true); cursor < to; index++) {
            long end = index < edges.size() ? Math.min(to, edges.getLong(index)) : to;
            if (isEndIndex(index) == isMember) {
                parts.add(new Span(cursor, end));
            }
            cursor = end;
        }
        return parts;
    }

    /** Returns the number of edges before {@code time}, and at it if {@code inclusive}. */
    private int countEdges(long time, boolean inclusive) {
        int index = Arrays.binarySearch(edges.elements(), 0, edges.size(), time);
        return index < 0 ? -index - 1 : inclusive ? index + 1 : index;
    }

    private static boolean isEndIndex(int index) {
        return index % 2 == 1;
    }
}

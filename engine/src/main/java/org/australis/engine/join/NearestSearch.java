package org.australis.engine.join;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.engine.expression.RowPairs;
import org.australis.engine.plan.PairLimit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a superset of each left row's first pairs in several right chunks. It visits the candidates in the order of the first
 * ORDER BY term, in rounds of growing size, and stops after the last one that can tie with the last required pair.
 */
final class NearestSearch {
    private static final int MAX_UNSORTED_CANDIDATE_COUNT = 4;

    /**
     * A first ORDER BY term that a {@link ValueIndex} yields in order.
     *
     * @param left the column of {@code ABS(right - left)}, or null if the term is {@code right} itself
     */
    record Distance(@Nullable ValueColumn left, ValueColumn right, boolean descending) {
        static @Nullable Distance matchTerm(PairLimit.Term term, int leftCount) {
            ValueColumn.Pair pair = ValueColumn.Pair.matchDistance(term.value(), leftCount);
            if (pair != null) {
                return term.descending() ? null : new Distance(pair.left(), pair.right(), false);
            }
            ValueColumn column = ValueColumn.matchColumn(term.value(), leftCount);
            return column == null ? null : new Distance(null, column, term.descending());
        }
    }

    private final Distance distance;
    private final int pairLimit;
    private final Chunk left;
    private final Cursor[] cursorsByRow;

    NearestSearch(Distance distance, int pairLimit, Chunk left) {
        this.distance = distance;
        this.pairLimit = pairLimit;
        this.left = left;
        cursorsByRow = new Cursor[left.matchableCount];
        Arrays.setAll(cursorsByRow, Cursor::new);
    }

    /** Passes to {@code consumer} the pairs in {@code right} that the pairs of earlier calls do not rule out, at least. */
    void findPairs(ChunkMatcher matcher, LookupSide.Part right, ChunkMatcher.PairConsumer consumer) {
        Probe probe = matcher.createProbe(left, right.chunk(), right.range(), true, (pairs, count) -> {
            countPairs(right.chunk(), pairs, count);
            consumer.acceptPairs(pairs, count);
        });
        List<Cursor> cursors = new ArrayList<>();
        for (Cursor cursor : cursorsByRow) {
            if (startRow(probe, cursor)) {
                cursors.add(cursor);
            }
        }
        for (int limit = pairLimit;
                !cursors.isEmpty();
                limit = Math.min(2 * limit, ChunkMatcher.MAX_ROUND_CANDIDATE_COUNT)) {
            int candidateCount = limit;
            ValueIndex index = right.chunk().getValueIndex(distance.right());
            cursors.removeIf(cursor -> !cursor.addCandidates(probe, index, candidateCount));
            probe.flushCandidates();
        }
        probe.flushCandidates();
    }

    /** Adds all candidates of a row if they are few. Otherwise positions its cursor and returns true. */
    private boolean startRow(Probe probe, Cursor cursor) {
        int row = cursor.row;
        int from = probe.findStart(row);
        int to = probe.findEnd(row, from);
        int bucketStart = probe.indexed.getBucketStart(left.hashes[row]);
        int bucketEnd = probe.indexed.getBucketEnd(left.hashes[row]);
        double origin = distance.left() == null ? 0 : distance.left().readValue(left.rows, row);
        cursor.missingPairCount = 0;
        // A cursor skips the rest of the bucket, so it visits about bucket size / (to - from) rows for each candidate.
        long surplus = ((long) to - from) / pairLimit;
        if (surplus <= MAX_UNSORTED_CANDIDATE_COUNT
                || !Double.isFinite(origin)
                || surplus * (to - from) * Probe.MAX_UNINDEXED_CANDIDATE_COUNT < bucketEnd - bucketStart) {
            probe.addCandidates(row, from, to);
            return false;
        }
        if (probe.tryAddBand(row, from, to, MAX_UNSORTED_CANDIDATE_COUNT * (pairLimit + 3))) {
            return false;
        }
        ValueIndex index = probe.indexed.getValueIndex(distance.right());
        cursor.from = from;
        cursor.to = to;
        cursor.bucketStart = bucketStart;
        cursor.regularEnd = index.findRegularEnd(bucketStart, bucketEnd);
        cursor.missingPairCount = pairLimit;
        cursor.origin = distance.left() != null ? origin : distance.descending() ? Double.MAX_VALUE : -Double.MAX_VALUE;
        cursor.below = index.findPosition(cursor.origin, bucketStart, cursor.regularEnd);
        cursor.above = cursor.below;
        ValueBand band = probe.band;
        if (band != null
                && band.columns().left().equals(distance.left())
                && band.columns().right().equals(distance.right())) {
            cursor.limitDistance(band.getRadius());
        }
        for (int position = cursor.regularEnd; position < bucketEnd; position++) {
            probe.addIfWithin(row, index.rows[position], from, to);
        }
        return true;
    }

    private void countPairs(Chunk right, RowPairs pairs, int count) {
        for (int index = 0; index < count; index++) {
            Cursor cursor = cursorsByRow[pairs.leftRows()[index]];
            double value = distance.right().readValue(right.rows, pairs.rightRows()[index]);
            if (Double.isFinite(value) && --cursor.missingPairCount == 0) {
                if (distance.left() != null) {
                    cursor.limitDistance(Math.abs(value - cursor.origin));
                } else if (distance.descending()) {
                    cursor.minValue = value;
                } else {
                    cursor.maxValue = value;
                }
            }
        }
    }

    /**
     * One left row's walk over the regular values of a bucket, whose rows {@code [from, to)} are candidates. It has visited
     * the positions {@code [below, above)}. The bounds of the values carry over to the next chunk.
     */
    private static final class Cursor {
        final int row;
        double minValue = Double.NEGATIVE_INFINITY;
        double maxValue = Double.POSITIVE_INFINITY;
        double origin;
        int from;
        int to;
        int bucketStart;
        int regularEnd;
        int below;
        int above;
        int missingPairCount;

        Cursor(int row) {
            this.row = row;
        }

        void limitDistance(double limit) {
            double radius = limit + ValueColumn.computeRoundingError(origin, limit);
            minValue = Math.max(minValue, origin - radius);
            maxValue = Math.min(maxValue, origin + radius);
        }

        /** Adds the next {@code count} candidates. Returns false if fewer were left. */
        boolean addCandidates(Probe probe, ValueIndex index, int count) {
            int addedCount = 0;
            while (addedCount < count) {
                boolean hasBelow = below > bucketStart && index.values[below - 1] >= minValue;
                boolean hasAbove = above < regularEnd && index.values[above] <= maxValue;
                if (!hasBelow && !hasAbove) {
                    return false;
                }
                boolean isBelowNearer =
                        hasBelow && (!hasAbove || origin - index.values[below - 1] < index.values[above] - origin);
                addedCount += probe.addIfWithin(row, index.rows[isBelowNearer ? --below : above++], from, to) ? 1 : 0;
            }
            return true;
        }
    }
}

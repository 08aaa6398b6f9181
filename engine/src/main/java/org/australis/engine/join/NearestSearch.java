package org.australis.engine.join;

import java.util.ArrayList;
import java.util.List;
import org.australis.engine.expression.RowPairs;
import org.australis.engine.plan.PairLimit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a superset of each left row's first pairs in one right chunk. It visits the candidates in the order of the first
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
    private final Chunk right;
    private final @Nullable Cursor[] cursorsByRow;

    private NearestSearch(Distance distance, int pairLimit, Chunk left, Chunk right) {
        this.distance = distance;
        this.pairLimit = pairLimit;
        this.right = right;
        cursorsByRow = new Cursor[left.matchableCount];
    }

    static void findPairs(
            ChunkMatcher matcher,
            Distance distance,
            int pairLimit,
            Chunk left,
            LookupSide.Part right,
            ChunkMatcher.PairConsumer consumer) {
        NearestSearch search = new NearestSearch(distance, pairLimit, left, right.chunk());
        Probe probe = matcher.createProbe(left, right.chunk(), right.range(), true, (pairs, count) -> {
            search.countPairs(pairs, count);
            consumer.acceptPairs(pairs, count);
        });
        List<Cursor> cursors = new ArrayList<>();
        for (int row = 0; row < left.matchableCount; row++) {
            search.startRow(probe, row, cursors);
        }
        for (int limit = pairLimit;
                !cursors.isEmpty();
                limit = Math.min(2 * limit, ChunkMatcher.MAX_ROUND_CANDIDATE_COUNT)) {
            int candidateCount = limit;
            cursors.removeIf(cursor -> !cursor.addCandidates(probe, candidateCount));
            probe.flushCandidates();
        }
        probe.flushCandidates();
    }

    /** Adds all candidates of a row if they are few, and otherwise a cursor. */
    private void startRow(Probe probe, int row, List<Cursor> cursors) {
        int from = probe.findStart(row);
        int to = probe.findEnd(row, from);
        int bucketStart = right.getBucketStart(probe.probing.hashes[row]);
        int bucketEnd = right.getBucketEnd(probe.probing.hashes[row]);
        double origin = distance.left() == null ? 0 : distance.left().readValue(probe.probing.rows, row);
        // A cursor skips the rest of the bucket, so it visits about bucket size / (to - from) rows for each candidate.
        long surplus = ((long) to - from) / pairLimit;
        if (surplus <= MAX_UNSORTED_CANDIDATE_COUNT
                || !Double.isFinite(origin)
                || surplus * (to - from) * Probe.MAX_UNINDEXED_CANDIDATE_COUNT < bucketEnd - bucketStart) {
            probe.addCandidates(row, from, to);
        } else if (!probe.tryAddBand(row, from, to, MAX_UNSORTED_CANDIDATE_COUNT * (pairLimit + 3))) {
            Cursor cursor = new Cursor(right.getValueIndex(distance.right()), row, from, to, bucketStart, bucketEnd);
            cursor.moveToOrigin(probe, distance, origin);
            for (int position = cursor.regularEnd; position < bucketEnd; position++) {
                probe.addIfWithin(row, cursor.index.rows[position], from, to);
            }
            cursorsByRow[row] = cursor;
            cursors.add(cursor);
        }
    }

    private void countPairs(RowPairs pairs, int count) {
        for (int index = 0; index < count; index++) {
            Cursor cursor = cursorsByRow[pairs.leftRows()[index]];
            double value = distance.right().readValue(right.rows, pairs.rightRows()[index]);
            if (cursor != null && Double.isFinite(value) && ++cursor.pairCount == pairLimit) {
                cursor.limitDistance(Math.abs(value - cursor.origin));
            }
        }
    }

    /** One left row's walk over the regular values of a bucket. It has visited the positions {@code [below, above)}. */
    private static final class Cursor {
        final ValueIndex index;
        final int row;
        final int from;
        final int to;
        final int bucketStart;
        final int regularEnd;
        double origin;
        double maxDistance = Double.MAX_VALUE;
        int below;
        int above;
        int pairCount;

        Cursor(ValueIndex index, int row, int from, int to, int bucketStart, int bucketEnd) {
            this.index = index;
            this.row = row;
            this.from = from;
            this.to = to;
            this.bucketStart = bucketStart;
            regularEnd = index.findRegularEnd(bucketStart, bucketEnd);
        }

        void moveToOrigin(Probe probe, Distance distance, double leftValue) {
            origin = distance.left() != null || regularEnd == bucketStart
                    ? leftValue
                    : index.values[distance.descending() ? regularEnd - 1 : bucketStart];
            below = index.findPosition(origin, bucketStart, regularEnd);
            above = below;
            ValueBand band = probe.band;
            if (band != null
                    && band.columns().left().equals(distance.left())
                    && band.columns().right().equals(distance.right())) {
                limitDistance(band.getRadius());
            }
        }

        void limitDistance(double limit) {
            maxDistance = Math.min(maxDistance, limit + ValueColumn.computeRoundingError(origin, limit));
        }

        /** Adds the next {@code count} candidates. Returns false if fewer were left. */
        boolean addCandidates(Probe probe, int count) {
            int addedCount = 0;
            while (addedCount < count) {
                double distanceBelow =
                        below > bucketStart ? origin - index.values[below - 1] : Double.POSITIVE_INFINITY;
                double distanceAbove = above < regularEnd ? index.values[above] - origin : Double.POSITIVE_INFINITY;
                if (Math.min(distanceBelow, distanceAbove) > maxDistance) {
                    return false;
                }
                int candidate = index.rows[distanceBelow < distanceAbove ? --below : above++];
                addedCount += probe.addIfWithin(row, candidate, from, to) ? 1 : 0;
            }
            return true;
        }
    }
}

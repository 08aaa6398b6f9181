package org.australis.engine.join;

import java.util.function.IntConsumer;
import org.australis.engine.expression.RowPairs;
import org.jspecify.annotations.Nullable;

/**
 * One pass over two chunks, in which the rows of one probe the indexes of the other. Candidates are buffered and then
 * filtered in bulk by the generated code.
 */
final class Probe {
    /** Testing this many candidates costs less than searching a {@link ValueIndex}. */
    static final int MAX_UNINDEXED_CANDIDATE_COUNT = 64;

    final Chunk probing;
    final Chunk indexed;
    final @Nullable ValueBand band;
    private final TimeRange range;
    private final int[] probingRows;
    private final int[] indexedRows;
    private final IntConsumer bufferConsumer;
    private @Nullable ValueIndex bandIndex;
    private @Nullable ValueIndex radiusIndex;
    private int bufferedCount;
    private long testedCount;

    /**
     * Creates a pass. In {@code range}, {@code band} and {@code buffer}, the left side is the probing one.
     *
     * @param bufferConsumer receives the number of candidates in {@code buffer}
     */
    Probe(
            Chunk probing,
            Chunk indexed,
            TimeRange range,
            @Nullable ValueBand band,
            RowPairs buffer,
            IntConsumer bufferConsumer) {
        this.probing = probing;
        this.indexed = indexed;
        this.range = range;
        this.band = band;
        this.bufferConsumer = bufferConsumer;
        probingRows = buffer.leftRows();
        indexedRows = buffer.rightRows();
    }

    /** Returns the first indexed row that the key and the time of {@code row} admit. */
    int findStart(int row) {
        int from = indexed.getBucketStart(probing.hashes[row]);
        int to = indexed.getBucketEnd(probing.hashes[row]);
        return from == to ? to : range.findStart(indexed, probing.times[row], from, to);
    }

    /** Returns the end of the admitted rows, given the result of {@link #findStart}. */
    int findEnd(int row, int start) {
        int to = indexed.getBucketEnd(probing.hashes[row]);
        return start == to ? to : range.findEnd(indexed, probing.times[row], start, to);
    }

    /** Adds every row of {@code [from, to)} that can pair with {@code row}, through the band if that is much narrower. */
    void addCandidates(int row, int from, int to) {
        if (!tryAddBand(row, from, to, (to - from) / 2)) {
            addRange(row, from, to);
        }
    }

    void addRange(int row, int from, int to) {
        int next = from;
        while (next < to) {
            if (bufferedCount == probingRows.length) {
                flushCandidates();
            }
            int end = Math.min(probingRows.length, bufferedCount + to - next);
            for (int index = bufferedCount; index < end; index++) {
                probingRows[index] = row;
                indexedRows[index] = next++;
            }
            bufferedCount = end;
        }
    }

    /** Adds {@code candidate} and returns true if it is in {@code [from, to)}. */
    boolean addIfWithin(int row, int candidate, int from, int to) {
        boolean isWithin = candidate >= from && candidate < to;
        if (isWithin) {
            addRange(row, candidate, candidate + 1);
        }
        return isWithin;
    }

    /** Adds the rows of {@code [from, to)} that the band admits. Returns false, and adds none, if it has more than {@code maxCount}. */
    boolean tryAddBand(int row, int from, int to, int maxCount) {
        if (band == null || to - from <= MAX_UNINDEXED_CANDIDATE_COUNT) {
            return false;
        }
        double value = band.columns().left().readValue(probing.rows, row);
        if (!Double.isFinite(value)) {
            return Double.isNaN(value);
        }
        int bucketStart = indexed.getBucketStart(probing.hashes[row]);
        int bucketEnd = indexed.getBucketEnd(probing.hashes[row]);
        double lower = band.lower();
        double upper = band.upper();
        if (band.radius() != null) {
            upper = findRadius(band.radius(), row, bucketStart, bucketEnd) + ValueBand.MARGIN;
            lower = -upper;
            if (!Double.isFinite(upper)) {
                return Double.isNaN(upper);
            }
        }
        if (bandIndex == null) {
            bandIndex = indexed.getValueIndex(band.columns().right());
        }
        ValueIndex index = bandIndex;
        int regularEnd = index.findRegularEnd(bucketStart, bucketEnd);
        double error = ValueColumn.computeRoundingError(value, Math.max(Math.abs(lower), Math.abs(upper)));
        double maxValue = value + upper + error;
        int first = index.findPosition(value + lower - error, bucketStart, regularEnd);
        if (maxCount < regularEnd - first && index.values[first + maxCount] <= maxValue) {
            return false;
        }
        for (int position = first; position < regularEnd && index.values[position] <= maxValue; position++) {
            addIfWithin(row, index.rows[position], from, to);
        }
        for (int position = regularEnd;
                position < bucketEnd && index.values[position] == ValueColumn.IRREGULAR;
                position++) {
            addIfWithin(row, index.rows[position], from, to);
        }
        return true;
    }

    /** Returns the radius of {@code row}, or the largest one in its bucket, as {@link ValueColumn#readValue} does. */
    private double findRadius(ValueBand.Radius radius, int row, int bucketStart, int bucketEnd) {
        if (radius.isLeft()) {
            return radius.column().readValue(probing.rows, row);
        }
        if (radiusIndex == null) {
            radiusIndex = indexed.getValueIndex(radius.column());
        }
        int regularEnd = radiusIndex.findRegularEnd(bucketStart, bucketEnd);
        if (regularEnd < bucketEnd && radiusIndex.values[regularEnd] == ValueColumn.IRREGULAR) {
            return ValueColumn.IRREGULAR;
        }
        return regularEnd == bucketStart ? Double.NaN : radiusIndex.values[regularEnd - 1];
    }

    long getTestedCount() {
        return testedCount;
    }

    void flushCandidates() {
        if (bufferedCount > 0) {
            bufferConsumer.accept(bufferedCount);
            testedCount += bufferedCount;
            bufferedCount = 0;
        }
    }
}

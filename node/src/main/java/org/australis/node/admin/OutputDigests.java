package org.australis.node.admin;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;

/** The digests of rows by buckets of result time. The buckets have the smallest power-of-two duration at which few enough have rows. */
final class OutputDigests {
    static final int MAX_BUCKET_COUNT = 1024;

    /** The key is {@code time >> shift}. */
    private Map<Long, Long> digestsByBucket = new HashMap<>();

    private int shift;

    void addRows(Batch rows) {
        long[] hashes = RowHash.hashRows(rows);
        for (int row = 0; row < hashes.length; row++) {
            addDigest(rows.times()[row], hashes[row]);
        }
    }

    void addAll(OutputDigests other) {
        raiseShift(other.shift);
        other.digestsByBucket.forEach((bucket, digest) -> addDigest(bucket << other.shift, digest));
    }

    /** Returns {@link RowHash#computeDigest} of all rows. */
    long computeSum() {
        return digestsByBucket.values().stream().mapToLong(Long::longValue).sum();
    }

    /** Returns the buckets that have rows. */
    SpanSet findRowSpans() {
        return findDifferingSpans(new OutputDigests());
    }

    /** Returns the buckets in which the rows differ, at the longer of the two bucket durations. */
    SpanSet findDifferingSpans(OutputDigests other) {
        int commonShift = Math.max(shift, other.shift);
        Map<Long, Long> ownDigests = mergeBuckets(commonShift);
        Map<Long, Long> otherDigests = other.mergeBuckets(commonShift);
        SpanSet spans = new SpanSet();
        Stream.concat(ownDigests.keySet().stream(), otherDigests.keySet().stream())
                .filter(bucket -> !ownDigests.getOrDefault(bucket, 0L).equals(otherDigests.getOrDefault(bucket, 0L)))
                .map(bucket -> computeSpan(bucket, commonShift))
                .forEach(span -> spans.add(span.from(), span.to()));
        return spans;
    }

    private static Span computeSpan(long bucket, int bucketShift) {
        long lastTime = (bucket << bucketShift) | ((1L << bucketShift) - 1);
        return new Span(bucket << bucketShift, lastTime == Timestamps.END ? lastTime : lastTime + 1);
    }

    private void addDigest(long time, long digest) {
        digestsByBucket.merge(time >> shift, digest, Long::sum);
        while (digestsByBucket.size() > MAX_BUCKET_COUNT) {
            raiseShift(shift + 1);
        }
    }

    private void raiseShift(int minShift) {
        if (minShift > shift) {
            digestsByBucket = mergeBuckets(minShift);
            shift = minShift;
        }
    }

    private Map<Long, Long> mergeBuckets(int newShift) {
        Map<Long, Long> merged = new HashMap<>();
        digestsByBucket.forEach((bucket, digest) -> merged.merge(bucket >> (newShift - shift), digest, Long::sum));
        return merged;
    }
}

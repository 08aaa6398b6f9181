package org.australis.dataflow;

import java.util.ArrayDeque;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.Bucket;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the row hashes of a replica's stable output. It also keeps that sum at recent whole seconds of result time,
 * so that replicas can be compared wherever their segments end.
 */
final class OutputDigest {
    private static final int MAX_MARK_COUNT = 128;

    /** The digest of all stable output before {@code time}. */
    record Mark(long time, long digest) {}

    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private long digest;
    private boolean mismatched;

    /** Continues from the digest of the output so far. */
    OutputDigest(long digest) {
        this.digest = digest;
    }

    /** Continues from the digest of a peer's output. */
    void skipTo(long peerDigest) {
        digest = peerDigest;
    }

    long getValue() {
        return digest;
    }

    /** Adds the next bucket of the stable lane. */
    void addBucket(Bucket bucket) {
        long markTime = bucket.to() == Timestamps.END
                ? Timestamps.END
                : Timestamps.subtract(bucket.to(), Math.floorMod(bucket.to(), Timestamps.SECOND));
        digest += RowHash.computeDigest(bucket.rows());
        if (markTime > bucket.from()) {
            marks.addLast(new Mark(
                    markTime, digest - RowHash.computeDigest(bucket.rows().slice(markTime, Timestamps.END))));
            if (marks.size() > MAX_MARK_COUNT) {
                marks.removeFirst();
            }
        }
    }

    /** Adds stable output whose rows are not at hand, and which therefore has no mark. */
    void addDigest(long rowDigest) {
        digest += rowDigest;
    }

    @Nullable
    Mark findLastMark() {
        return marks.peekLast();
    }

    /** Returns whether this replica has a mark of the same time with another digest. */
    boolean contradicts(Mark peerMark) {
        return marks.stream().anyMatch(mark -> mark.time() == peerMark.time() && mark.digest() != peerMark.digest());
    }

    void recordMismatch() {
        mismatched = true;
    }

    boolean isMismatched() {
        return mismatched;
    }
}

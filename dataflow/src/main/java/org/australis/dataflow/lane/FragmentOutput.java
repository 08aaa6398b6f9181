package org.australis.dataflow.lane;

import org.australis.core.time.Span;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.step.EncodedBucket;

/** Receives the results of a {@link Fragment} on the event loop. */
public interface FragmentOutput {
    /**
     * Publishes a bucket.
     *
     * @param originNanos when its oldest input was sent, or {@link OriginTimeline#NO_ORIGIN}
     */
    void emit(EncodedBucket output, long originNanos, boolean isRevision);

    /**
     * Makes tentative output stable. The span begins at the stable frontier.
     *
     * @param digests the digest of the stable rows of each output partition
     * @return false if other rows are stored for the span, which the stable lane then computes
     */
    boolean confirm(Span span, long[] digests);

    /** Under {@link Fragment.Backlog#SKIP}, announces that the output before {@code frontier} can be computed as stable. */
    default void announceSkippedBacklog(long frontier) {}

    /** Reports how many expression evaluations failed in the step that computed {@code output}. */
    default void recordErrors(Segment output, long errorCount) {}

    /** The stable lane or the storage has thrown. The fragment has closed itself. */
    void onFailure(RuntimeException error);
}

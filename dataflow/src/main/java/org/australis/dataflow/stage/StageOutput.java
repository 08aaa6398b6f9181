package org.australis.dataflow.stage;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * Receives the results of a {@link StageRun} on the event loop. There is one feed for each partition of the consuming stage. An
 * {@code originNanos} is when the output's oldest input was sent, or {@link OriginTimeline#NO_ORIGIN} for backlog.
 */
public interface StageOutput {
    /** The run stores its tentative output in these feeds. Only the replica adds stable output. */
    List<Feed> getFeeds();

    /** Logs and delivers the stable lane's next bucket. A part that the log already has is skipped. */
    void publishStable(EncodedBucket bucket, long originNanos);

    /** Counts the failed expression evaluations of the stage's own scans, for output that becomes stable in the same task. */
    void addScanErrors(long errorCount);

    /** Delivers a tentative segment, without storing it. */
    void pushTentative(int partition, Segment segment, long originNanos);

    /**
     * Makes the stored tentative output of {@code span} stable. The span begins at the stable lane's frontier.
     *
     * @param digests the digest of the stable rows of each feed
     * @return false if other rows are stored for the span, which the stable lane must then compute
     */
    boolean confirm(Span span, long[] digests);

    /** Declares that no input arrives or, with an empty list, that some does. A replica is stalled until its first run says otherwise. */
    void setStalledOn(List<MissingInput> cause);

    boolean isStalled();

    /** Declares that input that was sent at {@code originNanos} has reached this stage or an earlier one. */
    void announceInput(long originNanos);

    /** Declares why all replicas of a producing stage have stopped, once the stable lane has read all of their output, or else null. */
    void setProducerFailure(@Nullable StopReason reason);

    /**
     * Reports at each poll that {@link StageRun#isInputTrimmedEverywhere}.
     *
     * @param ingestRetainedFrom the time before which every ingest member of some region has refused input, or {@code BEGINNING}
     */
    void onInputLost(long ingestRetainedFrom);

    /** The stable lane or the storage has thrown. The replica fails or restarts. */
    void onFailure(RuntimeException error);
}

package org.australis.dataflow.fallback;

import java.util.List;
import java.util.function.Consumer;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.BacklogSender;
import org.australis.dataflow.exchange.FeedCursor;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/**
 * The feed of a fallback head, with its subscribers. It outlasts the head's runs. Its segments are in files that are never synced, from which
 * slow and new subscribers fetch.
 *
 * <p>Invariant: no segment is stable. The feed counts as stalled until a run has had output.
 */
final class FallbackOutput implements StageOutput {
    static final String ROOT_DIRECTORY = "fallback";

    private final Endpoint endpoint;
    private final long maxDelayNanos;
    private final String directory;
    private final List<MissingInput> absence;
    private final LiveBroadcaster broadcaster;
    private final Consumer<RuntimeException> failureListener;

    /** Most requests start no head, so the feed is created for the first output. */
    private @Nullable Feed feed;

    private boolean hasOutputOfRun;
    private boolean isStalled = true;
    private boolean isClosed;

    /** {@code failureListener} learns that the run or the storage has failed. */
    FallbackOutput(Endpoint endpoint, QueryEntry query, Consumer<RuntimeException> failureListener) {
        this.endpoint = endpoint;
        this.failureListener = failureListener;
        maxDelayNanos = query.maxDelayNanos();
        directory = ROOT_DIRECTORY + "/" + query.id();
        absence = List.of(MissingInput.ofFallbackHead(query.resolveQueryName(), query.start())
                .withCause(MissingInput.Cause.ABSENT));
        broadcaster = new LiveBroadcaster(
                endpoint,
                Timestamps.BEGINNING,
                LiveBroadcaster.computeSubscriberHoldNanos(endpoint.timeouts(), maxDelayNanos));
        broadcaster.setStalledOn(absence);
    }

    LiveBroadcaster getBroadcaster() {
        return broadcaster;
    }

    List<MissingInput> getMissingAtLiveFrontier() {
        return feed == null ? List.of() : feed.getMissingAtLiveFrontier();
    }

    BacklogSender createTransfer(Session session, long from, long to) {
        return new BacklogSender(
                endpoint.scheduler(),
                session,
                new FeedCursor(
                        getFeeds().getFirst(), from, to, List::of, () -> isClosed, time -> time, failureListener));
    }

    void recordRunEnd() {
        hasOutputOfRun = false;
        setStalledOn(absence);
    }

    void close() {
        isClosed = true;
        broadcaster.close();
        if (feed != null) {
            feed.close();
            endpoint.storage().delete(directory);
        }
    }

    @Override
    public List<Feed> getFeeds() {
        if (feed == null) {
            feed = new Feed(endpoint.storage(), directory, Timestamps.BEGINNING, endpoint.capacities());
            feed.limitMemory(endpoint.heap());
        }
        return List.of(feed);
    }

    @Override
    public void pushTentative(int partition, Segment segment, long originNanos) {
        if (segment.isStable()) {
            throw createStableOutputError(segment.from());
        }
        broadcaster.pushSegment(segment, originNanos);
        if (!hasOutputOfRun) {
            hasOutputOfRun = true;
            setStalledOn(List.of());
        }
    }

    @Override
    public void setStalledOn(List<MissingInput> cause) {
        isStalled = !hasOutputOfRun || !cause.isEmpty();
        broadcaster.setStalledOn(hasOutputOfRun ? cause : absence);
    }

    @Override
    public boolean isStalled() {
        return isStalled;
    }

    @Override
    public void announceInput(long originNanos) {
        if (hasOutputOfRun) {
            broadcaster.announceInput(originNanos, maxDelayNanos);
        }
    }

    @Override
    public void onFailure(RuntimeException error) {
        failureListener.accept(error);
    }

    @Override
    public void publishStable(EncodedBucket bucket, long originNanos) {
        throw createStableOutputError(bucket.bucket().from());
    }

    @Override
    public boolean confirm(Span span, long[] digests) {
        throw createStableOutputError(span.from());
    }

    /** Only the errors of stable output count. */
    @Override
    public void addScanErrors(long errorCount) {}

    /** A fused plan has no producing stage. */
    @Override
    public void setProducerFailure(@Nullable StopReason reason) {}

    /** Trimmed input is absent like any other. */
    @Override
    public void onInputLost(long ingestRetainedFrom) {}

    private static IllegalStateException createStableOutputError(long from) {
        return new IllegalStateException("a fallback head has stable output from " + Timestamps.format(from));
    }
}

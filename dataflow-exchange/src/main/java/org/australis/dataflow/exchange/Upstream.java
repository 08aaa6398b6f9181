package org.australis.dataflow.exchange;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A consumer's live session to one replica of a producer, and what that replica has announced. */
final class Upstream implements SessionHandler {
    /** Time for a connection and a subscription across the longest link. */
    private static final long CONNECT_GRACE_NANOS = 700 * Timestamps.MILLISECOND;

    private static final Logger LOG = LoggerFactory.getLogger(Upstream.class);

    private static final long FETCH_RETRY_NANOS = Timestamps.SECOND;

    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private final String nodeName;

    private final Session session;
    private final long createdNanos;
    private final LabelCodec labels = new LabelCodec();
    private long reopenNanos = Long.MIN_VALUE / 2;
    private long closeNanos;
    private boolean isSubscriptionDeferred;
    private boolean hasAnswered;
    private boolean hasEverAnswered;
    private boolean hasDeliveredSegment;
    private long stableFrontier = Timestamps.BEGINNING;
    private long liveFrontier = Timestamps.BEGINNING;
    private long retainedFrom = Timestamps.BEGINNING;
    private boolean isRefusalFinal;
    private long lostEnd = Timestamps.BEGINNING;
    private long nextFetchNanos;

    private int absentWeight;
    private boolean isActive;
    private boolean isBusy;
    private long lastBusyNanos = Long.MIN_VALUE / 2;
    private long lastUnhealthyNanos = Long.MIN_VALUE / 2;
    private List<MissingInput> stalledOn = List.of();
    private @Nullable StopReason failure;

    Upstream(FeedReceiver receiver, Endpoint endpoint, String nodeName, boolean isActive) {
        this.isActive = isActive;

        this.receiver = receiver;
        this.endpoint = endpoint;
        this.nodeName = nodeName;
        createdNanos = endpoint.monotonicNanos();
        closeNanos = createdNanos;
        session = endpoint.messenger().connect(nodeName, Service.FEED, TrafficClass.LIVE, this);
        receiver.configureSession(session);
        // One failed link cuts off a feed that has no replica in a second region, and a search for a relay takes
        // seconds.
        if (receiver.getFeedId() instanceof FeedId.Scan || receiver.areReplicasInOneRegion()) {
            session.keepStandbyRelays();
        }
    }

    String getNodeName() {
        return nodeName;
    }

    long getStableFrontier() {
        return stableFrontier;
    }

    long getLiveFrontier() {
        return liveFrontier;
    }

    /** Returns the start of the replica's data according to its last refusal of a fetch. */
    long getRetainedFrom() {
        return retainedFrom;
    }

    /** Returns whether the replica will never have data from {@code time}. */
    boolean hasTrimmed(long time) {
        return isRefusalFinal && retainedFrom > time;
    }

    /** Returns the weight of the input that is absent from the replica's newest segment. */
    int getAbsentWeight() {
        return absentWeight;
    }

    /** Returns whether the replica is asked for segments, and not only for its condition. */
    boolean isActive() {
        return isActive;
    }

    /** Returns whether the session has opened after an outage, less than {@code durationNanos} ago. */
    boolean hasReopenedWithin(long durationNanos) {
        return endpoint.monotonicNanos() - reopenNanos < durationNanos;
    }

    boolean isAwaitingAnswer() {
        return !hasAnswered && hasReopenedWithin(CONNECT_GRACE_NANOS);
    }

    /** A subscription starts a scan, so a standby whose session opens after an outage sends none until this call. */
    void sendDeferredSubscription() {
        if (isSubscriptionDeferred) {
            isSubscriptionDeferred = false;
            receiver.subscribe(this);
        }
    }

    /** An active replica sends the segments that end after {@code resumeTime}. */
    void setActive(boolean newIsActive, long resumeTime) {
        sendDeferredSubscription();
        isActive = newIsActive;
        hasDeliveredSegment = false;
        // The announcements of a standby are not ordered with any segment.
        stableFrontier = Timestamps.BEGINNING;
        send(new FeedRequest.Subscribe(receiver.getFeedId(), isActive ? resumeTime : Timestamps.END));
    }

    boolean isBusy() {
        return isBusy;
    }

    boolean wasBusyWithin(long durationNanos) {
        return isBusy || endpoint.monotonicNanos() - lastBusyNanos < durationNanos;
    }

    void recordUnhealthy() {
        lastUnhealthyNanos = endpoint.monotonicNanos();
    }

    long getLastUnhealthyNanos() {
        return lastUnhealthyNanos;
    }

    /** Returns how long ago the replica sent the last frame that has arrived. */
    long getReportAgeNanos() {
        return session.getFrameAgeNanos();
    }

    /** The time for which frames wait for the local event loop does not count, nor does the history that follows an outage. */
    boolean isLinkSlow() {
        return !hasReopenedWithin(CONNECT_GRACE_NANOS)
                && getReportAgeNanos()
                                - session.getRoundTripNanos()
                                - endpoint.scheduler().getNetworkLagNanos()
                        > endpoint.timeouts().failureTimeoutNanos();
    }

    /** Returns whether the replica is stalled, and not by a pause, which advances it without input. */
    boolean lacksAllInput() {
        return stalledOn.stream().anyMatch(input -> input.cause() != MissingInput.Cause.PAUSED);
    }

    List<MissingInput> getStalledOn() {
        return stalledOn;
    }

    @Nullable
    StopReason getFailure() {
        return failure;
    }

    /** Returns whether a segment has arrived since the session last opened or became active. */
    boolean hasDeliveredSegment() {
        return hasDeliveredSegment;
    }

    boolean isConnecting() {
        return !hasEverAnswered && endpoint.monotonicNanos() - createdNanos < CONNECT_GRACE_NANOS;
    }

    boolean isResponsive(long timeoutNanos) {
        return hasAnswered && session.getSilenceNanos() < timeoutNanos;
    }

    /** Returns whether the replica answers, and gets input or expects none. */
    boolean isProducing(long timeoutNanos) {
        return isResponsive(timeoutNanos) && MissingInputs.weighAbsentInput(stalledOn) == 0 && failure == null;
    }

    boolean acceptsFetch() {
        return hasAnswered && endpoint.monotonicNanos() >= nextFetchNanos;
    }

    long getNextFetchNanos() {
        return nextFetchNanos;
    }

    /** Suspends fetches from this replica for a moment, so that another gets its turn. */
    void recordFailedFetch(long newRetainedFrom, boolean isFinal) {
        isRefusalFinal = isFinal;
        retainedFrom = newRetainedFrom;
        nextFetchNanos = endpoint.monotonicNanos() + FETCH_RETRY_NANOS;
    }

    /** Notes a refusal of the span before {@code end} that is due to damage at every replica, and not to retention. */
    void recordLoss(long end) {
        lostEnd = end;
    }

    long getLostEnd() {
        return lostEnd;
    }

    void send(FeedRequest request) {
        session.send(request::write);
    }

    void close() {
        onClose(session);
        session.close();
    }

    @Override
    public void onOpen(Session opened) {
        boolean endsOutage = endpoint.monotonicNanos() - closeNanos > FeedReceiver.LONG_OUTAGE_NANOS;
        reopenNanos = endsOutage ? endpoint.monotonicNanos() : reopenNanos;
        isSubscriptionDeferred = true;
        if (isActive || !endsOutage) {
            sendDeferredSubscription();
        }
    }

    @Override
    public void onMessage(Session source, WireReader reader) {
        FeedMessage message = FeedMessage.read(reader, labels);
        if (LOG.isTraceEnabled()) {
            LOG.trace("{} from {}: {}", receiver.getFeedId(), nodeName, message);
        }
        switch (message) {
            case FeedMessage.Data data -> {
                Segment segment = data.segment();
                hasDeliveredSegment = true;
                if (segment.to() > liveFrontier) {
                    liveFrontier = segment.to();
                    absentWeight = MissingInputs.weighAbsentInput(segment.missing());
                }
                if (segment.isStable()) {
                    stableFrontier = Math.max(stableFrontier, segment.to());
                }
                long origin = data.originNanos();
                long localOrigin = origin == OriginTimeline.NO_ORIGIN ? origin : source.toLocalNanos(origin);

                receiver.acceptLive(this, segment, localOrigin, data.isRevision());
            }
            case FeedMessage.Progress progress -> {
                hasAnswered = true;
                hasEverAnswered = true;
                stableFrontier = progress.stableFrontier();
                liveFrontier = progress.liveFrontier();
                stalledOn = progress.stalledOn();
                absentWeight = progress.absentWeight();
                lastBusyNanos = isBusy ? endpoint.monotonicNanos() : lastBusyNanos;
                isBusy = progress.isBusy();
                receiver.acceptProgress(progress.skippedSegments());
            }
            case FeedMessage.Confirm confirmation -> {
                stableFrontier = Math.max(stableFrontier, confirmation.span().to());
                receiver.acceptConfirmation(confirmation);
            }
            case FeedMessage.Replaced replaced -> receiver.recordSpanEnd(replaced.boundary());
            case FeedMessage.Failed failed -> failure = failed.reason().isNone() ? null : failed.reason();
            case FeedMessage unexpected -> throw reader.createError("unexpected " + unexpected + " on a live session");
        }
    }

    @Override
    public void onClose(Session closed) {
        closeNanos = endpoint.monotonicNanos();
        isSubscriptionDeferred = false;
        reopenNanos = Long.MIN_VALUE / 2;

        hasAnswered = false;
        stableFrontier = Timestamps.BEGINNING;
        liveFrontier = Timestamps.BEGINNING;
        retainedFrom = Timestamps.BEGINNING;
        failure = null;
        hasDeliveredSegment = false;
    }
}

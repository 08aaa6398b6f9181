package org.australis.dataflow.exchange;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.LabelCodec;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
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

    private static final Logger LOG = LoggerFactory.getLogger(Upstream.class);

    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private final String nodeName;
    private final Service service;

    private final Session session;
    private final long createdNanos;
    private final LabelCodec labels = new LabelCodec();
    private boolean hasAnswered;
    private boolean hasEverAnswered;
    private long stableFrontier = Timestamps.BEGINNING;
    private long liveFrontier = Timestamps.BEGINNING;
    private long retainedFrom = Timestamps.BEGINNING;
    private boolean isRefusalFinal;
    private long lostEnd = Timestamps.BEGINNING;
    private long nextFetchNanos;

    private Label newestLabel = Label.STABLE;
    private boolean isBehind;
    private List<MissingInput> stalledOn = List.of();
    private @Nullable StopReason failure;

    /** {@code service} is {@code FEED} for a replica, or {@code FALLBACK} for a fallback head. */
    Upstream(FeedReceiver receiver, Endpoint endpoint, String nodeName, Service service) {
        this.service = service;

        this.receiver = receiver;
        this.endpoint = endpoint;
        this.nodeName = nodeName;
        createdNanos = endpoint.monotonicNanos();
        session = endpoint.messenger().connect(nodeName, service, TrafficClass.LIVE, this);
        receiver.configureSession(session);
    }

    void keepStandbyRelays() {
        session.keepStandbyRelays();
    }

    String getNodeName() {
        return nodeName;
    }

    Service getService() {
        return service;
    }

    boolean isFallbackHead() {
        return service == Service.FALLBACK;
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

    /** Returns whether the replica's newest segment has all input of a version with {@code label}, and more. */
    boolean hasMoreInputThan(Label label) {
        long from = Timestamps.subtract(liveFrontier, 1);
        return label.lacksInputOf(newestLabel, from, liveFrontier) && !lacksInputOf(label);
    }

    /** Returns whether the replica's newest segment may lack input of a version with {@code label}. */
    boolean lacksInputOf(Label label) {
        return newestLabel.lacksInputOf(label, Timestamps.subtract(liveFrontier, 1), liveFrontier);
    }

    /** Returns the fragments on which the replica is stalled, or which its newest segment omits. */
    List<MissingInput> listAbsentFragments() {
        List<MissingInput> missing = stalledOn.isEmpty() ? newestLabel.missing() : stalledOn;
        return missing.isEmpty()
                ? missing
                : missing.stream().filter(MissingInput::isAbsentFragment).toList();
    }

    /** Decodes a message of any session to this producer. A fallback head must not affect the record. */
    FeedMessage readMessage(WireReader reader, LabelCodec sessionLabels) {
        FeedMessage message = FeedMessage.read(reader, sessionLabels);
        if (isFallbackHead() && !isTentative(message)) {
            throw reader.createError("the fallback head on " + nodeName + " has sent " + message);
        }
        return message;
    }

    private static boolean isTentative(FeedMessage message) {
        return switch (message) {
            case FeedMessage.Data data -> !data.segment().isStable();
            case FeedMessage.Status status -> status.stableFrontier() == Timestamps.BEGINNING;
            case FeedMessage.Confirm _, FeedMessage.Replaced _ -> false;
            default -> true;
        };
    }

    Label getNewestLabel() {
        return newestLabel;
    }

    boolean isBehind() {
        return isBehind;
    }

    boolean isStalledOnSources() {
        return !stalledOn.isEmpty()
                && stalledOn.stream().allMatch(input -> input.fragment().isEmpty());
    }

    List<MissingInput> getStalledOn() {
        return stalledOn;
    }

    @Nullable
    StopReason getFailure() {
        return failure;
    }

    /** Returns whether the first answer may still be on its way: a connection and a subscription take two round trips. */
    boolean isConnecting() {
        return !hasEverAnswered
                && endpoint.monotonicNanos() - createdNanos
                        < 2 * endpoint.timeouts().failureTimeoutNanos();
    }

    boolean isResponsive() {
        return hasAnswered && session.getSilenceNanos() < endpoint.timeouts().failureTimeoutNanos();
    }

    /** A fetch outlasts a short silence, since it is costly to repeat. */
    boolean canContinueFetch() {
        return hasAnswered && session.getSilenceNanos() < getFetchTimeoutNanos();
    }

    /** Returns whether the replica answers, and gets input or expects none. */
    boolean isProducing() {
        return isResponsive() && stalledOn.isEmpty() && failure == null;
    }

    boolean acceptsFetch() {
        return canContinueFetch() && endpoint.monotonicNanos() >= nextFetchNanos;
    }

    /** Suspends fetches from this replica for a moment, so that another gets its turn. */
    void recordFailedFetch(long newRetainedFrom, boolean isFinal) {
        isRefusalFinal = isFinal;
        retainedFrom = newRetainedFrom;
        nextFetchNanos = endpoint.monotonicNanos() + getFetchTimeoutNanos();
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
        receiver.subscribe(this);
    }

    @Override
    public void onMessage(Session source, WireReader reader) {
        FeedMessage message = readMessage(reader, labels);
        if (LOG.isTraceEnabled()) {
            LOG.trace("{} from {}: {}", receiver.getFeedId(), nodeName, message);
        }
        switch (message) {
            case FeedMessage.Data data -> {
                Segment segment = data.segment();
                if (segment.to() > liveFrontier) {
                    liveFrontier = segment.to();
                    newestLabel = segment.getLabel();
                }
                if (segment.isStable()) {
                    stableFrontier = Math.max(stableFrontier, segment.to());
                }

                receiver.acceptLive(segment, convertOrigin(data.originNanos()));
            }
            case FeedMessage.Status status -> {
                hasAnswered = true;
                hasEverAnswered = true;
                stableFrontier = status.stableFrontier();
                liveFrontier = status.liveFrontier();
                stalledOn = status.stalledOn();
                isBehind = status.isBehind();
                receiver.recordInputOrigin(convertOrigin(status.inputOriginNanos()));
                receiver.acceptProgress(
                        status.skippedSegments() && (!isFallbackHead() || liveFrontier != Timestamps.BEGINNING));
            }
            case FeedMessage.InputOrigin input -> receiver.recordInputOrigin(convertOrigin(input.originNanos()));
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

        hasAnswered = false;
        stableFrontier = Timestamps.BEGINNING;
        liveFrontier = Timestamps.BEGINNING;
        retainedFrom = Timestamps.BEGINNING;
        failure = null;
    }

    private long getFetchTimeoutNanos() {
        return endpoint.timeouts().sessionTimeoutNanos() / 3;
    }

    private long convertOrigin(long originNanos) {
        return originNanos == OriginTimeline.NO_ORIGIN ? originNanos : session.toLocalNanos(originNanos);
    }
}

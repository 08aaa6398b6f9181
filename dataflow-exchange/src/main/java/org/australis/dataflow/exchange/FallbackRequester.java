package org.australis.dataflow.exchange;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.jspecify.annotations.Nullable;

/**
 * A subscriber's session to a fallback head. It opens while no replica of the last stage has a whole chain, and closes once a replica has all
 * input of the head. The host decides whether the head starts. If it refuses or is silent, the next one is asked.
 *
 * <p>The head only supplies tentative versions. It never counts as a replica for what the record retains, or for its failure or end.
 */
final class FallbackRequester {
    private final FeedReceiver receiver;
    private final Endpoint endpoint;

    private List<String> hosts = List.of();
    private long maxDelayNanos;
    private int hostIndex;
    private @Nullable Upstream head;

    /** When the head's session was requested, or the head last answered. */
    private long lastAnswerNanos;

    private long requestNanos;

    /** The head's live frontier at {@link #sampleNanos}. A replica that has reached it is about as fresh as the head. */
    private long sampledFrontier;

    private long sampleNanos;

    /** The end of the newest output that has omitted no fragment. */
    private long chainFrontier = Timestamps.BEGINNING;

    FallbackRequester(FeedReceiver receiver, Endpoint endpoint) {
        this.receiver = receiver;
        this.endpoint = endpoint;
    }

    /** An open session stays with its host, which has the state of the head. */
    void setHosts(List<String> nodeNames, long queryMaxDelayNanos) {
        hosts = nodeNames;
        maxDelayNanos = queryMaxDelayNanos;
    }

    /** Returns null while no head is requested. */
    @Nullable
    Upstream findHead() {
        return head;
    }

    long getChainFrontier() {
        return chainFrontier;
    }

    void recordSegment(Segment segment) {
        if (segment.to() > chainFrontier && segment.missing().stream().noneMatch(MissingInput::isAbsentFragment)) {
            chainFrontier = segment.to();
        }
    }

    void poll(List<Upstream> replicas) {
        Upstream current = head;
        if (hosts.isEmpty() || receiver.hasReachedSpanEnd()) {
            close();
        } else if (current == null) {
            hostIndex = 0;
            if (lacksChain(replicas)) {
                requestHead();
            }
        } else if (current.isProducing() ? isSuperseded(current, replicas) : !lacksChain(replicas)) {
            close();
        } else if (hasFailed(current)) {
            hostIndex++;
            requestHead();
        }
    }

    void close() {
        if (head != null) {
            head.close();
            head = null;
        }
    }

    private void requestHead() {
        close();
        requestNanos = endpoint.messenger().getObserverNanos();
        lastAnswerNanos = requestNanos;
        sampleNanos = Long.MIN_VALUE;
        head = new Upstream(receiver, endpoint, hosts.get(hostIndex % hosts.size()), Service.FALLBACK);
    }

    /** A failed replica has its reason in the catalog, where it also stops a head. */
    private static boolean lacksChain(List<Upstream> replicas) {
        for (Upstream replica : replicas) {
            if (replica.isResponsive()
                    ? replica.getFailure() != null
                            || replica.listAbsentFragments().isEmpty()
                    : replica.isConnecting()) {
                return false;
            }
        }
        return !replicas.isEmpty();
    }

    private boolean isSuperseded(Upstream current, List<Upstream> replicas) {
        if (endpoint.monotonicNanos() - maxDelayNanos > sampleNanos) {
            sampleNanos = endpoint.monotonicNanos();
            sampledFrontier = current.getLiveFrontier();
        }
        return replicas.stream()
                .anyMatch(replica -> replica.isProducing()
                        && replica.getLiveFrontier() >= sampledFrontier
                        && !replica.lacksInputOf(current.getNewestLabel()));
    }

    /** Another host would have to warm up, so a head is given two failure timeouts more than a replica. */
    private boolean hasFailed(Upstream current) {
        long now = endpoint.messenger().getObserverNanos();
        lastAnswerNanos = current.isResponsive() ? now : lastAnswerNanos;
        return current.getFailure() != null
                ? now - requestNanos > endpoint.timeouts().retryIntervalNanos()
                : now - lastAnswerNanos > 2 * endpoint.timeouts().failureTimeoutNanos();
    }
}

package org.australis.dataflow.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.core.io.Timeouts;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a consumer's sessions to the replicas of one producer, and decides which of them send segments. The others are on
 * standby, and report only their condition. A session to a scan starts it. See journal/scan-replicas.md.
 *
 * <table>
 * <caption>Under {@link FeedReceiver.Mode#FIRST_HEALTHY}, beginning with a session to the first replica</caption>
 * <tr><th>Event<th>Action
 * <tr><td>Every replica with a session is unreachable or stalled<td>A session to the next opens.
 * <tr><td>The active replica begins to lack input, or its link is slow<td>The others are on standby for a comparison.
 * <tr><td>Another replica lacks less input, has a faster link, or alone is not busy<td>It becomes active.
 * <tr><td>An earlier replica has been healthy for the session timeout<td>It becomes active.
 * <tr><td>The newly active replica has delivered a segment<td>Earlier ones go on standby, and later sessions close.
 * </table>
 *
 * <p>Invariant: a session opens because a replica is busy only by {@link #requestComparison}, at intervals that double.
 */
final class ReplicaSelector {
    private final FeedReceiver receiver;
    private final Endpoint endpoint;
    private final Feed feed;
    private final FeedReceiver.Mode mode;
    private final Timeouts timeouts;
    private List<String> replicaNames = List.of();
    private List<Upstream> upstreams = List.of();
    private List<Upstream> activeUpstreams = List.of();
    private int previousAbsentWeight;
    private long comparisonEndNanos = Long.MIN_VALUE;
    private long nextRequestNanos = Long.MIN_VALUE / 2;
    private long requestIntervalNanos;

    ReplicaSelector(FeedReceiver receiver, Endpoint endpoint, Feed feed, FeedReceiver.Mode mode) {
        this.receiver = receiver;
        this.endpoint = endpoint;
        this.feed = feed;
        this.mode = mode;
        timeouts = endpoint.timeouts();
    }

    List<Upstream> getUpstreams() {
        return upstreams;
    }

    List<Upstream> getActiveUpstreams() {
        return activeUpstreams;
    }

    /**
     * Returns the replicas from which stable output is fetched. While none can deliver, that includes those on standby, since one
     * that is stalled, has failed or has refused a fetch may be the only one that has it. They then take turns.
     */
    List<Upstream> listStableSources() {
        if (mode == FeedReceiver.Mode.ALL_REPLICAS || upstreams.stream().anyMatch(this::canDeliver)) {
            return activeUpstreams;
        }
        return upstreams.stream()
                .sorted(Comparator.comparingLong(Upstream::getNextFetchNanos))
                .toList();
    }

    List<String> getReplicaNames() {
        return replicaNames;
    }

    /** Returns whether there is a session to every replica. */
    boolean isComplete() {
        return upstreams.size() == replicaNames.size();
    }

    /** A replica that delivers is kept until one before it in the new order has taken over. */
    void setReplicas(List<String> nodeNames) {
        replicaNames = nodeNames;
        int count = mode == FeedReceiver.Mode.ALL_REPLICAS ? nodeNames.size() : 1;
        for (Upstream upstream : upstreams) {
            count = Math.max(count, nodeNames.indexOf(upstream.getNodeName()) + 1);
        }
        connectToFirst(count, mode == FeedReceiver.Mode.ALL_REPLICAS);
        if (activeUpstreams.isEmpty() && !upstreams.isEmpty()) {
            setActive(upstreams.getFirst(), true);
        }
    }

    void poll() {
        if (mode == FeedReceiver.Mode.ALL_REPLICAS || upstreams.isEmpty()) {
            return;
        }
        selectActiveReplica();
        // After healing, all sessions open at once. If the first replica delivers, the others close before they start
        // scans.
        for (Upstream upstream : upstreams) {
            if (!upstream.hasReopenedWithin(timeouts.failureTimeoutNanos())
                    && !upstreams.getFirst().isAwaitingAnswer()) {
                upstream.sendDeferredSubscription();
            }
        }
    }

    private void selectActiveReplica() {
        Upstream best = selectBest();
        if (best == null) {
            awaitAnyReplica();
            return;
        }
        setActive(best, true);
        // A member that has restarted does not know when its uncommitted input was sent, so it would hold
        // that input too long. Once it delivers, the others have delivered everything older.
        if (best.hasDeliveredSegment()) {
            for (Upstream upstream : activeUpstreams) {
                setActive(upstream, upstream.equals(best));
            }
            connectToFirst(needsComparison(best) ? replicaNames.size() : upstreams.indexOf(best) + 1, false);
        }
    }

    /** Puts the other replicas on standby for a comparison. In an overload they are busy too, so the interval doubles while calls continue. */
    void requestComparison() {
        long now = endpoint.monotonicNanos();
        if (now >= nextRequestNanos) {
            requestIntervalNanos = 2
                    * (now - nextRequestNanos < requestIntervalNanos
                            ? requestIntervalNanos
                            : timeouts.sessionTimeoutNanos());
            nextRequestNanos = now + requestIntervalNanos;
            comparisonEndNanos = now + timeouts.sessionTimeoutNanos() / 2;
        }
    }

    void close() {
        connectToFirst(0, false);
    }

    /** Input that one ingest member lacks may reach another. Overload also leaves gaps and delays frames, but at all of them. */
    private boolean needsComparison(Upstream best) {
        long now = endpoint.monotonicNanos();
        if ((best.isLinkSlow() || best.getAbsentWeight() > previousAbsentWeight)
                && !best.wasBusyWithin(timeouts.sessionTimeoutNanos())) {
            comparisonEndNanos = now + timeouts.sessionTimeoutNanos() / 2;
        }
        previousAbsentWeight = best.getAbsentWeight();
        return now < comparisonEndNanos;
    }

    /** After healing, all replicas return at once, so only the first may then send its history. */
    private void awaitAnyReplica() {
        if (!isComplete()
                && !upstreams.getFirst().isConnecting()
                && !upstreams.getLast().isConnecting()) {
            // If the next replica is not known to be alive, its whole region may have failed.
            boolean isNextAlive = endpoint.messenger().isResponsive(replicaNames.get(upstreams.size()));
            connectToFirst(isNextAlive ? upstreams.size() + 1 : replicaNames.size(), true);
        }
        for (Upstream upstream : upstreams) {
            setActive(
                    upstream,
                    upstream.equals(upstreams.getFirst()) || (upstream.isActive() && upstream.isConnecting()));
        }
    }

    private @Nullable Upstream selectBest() {
        long now = endpoint.monotonicNanos();
        Upstream best = null;
        boolean isSettled = false;
        for (Upstream upstream : upstreams) {
            if (!isHealthy(upstream)) {
                upstream.recordUnhealthy();
                continue;
            }
            boolean isEligible =
                    upstream.isActive() || now - upstream.getLastUnhealthyNanos() > timeouts.sessionTimeoutNanos();
            if (best == null || (isEligible && !isSettled)) {
                best = upstream;
                isSettled = isEligible;
            }
        }
        // A replica that is still connecting is given its time, since it is usually just farther away.
        Upstream first = upstreams.getFirst();
        return first.isActive() && first.isConnecting() && activeUpstreams.size() == 1 ? first : best;
    }

    private boolean isHealthy(Upstream upstream) {
        if (!canDeliver(upstream)) {
            return false;
        }
        for (Upstream other : upstreams) {
            if (!other.equals(upstream) && canDeliver(other) && isBetter(other, upstream)) {
                return false;
            }
        }
        return true;
    }

    private boolean canDeliver(Upstream upstream) {
        return upstream.isProducing(timeouts.failureTimeoutNanos())
                && upstream.getRetainedFrom() <= feed.getStableFrontier();
    }

    private boolean isBetter(Upstream first, Upstream second) {
        long ageDifference = second.getReportAgeNanos() - first.getReportAgeNanos();
        if (Math.abs(ageDifference) > timeouts.failureTimeoutNanos()) {
            return ageDifference > 0;
        }
        if (first.getAbsentWeight() != second.getAbsentWeight()
                && Math.max(first.getAbsentWeight(), second.getAbsentWeight()) != FeedMessage.Progress.NO_SEGMENT) {
            return first.getAbsentWeight() < second.getAbsentWeight();
        }
        return second.isBusy() && !first.wasBusyWithin(timeouts.failureTimeoutNanos());
    }

    private void setActive(Upstream upstream, boolean isActive) {
        if (upstream.isActive() != isActive) {
            upstream.setActive(isActive, findResumeTime());
            activeUpstreams = upstreams.stream().filter(Upstream::isActive).toList();
        }
    }

    /** While a replica delivers stable segments, the next needs to repeat none of its history. */
    private long findResumeTime() {
        return feed.getMissingAtLiveFrontier().isEmpty()
                        && activeUpstreams.stream().anyMatch(this::canDeliver)
                ? feed.getLiveFrontier()
                : feed.getStableFrontier();
    }

    private void connectToFirst(int count, boolean isActive) {
        List<String> names = replicaNames.subList(0, Math.min(count, replicaNames.size()));
        if (hasSessionsTo(names)) {
            return;
        }
        List<Upstream> obsolete = new ArrayList<>(upstreams);
        List<Upstream> selected = new ArrayList<>();
        for (String nodeName : names) {
            Upstream upstream = obsolete.stream()
                    .filter(candidate -> candidate.getNodeName().equals(nodeName))
                    .findFirst()
                    .orElseGet(() -> new Upstream(receiver, endpoint, nodeName, isActive));
            obsolete.remove(upstream);
            selected.add(upstream);
        }
        obsolete.forEach(Upstream::close);
        upstreams = selected;
        activeUpstreams = upstreams.stream().filter(Upstream::isActive).toList();
    }

    private boolean hasSessionsTo(List<String> names) {
        boolean isEqual = names.size() == upstreams.size();
        for (int index = 0; isEqual && index < names.size(); index++) {
            isEqual = names.get(index).equals(upstreams.get(index).getNodeName());
        }
        return isEqual;
    }
}

package org.australis.protocol.exchange;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Timeouts;
import org.australis.protocol.Endpoint;
import org.australis.protocol.feed.Feed;
import org.australis.protocol.feed.FeedMessage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a consumer's sessions to the replicas of one producer, and decides which of them send segments. The others are on
 * standby, and report only their condition. The first two replicas always run, so a switch between them starts nothing.
 *
 * <table>
 * <caption>Under {@link FeedReceiver.Mode#FIRST_HEALTHY}</caption>
 * <tr><th>Event<th>Action
 * <tr><td>The active replica is unreachable, stalled, or lacks more input than another<td>The other becomes active.
 * <tr><td>It is busy or on a slow link, and another is not<td>The same
 * <tr><td>The newly active replica has delivered a segment<td>The previous one goes on standby.
 * <tr><td>An earlier replica has been healthy for the session timeout<td>It becomes active.
 * <tr><td>Neither of the first two has all input<td>Sessions to the rest open, which starts them.
 * </table>
 *
 * <p>Invariant: no session opens because a replica is late.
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
        int count = mode == FeedReceiver.Mode.ALL_REPLICAS ? nodeNames.size() : FeedReceiver.RUNNING_REPLICA_COUNT;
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
            connectToFirst(
                    best.getAbsentWeight() > 0
                            ? replicaNames.size()
                            : Math.max(FeedReceiver.RUNNING_REPLICA_COUNT, upstreams.indexOf(best) + 1),
                    false);
        }
    }

    void close() {
        connectToFirst(0, false);
    }

    /** After healing, all replicas return at once, so only the first may then send its history. */
    private void awaitAnyReplica() {
        if (!isComplete()
                && !upstreams.getFirst().isConnecting()
                && !upstreams.getLast().isConnecting()) {
            connectToFirst(replicaNames.size(), true);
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

package org.australis.dataflow;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.time.Span;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.EncodedBucket;
import org.australis.dataflow.lane.FragmentOutput;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** The output feeds of a stage replica, one for each partition of its consumer, with their subscribers and their digest. */
final class ReplicaOutput {
    private final List<Feed> feeds;
    private final List<LiveBroadcaster> broadcasters;
    private final OutputDigest digest;

    /** {@code initialDigest} is that of the output before the replica's checkpoint. */
    ReplicaOutput(Endpoint endpoint, List<Feed> feeds, long initialDigest) {
        this.feeds = feeds;
        broadcasters = feeds.stream()
                .map(feed -> new LiveBroadcaster(endpoint, feed.getStableFrontier()))
                .toList();
        digest = new OutputDigest(initialDigest);
    }

    LiveBroadcaster getBroadcaster(int partition) {
        return broadcasters.get(partition);
    }

    void forEachBroadcaster(Consumer<LiveBroadcaster> action) {
        broadcasters.forEach(action);
    }

    /** Returns the latest reset that all connected replicas of some consumer partition ask for, or null. */
    @Nullable
    LineageReset findRequestedReset() {
        LineageReset latest = null;
        for (LiveBroadcaster broadcaster : broadcasters) {
            latest = LineageReset.selectLater(latest, broadcaster.findUnanimousReset());
        }
        return latest;
    }

    OutputDigest getDigest() {
        return digest;
    }

    /**
     * Stores a bucket, and pushes what is new of it.
     *
     * @param isImprovement whether it is a revision that has read all input of the version that it replaces
     */
    void publishBucket(EncodedBucket encoded, long originNanos, boolean isRevision, boolean isImprovement) {
        if (encoded.bucket().isStable()) {
            digest.addBucket(encoded.bucket());
        }
        for (int index = 0; index < feeds.size(); index++) {
            Feed feed = feeds.get(index);
            Segment segment = encoded.segments().get(index);
            if (encoded.overwritesSpan()) {
                if (!feed.overwriteSpan(segment).isEmpty()) {
                    broadcasters.get(index).publish(segment, originNanos, isRevision);
                }
                continue;
            }
            boolean isPublished = false;
            for (Segment part : isImprovement ? feed.labelAsImprovement(segment) : List.of(segment)) {
                if (part.to() > feed.getStableFrontier()
                        && (!feed.accept(part, true).isEmpty() || part.isStable())) {
                    broadcasters.get(index).publish(part, originNanos, isRevision);
                    isPublished = true;
                }
            }
            // A revision that lacks more than the stored version may still be the only one with some reachable input.
            if (!isPublished && !feed.findSpansLackingInputOf(segment).isEmpty()) {
                broadcasters.get(index).publish(segment, originNanos, isRevision);
            }
        }
    }

    /** As {@link FragmentOutput#confirm}. */
    boolean confirmSpan(Span span, long[] digests) {
        for (int index = 0; index < feeds.size(); index++) {
            if (!feeds.get(index).confirm(span, digests[index])) {
                return false;
            }
            broadcasters.get(index).publishConfirmation(span, digests[index]);
        }
        digest.addDigest(Arrays.stream(digests).sum());
        return true;
    }
}

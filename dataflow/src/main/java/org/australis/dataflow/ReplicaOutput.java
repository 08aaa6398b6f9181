package org.australis.dataflow;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.time.Span;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.EncodedBucket;
import org.australis.dataflow.stage.StageOutput;
import org.australis.transport.Endpoint;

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

    OutputDigest getDigest() {
        return digest;
    }

    /** As {@link StageOutput#publishStable}. */
    void publishStable(EncodedBucket encoded, long originNanos) {
        digest.addBucket(encoded.bucket());
        for (int index = 0; index < feeds.size(); index++) {
            Segment segment = encoded.segments().get(index);
            if (segment.to() > feeds.get(index).getStableFrontier()) {
                feeds.get(index).accept(segment, true);
                broadcasters.get(index).publish(segment, originNanos, false);
            }
        }
    }

    /** As {@link StageOutput#confirm}. */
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

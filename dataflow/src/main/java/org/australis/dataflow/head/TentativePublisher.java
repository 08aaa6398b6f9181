package org.australis.dataflow.head;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.stage.StageOutput;
import org.australis.dataflow.step.EncodedBucket;

/**
 * Publishes the output of tentative lanes. Subscribers get every version that has some input which the stored one lacks. The feed
 * stores one version of each span, for later subscribers and for confirmation, and never replaces it by one that lacks its input.
 */
final class TentativePublisher {
    private TentativePublisher() {}

    static void publishBucket(StageOutput output, EncodedBucket bucket, long originNanos) {
        for (int partition = 0; partition < bucket.segments().size(); partition++) {
            Feed feed = output.getFeeds().get(partition);
            if (bucket.bucket().to() > feed.getStableFrontier()) {
                Segment segment = bucket.segments().get(partition).slice(feed.getStableFrontier(), Timestamps.END);
                if (storeSegment(feed, segment)) {
                    output.pushTentative(partition, segment, originNanos);
                }
            }
        }
    }

    /** Returns false if the stored versions have all input of {@code segment}. */
    static boolean storeSegment(Feed feed, Segment segment) {
        List<Span> gaps = feed.findGaps(segment.from(), segment.to());
        boolean mayHaveNewInput = !gaps.isEmpty();
        for (Segment stored : feed.read(segment.from(), segment.to())) {
            Segment part = segment.slice(stored.from(), stored.to());
            if (!part.lacksInputOf(stored)) {
                feed.store(part);
            }
            mayHaveNewInput |= stored.lacksInputOf(part);
        }
        gaps.forEach(gap -> feed.accept(segment.slice(gap.from(), gap.to())));
        return mayHaveNewInput;
    }
}

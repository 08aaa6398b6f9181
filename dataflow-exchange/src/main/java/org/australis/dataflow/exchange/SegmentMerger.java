package org.australis.dataflow.exchange;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.dataflow.feed.Segment;

/**
 * A subscriber's rule for combining the versions of a span. A {@link FeedReceiver} that has one passes it every live or
 * fetched segment of every replica, and selects no version itself.
 */
@FunctionalInterface
public interface SegmentMerger {
    /**
     * Stores {@code segment} in the receiver's feed.
     *
     * @param isRevision whether the segment was fetched, or replaces a version that its replica sent earlier
     * @return the spans whose rows or absent input have changed, which includes spans that had no segment
     */
    List<Span> mergeSegment(Segment segment, boolean isRevision);
}

package org.australis.dataflow.feed;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;

/**
 * The input that a feed's tentative segments have been lacking. After a split into equal sides, the other side's version
 * lacks as much for one lookback, and changing to it would drop rows whose input was reachable all along.
 */
final class FollowedView {
    /** A view is given up when it has not continued for this much event time, which outlasts a pause of its replica. */
    private static final long MAX_LAG = 5 * Timestamps.SECOND;

    private List<MissingInput> missing = List.of();
    private long end = Timestamps.BEGINNING;

    void recordSegment(Segment segment) {
        if (segment.to() > end
                && (MissingInputs.weighAbsentInput(missing) == 0
                        || isContinuedBy(segment)
                        || segment.from() > Timestamps.add(end, MAX_LAG))) {
            missing = segment.missing();
            end = segment.to();
        }
    }

    boolean isContinuedBy(Segment segment) {
        return !MissingInputs.lacksOtherInput(segment.missing(), missing);
    }
}

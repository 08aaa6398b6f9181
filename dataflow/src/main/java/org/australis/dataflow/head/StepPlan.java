package org.australis.dataflow.head;

import org.australis.ingest.log.StreamSet;

/**
 * The next step of a lane: it reads all but {@code absentStreams} from {@code from} on. It may end before {@code limit}.
 *
 * @param needsFetch whether a tentative step reads rows that are not buffered
 * @param isLast whether the lane will wait for input at {@code limit}
 */
record StepPlan(long from, long limit, StreamSet absentStreams, boolean needsFetch, boolean isLast) {
    StepPlan limitEnd(long maxLimit) {
        return maxLimit >= limit ? this : new StepPlan(from, maxLimit, absentStreams, needsFetch, false);
    }
}

package org.australis.client.subscriber;

import java.util.List;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;

/** The state machine behind a subscription's status events. A stall overrides the state of the delivered output. */
final class StatusTracker {
    private QueryEvent.Status status = new QueryEvent.Status(FeedState.STABLE, List.of());
    private List<MissingInput> stalledOn = List.of();

    QueryEvent.Status getStatus() {
        return status;
    }

    boolean isStalled() {
        return !stalledOn.isEmpty();
    }

    /** Records why no input arrives, or an empty list if some does. Paused streams alone are no stall. */
    void recordStallCause(List<MissingInput> cause) {
        stalledOn = cause.isEmpty()
                ? cause
                : cause.stream()
                        .filter(entry -> entry.cause() != MissingInput.Cause.PAUSED)
                        .toList();
    }

    /** Derives the status from the delivered output, and returns whether its state or its absent input has changed. */
    boolean updateStatus(FeedState outputState, List<MissingInput> outputMissing) {
        QueryEvent.Status previous = status;
        status = isStalled()
                ? new QueryEvent.Status(FeedState.STALLED, stalledOn)
                : new QueryEvent.Status(outputState, outputMissing);
        return status.state() != previous.state()
                || !MissingInputs.haveSameAbsentInput(status.missing(), previous.missing());
    }
}

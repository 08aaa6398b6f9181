package org.australis.client.subscriber;

import java.util.List;
import java.util.stream.Stream;
import org.australis.core.io.Clock;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.jspecify.annotations.Nullable;

/** The state machine behind a subscription's status events. */
final class StatusTracker {
    private enum Phase {
        /** The delivered output determines the status. */
        FLOWING,
        STALLED,
        /** Some input has returned. Until output of newer input shows which, all of the stall's causes stay listed. */
        RESUMING
    }

    private final Clock clock;
    private Phase phase = Phase.FLOWING;
    private QueryEvent.Status status = new QueryEvent.Status(FeedState.STABLE, List.of());
    private List<MissingInput> stalledOn = List.of();
    private @Nullable MissingInput backlog;
    private long resumptionNanos;

    /** The unreachable fragments, or null unless a fallback head has output. */
    private @Nullable List<MissingInput> fallbackCause;

    StatusTracker(Clock clock) {
        this.clock = clock;
    }

    QueryEvent.Status getStatus() {
        return status;
    }

    boolean isStalled() {
        return phase == Phase.STALLED;
    }

    /** Records why no input arrives, or an empty list if some does. Paused streams are listed only if no other input is absent. */
    void recordStallCause(List<MissingInput> report) {
        List<MissingInput> cause = MissingInputs.mergeSilentInput(report);
        boolean isPaused = !cause.isEmpty() && cause.stream().allMatch(StatusTracker::isPaused);
        if (isPaused || MissingInputs.hasAbsentInput(cause)) {
            phase = Phase.STALLED;
            stalledOn =
                    cause.stream().filter(entry -> isPaused || !isPaused(entry)).toList();
        } else if (phase == Phase.STALLED) {
            // A pause leaves nothing to correct.
            phase = stalledOn.stream().allMatch(StatusTracker::isPaused) ? Phase.FLOWING : Phase.RESUMING;
            resumptionNanos = clock.monotonicNanos();
        }
    }

    private static boolean isPaused(MissingInput input) {
        return input.cause() == MissingInput.Cause.PAUSED;
    }

    /** Records that the newest output is older than {@code max_delay} although input arrives, or with null that it is not. */
    void recordBacklog(@Nullable MissingInput newBacklog) {
        backlog = newBacklog;
    }

    void recordFallbackCause(@Nullable List<MissingInput> absentFragments) {
        fallbackCause = absentFragments;
    }

    /** Records that the delivered output accounts for the input that was sent by {@code originNanos}. */
    void recordDeliveredOrigin(long originNanos) {
        if (phase == Phase.RESUMING && originNanos > resumptionNanos) {
            phase = Phase.FLOWING;
        }
    }

    /** Derives the status from the delivered output, and returns whether its state or its absent input has changed. */
    boolean updateStatus(FeedState outputState, List<MissingInput> outputMissing) {
        QueryEvent.Status previous = status;
        status = switch (phase) {
            case FLOWING ->
                outputState == FeedState.STABLE && backlog != null
                        ? new QueryEvent.Status(FeedState.CORRECTING, List.of(backlog))
                        : new QueryEvent.Status(outputState, outputMissing);
            case STALLED -> new QueryEvent.Status(FeedState.STALLED, stalledOn);
            case RESUMING ->
                new QueryEvent.Status(
                        outputState == FeedState.STABLE ? FeedState.CORRECTING : outputState,
                        MissingInputs.merge(Stream.concat(stalledOn.stream(), outputMissing.stream())
                                .toList()));
        };
        boolean isStable = status.state() == FeedState.STABLE;
        // No stable output can follow while a fragment is unreachable, also before the head has delivered anything.
        if (fallbackCause != null && phase != Phase.STALLED && !(isStable && fallbackCause.isEmpty())) {
            status = new QueryEvent.Status(
                    isStable ? FeedState.TENTATIVE : status.state(),
                    MissingInputs.merge(Stream.concat(fallbackCause.stream(), status.missing().stream())
                            .toList()),
                    true);
        }
        return status.state() != previous.state()
                || status.fallback() != previous.fallback()
                || !MissingInputs.haveSameAbsentInput(status.missing(), previous.missing());
    }
}

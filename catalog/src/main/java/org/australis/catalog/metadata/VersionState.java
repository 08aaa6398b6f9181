package org.australis.catalog.metadata;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.australis.core.time.Timestamps;

/**
 * The stored state of one version of a query. {@link #allowsTransition} is the table of transitions:
 *
 * <pre>
 * Running  -> Draining   DROP QUERY, or a replacement that accepts the gap after a failure
 * Running  -> Ended      the record is durable up to the end of the span, or the version is lost or cancelled
 * Draining -> Draining   REPORTING, then optionally FENCING, then FINAL
 * Draining -> Ended      the record is durable up to the final end
 * Ended    -> Ended      a repair or RESUME moves the end
 * Released -> Ended      the replicas have reported the end
 * </pre>
 *
 * A version holds its input and all stages until it has ended, and only the last stage afterwards. A replaced version stays
 * {@code Running} until its record reaches the end of its span. A failure is a fact of single replicas: see {@link QueryFailures}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface VersionState {
    /** The version computes its whole span. */
    record Running() implements VersionState {}

    /**
     * The version is dropped, and its record is not yet durable on every replica. The replicas stop at different frontiers, so it
     * runs until each has reached the furthest one.
     *
     * @param end the furthest stable frontier that a replica of the record has reported, or the time of a fence
     * @param maxEnd the {@link QueryFailures#findRecordEnd} at the drop
     */
    record Draining(Phase phase, long end, long maxEnd) implements VersionState {
        /** What is known of the end. A drain never returns to an earlier phase. */
        public enum Phase {
            /** The reports of the replicas can determine the end. */
            REPORTING,
            /** The replicas cannot tell how much was delivered, so only a fence determines the end. */
            FENCING,
            /** No stable output beyond the end has been or can be delivered. */
            FINAL
        }

        public boolean isEndFinal() {
            return phase == Phase.FINAL;
        }

        public boolean needsFence() {
            return phase == Phase.FENCING;
        }

        /** Returns whether the query had failed at {@code maxEnd}, so that the drain computes nothing for the input after it. */
        public boolean endsAtFailure() {
            return maxEnd != Timestamps.END;
        }

        public Draining withPhase(Phase nextPhase, long nextEnd) {
            return new Draining(nextPhase, nextEnd, maxEnd);
        }
    }

    /**
     * The version has released its input. The components suffice to compute its record again.
     *
     * @param end the end of the version's record
     * @param maxEnd the time up to which output may have been delivered. It is after {@code end} if the version failed in its drain.
     * @param streamCounts how many streams the table of each scan had then, or 0 if that is unknown. Later ones can have rows
     *     before {@code end}, which the record lacks.
     * @param endsAtFailure whether the version had failed at {@code maxEnd} before it was dropped or, if it is a repair, has failed at all
     */
    record Ended(long end, long maxEnd, List<Integer> streamCounts, boolean endsAtFailure) implements VersionState {
        public Ended withEnd(long newEnd) {
            return new Ended(Math.min(newEnd, maxEnd), maxEnd, streamCounts, endsAtFailure);
        }

        public Ended withEndAtFailure(boolean newEndsAtFailure) {
            return new Ended(end, maxEnd, streamCounts, newEndsAtFailure);
        }
    }

    /** The version has released its input under a release that stored neither the end of its record nor its streams. */
    record Released() implements VersionState {}

    default boolean allowsTransition(VersionState next) {
        return switch (next) {
            case Running _, Released _ -> equals(next);
            case Draining drain ->
                this instanceof Running
                        || (this instanceof Draining current
                                && drain.phase().compareTo(current.phase()) >= 0
                                && drain.end() >= current.end());
            case Ended _ -> true;
        };
    }
}

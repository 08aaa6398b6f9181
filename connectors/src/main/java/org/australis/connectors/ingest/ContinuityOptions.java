package org.australis.connectors.ingest;

import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * What the user has said about how an input relates to what its streams have.
 *
 * @param gapPolicy null for the default, under which files declare a gap empty and live input holds it
 * @param overlap null if only the rows can tell
 * @param completeFrom the time from which the input has every row, or END
 * @param isCompleteFromBoundary whether the input has every row that its streams lack from their boundaries on
 * @param skipsCommittedSpans whether the input is sent although it has other rows for a committed span
 */
public record ContinuityOptions(
        @Nullable GapPolicy gapPolicy,
        @Nullable Overlap overlap,
        long completeFrom,
        boolean isCompleteFromBoundary,
        boolean skipsCommittedSpans) {
    /** What becomes of a span that no input is known to cover. */
    public enum GapPolicy {
        /** It stays a hole. */
        HOLD,
        ABANDON
    }

    /** What it means that a row equals one that an earlier input has left in the spool. */
    public enum Overlap {
        /** It is the same row. */
        REPEAT,
        /** It is another row. */
        CONTINUE
    }

    boolean declaresStart() {
        return isCompleteFromBoundary || completeFrom != Timestamps.END;
    }

    /** Returns these options of an earlier command, completed by those of the {@code current} one. */
    ContinuityOptions completeWith(ContinuityOptions current) {
        return new ContinuityOptions(
                gapPolicy,
                overlap != null ? overlap : current.overlap,
                completeFrom,
                isCompleteFromBoundary,
                skipsCommittedSpans);
    }
}

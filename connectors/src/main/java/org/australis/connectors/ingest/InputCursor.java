package org.australis.connectors.ingest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import org.australis.connectors.ingest.ContinuityOptions.Overlap;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/**
 * Where the next run of an input continues. A spool stores it in one record with the rows before it, so each line is parsed once.
 *
 * @param key the absolute path of a followed file, or the name of a {@link Capture}
 * @param sequenceNumber orders the cursors of one key
 * @param inputId identifies a sequence of lines that has been read without a gap
 * @param followsGap whether lines before that sequence may be missing
 * @param overlap how that sequence relates to the rows that earlier ones have left, or null if that is unknown
 * @param precedingBoundary the latest one that the earlier sequences of a followed file have reached, or null
 * @param precedingStart the time from which those have read every row up to {@code precedingBoundary}, or null if none is known
 *     or needed
 * @param isRejected whether that sequence has contradicted the record, so that rows before the cursor are not sent; omitted if false
 */
record InputCursor(
        String key,
        long sequenceNumber,
        String inputId,
        boolean followsGap,
        @Nullable Overlap overlap,
        ReadState state,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long precedingBoundary,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long precedingStart,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isRejected) {
    InputCursor(
            String key,
            long sequenceNumber,
            String inputId,
            boolean followsGap,
            @Nullable Overlap overlap,
            ReadState state) {
        this(key, sequenceNumber, inputId, followsGap, overlap, state, null, null, false);
    }

    static InputCursor decodeCursor(String text) {
        return Json.decode(text.getBytes(StandardCharsets.UTF_8), InputCursor.class);
    }

    /** Returns this cursor if nothing has changed. */
    InputCursor advanceCursor(Continuity input, ReadState newState) {
        Long newPrecedingStart = input.comparisonCoversOlderRows() ? null : precedingStart;
        return newState.equals(state)
                        && input.followsGap() == followsGap
                        && input.getOverlap() == overlap
                        && Objects.equals(newPrecedingStart, precedingStart)
                ? this
                : new InputCursor(
                        key,
                        sequenceNumber + 1,
                        inputId,
                        input.followsGap(),
                        input.getOverlap(),
                        newState,
                        precedingBoundary,
                        newPrecedingStart,
                        false);
    }

    /** Returns the next cursor, from which no run continues. */
    InputCursor withRejection() {
        return new InputCursor(
                key, sequenceNumber + 1, inputId, followsGap, overlap, state, precedingBoundary, precedingStart, true);
    }

    /** Returns BEGINNING if no earlier sequence has had a boundary. */
    long findPrecedingBoundary() {
        return Objects.requireNonNullElse(precedingBoundary, Timestamps.BEGINNING);
    }

    /** Returns the time from which this sequence and the earlier ones have read every row, or END. */
    long findCompleteStart() {
        DisorderFilter.State times = state.times();
        long gapEnd = followsGap ? Math.max(times.precedingRowsEnd(), findPrecedingBoundary()) : Timestamps.BEGINNING;
        return times.lostSpans().stream().mapToLong(Span::to).reduce(gapEnd, Math::max);
    }

    /** Returns a time by which no line of the sequence had arrived, apart from those that its first run has found. */
    long findStartTime() {
        return followsGap ? Timestamps.BEGINNING : RunDirectory.parseCreationTime(inputId);
    }

    String encodeCursor() {
        return new String(Json.encode(this), StandardCharsets.UTF_8);
    }
}

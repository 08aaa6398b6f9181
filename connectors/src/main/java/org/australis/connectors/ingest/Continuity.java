package org.australis.connectors.ingest;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.australis.connectors.ingest.ContinuityOptions.Overlap;
import org.australis.connectors.ingest.IngestOptions.Mode;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Decides from which time an input has every row of a span that a stream lacks. Nothing before that time is sent, so no span is
 * declared complete without a proof or the user's word.
 */
final class Continuity {
    private final Mode mode;
    private final ContinuityOptions options;
    private final long maxDisorderNanos;

    /** Where the rows of the earlier inputs of the run's streams begin. */
    private final Set<Long> earlierInputStarts = new HashSet<>();

    /** Earlier runs of this input have consumed rows before this time, so this run has only a part of them. */
    private final long resumedRowsEnd;

    /** A row of a followed file before this time is late for the content that a break has ended. */
    private final long precedingBoundary;

    private final @Nullable InputCursor startCursor;
    private @Nullable String inputId;
    private @Nullable Overlap overlap;
    private boolean followsGap;
    private boolean declaresGapsEmpty;
    /** Whether the input has ended without a row, a marker or a final boundary, so that held rows set its end. */
    private boolean endsAtHeldRows;

    private long latestGapEnd = Timestamps.BEGINNING;
    private boolean mayFeedRepeat = true;
    private List<Span> lostSpans;
    private long earliestRowTime;

    /** The time of the earliest row that this run has the cluster compare, or END. The outcome of an earlier run's comparison is unknown. */
    private long comparedRowTime = Timestamps.END;

    private long completeFrom = Timestamps.END;
    private long startBoundary = Timestamps.END;
    private long inputEnd = Timestamps.END;
    private long resumeTime = Timestamps.BEGINNING;

    /** The boundary at which the run ends, once that is known. */
    private long finalBoundary = Timestamps.END;

    /** Files fill a hole only between their markers, since another file may have the rest of a block. */
    private long fillEnd = Timestamps.END;

    /** {@code maxDisorderNanos} is END if unlimited. */
    Continuity(Mode mode, ContinuityOptions options, long maxDisorderNanos, @Nullable InputCursor cursor) {
        this.maxDisorderNanos = maxDisorderNanos;
        this.mode = mode;
        this.options = options;
        startCursor = cursor;
        DisorderFilter.State times =
                cursor == null ? DisorderFilter.State.INITIAL : cursor.state().times();
        earliestRowTime = times.earliestTime();
        lostSpans = times.lostSpans();
        // A followed file has a lost span only because it has contradicted the record.
        boolean contradictsRecord = mode == Mode.FOLLOWED_FILE && !lostSpans.isEmpty();
        resumedRowsEnd = contradictsRecord ? Timestamps.END : Timestamps.add(times.latestTime(), 1);
        inputId = cursor != null
                ? cursor.inputId()
                : mode == Mode.REDIRECTED_FILE ? RunDirectory.createUniqueName() : null;
        precedingBoundary = cursor == null ? Timestamps.BEGINNING : cursor.findPrecedingBoundary();
        followsGap = cursor != null && cursor.followsGap();
        overlap = cursor != null && cursor.overlap() != null ? cursor.overlap() : options.overlap();
        declaresGapsEmpty = mode.isFinite() && options.gapPolicy() == null;
    }

    void addStream(ResumePoint point) {
        point.history().emptySpans().forEach(span -> earlierInputStarts.add(span.to()));
        latestGapEnd = Math.max(latestGapEnd, point.gapEnd());
    }

    /** Returns what finds where the input covers a stream that it takes over from an unrelated one. */
    PrecedingRows createTakeover() {
        return new PrecedingRows(maxDisorderNanos, Timestamps.END, false);
    }

    void recordFinalBoundary(long boundary) {
        finalBoundary = boundary;
    }

    /** Call it after each read. {@code earliestHeldTime} is that of the input's earliest unsent row. */
    void recordRead(RowFeed feed, long earliestHeldTime) {
        earliestRowTime = Math.min(earliestRowTime, earliestHeldTime);
        completeFrom = mode.isFinite() ? earliestRowTime : feed.getCompleteFrom();
        startBoundary = feed.getStartBoundary();
        resumeTime = feed.getResumeTime();
        fillEnd = mode == Mode.FILES && startBoundary != Timestamps.END ? feed.getBoundary() : Timestamps.END;
        mayFeedRepeat = feed.mayRepeatInput();
        lostSpans = feed.listLostSpans();
        inputId = mode == Mode.TOPIC ? feed.getInputId() : inputId;
    }

    /** Declares that the input's rows and markers end at {@code time}. Input without any says only what {@code --until} or {@code --close} says. */
    void recordEnd(long time, boolean hasFinalBoundary) {
        fillEnd = hasFinalBoundary ? Timestamps.END : fillEnd;
        if (time != Timestamps.BEGINNING) {
            inputEnd = time;
        } else if (hasFinalBoundary) {
            declaresGapsEmpty = true;
        } else {
            endsAtHeldRows = true;
        }
    }

    /** Records that the input has a row of a present span. Unless it repeats that span, the cluster refuses it. */
    void recordRepetition(long time) {
        overlap = Objects.requireNonNullElse(overlap, Overlap.REPEAT);
        if (overlap == Overlap.REPEAT && !options.skipsCommittedSpans()) {
            comparedRowTime = Math.min(comparedRowTime, time);
        }
    }

    /** Returns whether the run has the cluster compare each row of a present span. After a break, such a row may be late instead. */
    boolean comparesRows() {
        return !followsGap && overlap != Overlap.CONTINUE && !options.skipsCommittedSpans();
    }

    boolean isOverlapAmbiguous(ResumePoint point) {
        return overlap == null && !followsGap && mayRepeat() && earliestRowTime < point.heldEnd();
    }

    /** Records that the input leaves a gap after the boundary of {@code point}. Throws if the user may know that it repeats the held rows. */
    void recordGap(ResumePoint point) {
        if (isOverlapAmbiguous(point)) {
            throw new AmbiguousOverlapException(earliestRowTime);
        }
        followsGap = true;
    }

    /**
     * Returns the time from which the input has every row that a stream lacks from {@code start} on.
     *
     * @param start that of a hole, or the boundary of {@code point}
     * @param followsRows whether the span before {@code start} is present or sent
     * @param takeover null unless the input has got the stream from an unrelated one, which may have had it while this one ran
     */
    long findCoveredFrom(ResumePoint point, long start, boolean followsRows, @Nullable PrecedingRows takeover) {
        long from = findInputStart(point, start, followsRows);
        boolean ranConcurrently = from <= start || earliestRowTime < point.heldEnd();
        if (takeover == null || start < point.boundary() || !ranConcurrently || options.isCompleteFromBoundary()) {
            return from;
        }
        return Math.max(from, Math.min(options.completeFrom(), Math.min(takeover.getEnd(), inputEnd)));
    }

    private long findInputStart(ResumePoint point, long start, boolean followsRows) {
        // After a known break, an early row may be late, or one of an incomplete block. It counts only if it is
        // compared.
        boolean beginsWithProducer = (!followsGap && mode != Mode.TOPIC) || options.overlap() == Overlap.REPEAT;
        boolean isCompared = comparedRowTime != Timestamps.END;
        long rowsFrom = findRowsStart();
        boolean followsEmptySpan = point.history().emptySpans().stream().anyMatch(span -> span.to() == start);
        // A row within --max-disorder of the start may have been written after a row that the stream lacks.
        boolean precedesAllRows = mode.isFinite()
                || Timestamps.add(earliestRowTime, maxDisorderNanos) < start
                || maxDisorderNanos == Timestamps.END
                || earlierInputStarts.contains(earliestRowTime)
                || options.overlap() == Overlap.REPEAT;
        boolean beginsBefore =
                earliestRowTime < start && followsRows && precedesAllRows && (beginsWithProducer || isCompared);
        boolean mayBeginLate = !isCompared && mayBeLate(point, earliestRowTime);
        // A row exactly at the boundary may be any row of its block.
        boolean beginsHole = earliestRowTime == start && start < point.boundary();
        if (mayRepeat()
                && ((beginsBefore && !mayBeginLate) || (beginsHole && (beginsWithProducer || followsEmptySpan)))) {
            return start;
        }
        // A restarted producer may begin with an old marker, so only a row or a topic's offsets reach into a hole.
        boolean needsRow = start < point.boundary() && mode != Mode.TOPIC;
        if (startBoundary <= start && followsRows && !needsRow) {
            return start;
        }
        if (start < point.boundary()) {
            long from = mode == Mode.FILES && startBoundary != Timestamps.END ? startBoundary : rowsFrom;
            return Math.min(options.completeFrom(), needsRow ? Math.max(from, earliestRowTime) : from);
        }
        if (hasExtendedStream(point)
                || (options.overlap() == Overlap.REPEAT && earliestRowTime < point.heldEnd() && !mayBeginLate)) {
            return Math.max(start, resumeTime);
        }
        long provenFrom = Math.min(findProvenStart(), findOlderRowsStart(point));
        boolean isDeclared = declaresGapsEmpty || options.isCompleteFromBoundary() || (point.isUnused() && !followsGap);
        // Held rows within a gap of one stream declare nothing for another.
        long gapEnd = endsAtHeldRows ? latestGapEnd : point.gapEnd();
        long declaredFrom = Math.max(point.sentEnd(), Math.min(gapEnd, finalBoundary));
        return isDeclared ? Math.min(provenFrom, declaredFrom) : provenFrom;
    }

    private long findRowsStart() {
        return comparedRowTime != Timestamps.END && mode == Mode.FOLLOWED_FILE
                ? Math.min(completeFrom, Timestamps.add(comparedRowTime + 1, maxDisorderNanos))
                : completeFrom;
    }

    /** Returns the time after which the input has every row, whatever has preceded it. */
    private long findProvenStart() {
        return Math.min(options.completeFrom(), Math.min(findRowsStart(), inputEnd));
    }

    /**
     * Returns the time from which a file has every row of a new stream up to {@link #precedingBoundary}, or END. Its first row is either
     * late, and then the unread rows are after that boundary, or it bounds them itself.
     */
    private long findOlderRowsStart(ResumePoint point) {
        long start = findOlderRowsStart();
        return start != Timestamps.END
                        && point.boundary() <= precedingBoundary
                        && (point.isUnused() || hasExtendedStream(point))
                ? start
                : Timestamps.END;
    }

    private long findOlderRowsStart() {
        Long precedingStart = startCursor == null ? null : startCursor.precedingStart();
        if (precedingStart == null || options.isCompleteFromBoundary()) {
            return Timestamps.END;
        }
        // The cursor has only the earliest row, which may follow the first.
        long firstRowEnd = Timestamps.add(Timestamps.add(earliestRowTime, 1), maxDisorderNanos);
        long start = Math.max(precedingStart, Timestamps.add(firstRowEnd, maxDisorderNanos));
        return start < precedingBoundary ? start : Timestamps.END;
    }

    /**
     * Returns whether a compared row covers every stream from {@link #findOlderRowsStart()} on. No stream is then extended with older
     * rows alone, so the next run must not open a gap at {@link #precedingBoundary}.
     */
    boolean comparisonCoversOlderRows() {
        long start = findOlderRowsStart();
        return start != Timestamps.END
                && comparedRowTime != Timestamps.END
                && Timestamps.add(comparedRowTime + 1, maxDisorderNanos) <= start;
    }

    /** Returns where a gap after the boundary of {@code point} would begin. Without a status, another machine's run has probably sent the span that the input omits. */
    long findGapStart(ResumePoint point) {
        return point.hasStoredStatus() ? Math.max(point.boundary(), resumeTime) : point.boundary();
    }

    /** Returns whether an earlier run of this input has set the boundary of a stream. */
    boolean hasExtendedStream(ResumePoint point) {
        return inputId != null && inputId.equals(point.history().inputId());
    }

    /** Returns the first time from {@code time} on that is in no span whose rows the input has lost. */
    long skipLostSpan(long time) {
        return lostSpans.stream()
                .filter(span -> span.from() <= time && time < span.to())
                .mapToLong(Span::to)
                .findFirst()
                .orElse(time);
    }

    /** Like {@link #skipLostSpan(long)}. A stream that has been extended with older rows also lacks the unread ones of the earlier file. */
    long skipLostSpan(ResumePoint point, long time) {
        boolean followsOlderRows = time >= precedingBoundary && findOlderRowsStart(point) != Timestamps.END;
        return skipLostSpan(followsOlderRows ? Math.max(time, findProvenStart()) : time);
    }

    /** Returns the next start or end of a lost span, or END. No step may cross it. */
    long findLossEdgeAfter(long time) {
        if (time < precedingBoundary && findOlderRowsStart() != Timestamps.END) {
            return precedingBoundary;
        }
        return lostSpans.stream()
                .flatMapToLong(span -> LongStream.of(span.from(), span.to()))
                .filter(edge -> edge > time)
                .findFirst()
                .orElse(Timestamps.END);
    }

    /** Returns the time before which this run has at most a part of the input's rows, and so can neither send nor compare a span. */
    long getAvailableFrom(ResumePoint point) {
        if (mode == Mode.TOPIC && overlap == Overlap.CONTINUE) {
            return Math.min(point.boundary(), completeFrom);
        }
        // One partition may lack records of the spans that the others repeat.
        long partitionsStart = Math.min(startBoundary, options.completeFrom());
        long rowsStart = Math.min(resumedRowsEnd, point.recoveredFrom());
        return Math.min(point.boundary(), mode == Mode.TOPIC && !mayFeedRepeat ? partitionsStart : rowsStart);
    }

    /** Returns whether a row before the boundary of {@code point} is late. Otherwise it repeats or fills a span. {@code firstRowTime} is in input order. */
    boolean isLate(ResumePoint point, long time, long firstRowTime) {
        boolean isRepeated = mode.isFinite()
                || mode == Mode.TOPIC
                || overlap == Overlap.REPEAT
                || (mayRepeat() && firstRowTime < point.boundary());
        return time < point.boundary() && !isRepeated && time < options.completeFrom();
    }

    /** Returns whether a row proves nothing about the rows before it unless it is compared, since it may be late instead of repeated. */
    boolean mayBeLate(ResumePoint point, long time) {
        // A pause has advanced the boundary without any input.
        boolean isPassed = time < precedingBoundary || (time < point.boundary() && !point.isAbandoned(time));
        return mode == Mode.FOLLOWED_FILE && followsGap && isPassed;
    }

    /** Returns whether input that begins after the boundary of a stream declares the span between them empty, without a proof. */
    boolean declaresGapsEmpty() {
        return declaresGapsEmpty;
    }

    /** Returns whether a socket or the clock shows that the input was already being read at {@code time}. */
    boolean wasReadAt(long time, boolean usesClock) {
        return (mode.joinsProducer() || usesClock) && completeFrom <= time;
    }

    long getFillEnd() {
        return fillEnd;
    }

    long getEarliestRowTime() {
        return earliestRowTime;
    }

    /** Returns the cursor at which the run has begun, or null if the input has none. */
    @Nullable
    InputCursor getStartCursor() {
        return startCursor;
    }

    @Nullable
    String getInputId() {
        return inputId;
    }

    @Nullable
    Overlap getOverlap() {
        return overlap;
    }

    boolean followsGap() {
        return followsGap;
    }

    private boolean mayRepeat() {
        return mayFeedRepeat && (overlap == null ? !mode.joinsProducer() : overlap == Overlap.REPEAT);
    }
}

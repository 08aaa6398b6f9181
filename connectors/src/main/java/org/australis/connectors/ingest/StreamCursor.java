package org.australis.connectors.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/** Selects the spans that a run sends for one stream: the present ones that its input repeats, and the missing ones that it covers. */
final class StreamCursor {
    final StreamDescription stream;
    final ResumePoint resumePoint;
    private final Continuity continuity;
    private final SpanSet sentSpans = new SpanSet();

    /** The spans that an earlier run has sent without rows. */
    private final SpanSet emptySpans;

    /** The other spans that the stream lacks. The last one begins at the boundary of {@link #resumePoint}, unless that is END. */
    private final List<Span> unknownSpans = new ArrayList<>();

    private long boundary = Timestamps.BEGINNING;
    private long firstRowTime = Timestamps.END;
    private long repeatedFrom = Timestamps.END;

    /** The time from which the stream is extended. It is after the boundary of {@link #resumePoint} if there is a gap. */
    private long extendedFrom = Timestamps.END;

    /** Where the last gap begins, if there is one: the boundary of {@link #resumePoint}, or the start of a later loss. */
    private long gapStart;

    /** Not null while the input has taken the stream over, and has repeated none of its rows. */
    private @Nullable PrecedingRows takeover;

    StreamCursor(StreamDescription stream, ResumePoint resumePoint, Continuity continuity) {
        this.stream = stream;
        this.resumePoint = resumePoint;
        this.continuity = continuity;
        gapStart = resumePoint.boundary();
        continuity.addStream(resumePoint);
        emptySpans = resumePoint.history().collectEmptySpans();
        emptySpans.remove(resumePoint.boundary(), Timestamps.END);
        SpanSet presentSpans = resumePoint.presentSpans();
        presentSpans.toList().forEach(span -> emptySpans.remove(span.from(), span.to()));
        presentSpans
                .findGaps(Timestamps.BEGINNING, resumePoint.boundary())
                .forEach(span -> unknownSpans.addAll(emptySpans.findGaps(span.from(), span.to())));
        if (!isClosed()) {
            unknownSpans.add(new Span(resumePoint.boundary(), Timestamps.END));
        }
    }

    /** Makes the input cover the stream only from its own first row on. */
    void beginTakeover() {
        takeover = continuity.createTakeover();
    }

    /** Call it for each accepted row. */
    void recordRow(long time) {
        if (takeover != null && !takeover.hasRow()) {
            takeover.addRow(time);
            firstRowTime = time;
            takeover = time < resumePoint.boundary() ? null : takeover;
        }
    }

    /** Returns whether the next run must begin with a takeover too, since no step has passed a row that ends it. */
    boolean needsTakeover() {
        return takeover != null || (firstRowTime != Timestamps.END && boundary <= firstRowTime);
    }

    /** Records a gap after the resume point as soon as the input lacks a proof, so that a run that ends before its next step leaves it. */
    void detectGap() {
        long start = resumePoint.boundary();
        if (takeover == null
                && !isExtending()
                && continuity.findCoveredFrom(resumePoint, start, followsRows(start), null) > start
                && !continuity.isOverlapAmbiguous(resumePoint)) {
            continuity.recordGap(resumePoint);
        }
    }

    boolean isClosed() {
        return resumePoint.boundary() == Timestamps.END;
    }

    /** Returns whether every later span is new and is sent. */
    boolean isExtending() {
        return boundary >= extendedFrom;
    }

    /**
     * Returns the part of the gap after the resume point that {@link #takeSpans} has passed, or null. It includes what an
     * interrupted run has left of the same gap, unless a restore may have caused that hole.
     */
    @Nullable
    Span findGap() {
        long end = Math.min(boundary, extendedFrom);
        long start = Math.max(gapStart, continuity.findGapStart(resumePoint));
        if (end <= start) {
            return null;
        }
        List<Span> holes = listMissingSpans();
        boolean extendsHole = !holes.isEmpty()
                && holes.getLast().to() == start
                && resumePoint.status().restoreTime() <= holes.getLast().from();
        return new Span(extendsHole ? holes.getLast().from() : start, end);
    }

    boolean isSent(long time) {
        return sentSpans.contains(time, time + 1);
    }

    /** Returns the spans before the resume point that the stream lacks and this run has not sent. */
    List<Span> listMissingSpans() {
        return resumePoint.presentSpans().findGaps(Timestamps.BEGINNING, resumePoint.boundary()).stream()
                .flatMap(span -> sentSpans.findGaps(span.from(), span.to()).stream())
                .toList();
    }

    /** Returns the one of {@link #listMissingSpans} that has {@code time}, or the abandoned span in which this machine has passed it, or null. */
    @Nullable
    Span findEarlierHole(long time) {
        return time >= resumePoint.boundary()
                ? null
                : Stream.concat(
                                listMissingSpans().stream(),
                                resumePoint.abandonedSpans().toList().stream()
                                        .filter(_ ->
                                                time < resumePoint.history().boundary()))
                        .filter(span -> span.from() <= time && time < span.to())
                        .findFirst()
                        .orElse(null);
    }

    /** Sends the present spans from {@code time} on again, so that the cluster compares them. */
    void repeatFrom(long time) {
        repeatedFrom = Math.min(repeatedFrom, time);
    }

    /** Begins another gap if the step to {@code to} is in a span whose rows the input has lost. */
    void applyLoss(long to) {
        if (isExtending() && boundary < to && continuity.skipLostSpan(resumePoint, boundary) > boundary) {
            gapStart = boundary;
            extendedFrom = Timestamps.END;
            unknownSpans.clear();
            unknownSpans.add(new Span(boundary, Timestamps.END));
        }
    }

    /** Returns the spans that take the stream to {@code to}. */
    List<Span> takeSpans(long to) {
        long from = boundary;
        if (takeover != null && to > firstRowTime) {
            takeover.addBoundary(to);
        }
        if (isExtending()) {
            sentSpans.add(from, to);
        } else {
            SpanSet presentSpans = resumePoint.presentSpans();
            presentSpans
                    .intersect(continuity.skipLostSpan(Math.max(from, repeatedFrom)), to)
                    .forEach(span -> sentSpans.add(span.from(), span.to()));
            emptySpans.intersect(from, to).forEach(span -> sentSpans.add(span.from(), span.to()));
            unknownSpans.stream()
                    .filter(span -> span.from() < to && from < span.to())
                    .forEach(span -> addCoveredPart(span, from, to));
        }
        boundary = Math.max(from, to);
        return sentSpans.intersect(from, to);
    }

    /** Divides {@code spans} into their present and their missing parts, in order. */
    List<Span> splitSpans(List<Span> spans) {
        List<Span> parts = new ArrayList<>();
        spans.forEach(span -> parts.addAll(resumePoint.presentSpans().intersect(span.from(), span.to())));
        spans.forEach(span -> parts.addAll(resumePoint.presentSpans().findGaps(span.from(), span.to())));
        parts.sort(Comparator.comparingLong(Span::from));
        return parts;
    }

    private boolean followsRows(long time) {
        long previousTime = Timestamps.subtract(time, 1);
        return resumePoint.isPresent(previousTime) || isSent(previousTime);
    }

    private void addCoveredPart(Span span, long from, long to) {

        long provenFrom = span.from() > resumePoint.boundary()
                ? span.from()
                : continuity.findCoveredFrom(resumePoint, span.from(), followsRows(span.from()), takeover);
        provenFrom = Math.max(Math.max(provenFrom, continuity.getAvailableFrom(resumePoint)), span.from());
        long coveredFrom = continuity.skipLostSpan(resumePoint, Math.max(provenFrom, from));
        boolean isHole = span.from() < resumePoint.boundary();
        sentSpans.add(coveredFrom, isHole ? Math.min(Math.min(span.to(), to), continuity.getFillEnd()) : to);
        if (!isHole) {
            extendedFrom = coveredFrom;
            if (provenFrom > Math.max(span.from(), continuity.findGapStart(resumePoint)) && takeover == null) {
                continuity.recordGap(resumePoint);
            }
        }
    }
}

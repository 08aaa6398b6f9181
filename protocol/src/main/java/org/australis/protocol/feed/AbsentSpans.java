package org.australis.protocol.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/**
 * The event times of one site or fragment that a segment lacks. The partitions of a stage can lack different ones, so there are parts
 * for each fragment that reads that input.
 *
 * @param parts ordered by reader and time. Those of one reader are disjoint, and none is empty.
 */
public record AbsentSpans(List<Part> parts) {
    public static final AbsentSpans EMPTY = new AbsentSpans(List.of());

    /** A reader's earlier parts are joined, which overstates the absence where a revision is least likely. */
    public static final int MAX_PARTS_PER_READER = 8;

    /** The {@code readerId} of a scan, whose fragment name is empty. */
    private static final int NO_READER = computeReaderId("");

    /** Describes input that is wholly absent, and that no stage has read yet. */
    public static final AbsentSpans ALL_TIMES = createOpenSpan(Timestamps.BEGINNING, 0);

    private static final Comparator<Part> PART_ORDER = (first, second) -> first.readerId == second.readerId
            ? Long.compare(first.from, second.from)
            : Integer.compare(first.readerId, second.readerId);

    /**
     * A span that one fragment lacked.
     *
     * @param to {@code Timestamps.END} until the input has returned
     * @param lookback how long after its event time that input affects the segment's producer
     */
    public record Part(int readerId, long from, long to, long lookback) {
        private Part extendOver(Part other) {
            return new Part(
                    readerId, Math.min(from, other.from), Math.max(to, other.to), Math.max(lookback, other.lookback));
        }

        /** Returns whether {@code other} contains all of this span that affects the result times {@code [resultFrom, resultTo)}. */
        boolean isCoveredBy(Part other, long resultFrom, long resultTo) {
            return Math.max(from, Timestamps.subtract(resultFrom, Math.max(lookback, other.lookback))) >= other.from
                    && Math.min(to, resultTo) <= other.to;
        }

        /** Returns whether this part's reader was itself absent, during {@code readerAbsence}, wherever this part affects those results. */
        boolean isHiddenBy(Part readerAbsence, long resultFrom, long resultTo) {
            long end = lookback == Timestamps.END
                    ? Timestamps.END
                    : Timestamps.add(to, Math.max(0, lookback - readerAbsence.lookback));
            return new Part(readerId, from, end, readerAbsence.lookback)
                    .isCoveredBy(readerAbsence, resultFrom, resultTo);
        }

        boolean affectsResult(long resultFrom, long resultTo) {
            return from < resultTo && to > Timestamps.subtract(resultFrom, lookback);
        }
    }

    /** Describes input that is absent from {@code from} on, and that no stage has read yet. */
    public static AbsentSpans createOpenSpan(long from, long lookback) {
        return new AbsentSpans(List.of(new Part(NO_READER, from, Timestamps.END, lookback)));
    }

    /** Describes the {@code spans} that the fragment {@code fragmentName} has lacked. */
    public static AbsentSpans createForReader(String fragmentName, List<Span> spans, long lookback) {
        return mergeParts(
                spans.stream().map(span -> new Part(computeReaderId(fragmentName), span.from(), span.to(), lookback)));
    }

    static int computeReaderId(String fragmentName) {
        return fragmentName.hashCode();
    }

    /** Returns the union of both. */
    public AbsentSpans extendOver(AbsentSpans other) {
        if (parts.isEmpty() || equals(other)) {
            return other;
        }
        return other.parts.isEmpty() ? this : mergeParts(Stream.concat(parts.stream(), other.parts.stream()));
    }

    /** Returns what is before {@code end}. */
    public AbsentSpans clipEnd(long end) {
        return clipParts(Timestamps.BEGINNING, end);
    }

    /** Returns what affects the result times from {@code resultFrom} on. */
    public AbsentSpans clipStart(long resultFrom) {
        return clipParts(resultFrom, Timestamps.END);
    }

    /** Returns whether both have the same effect on the result times from {@code resultFrom} on. */
    public boolean isEquivalentFrom(AbsentSpans other, long resultFrom) {
        return equals(other) || clipStart(resultFrom).equals(other.clipStart(resultFrom));
    }

    /** Returns whether a part of the same reader covers {@code part}, as {@link Part#isCoveredBy} defines. */
    boolean coversPart(Part part, long resultFrom, long resultTo) {
        for (Part candidate : parts) {
            if (candidate.readerId == part.readerId && part.isCoveredBy(candidate, resultFrom, resultTo)) {
                return true;
            }
        }
        return false;
    }

    private AbsentSpans clipParts(long resultFrom, long end) {
        List<Part> clipped = new ArrayList<>(parts.size());
        for (Part part : parts) {
            long from = Math.max(part.from, Timestamps.subtract(resultFrom, part.lookback));
            long to = Math.min(part.to, end);
            if (from < to) {
                clipped.add(
                        from == part.from && to == part.to ? part : new Part(part.readerId, from, to, part.lookback));
            }
        }
        return new AbsentSpans(List.copyOf(clipped));
    }

    /** Returns these spans as they affect the output of a consumer. {@code fragmentName} is empty for a scan. */
    public AbsentSpans addConsumer(String fragmentName, long consumerLookback) {
        if (consumerLookback == 0 && parts.stream().noneMatch(part -> part.readerId == NO_READER)) {
            return this;
        }
        return mergeParts(parts.stream()
                .map(part -> new Part(
                        part.readerId == NO_READER ? computeReaderId(fragmentName) : part.readerId,
                        part.from,
                        part.to,
                        Timestamps.add(part.lookback, consumerLookback))));
    }

    private static AbsentSpans mergeParts(Stream<Part> parts) {
        List<Part> merged = new ArrayList<>();
        int readerStart = 0;
        for (Part part : parts.sorted(PART_ORDER).toList()) {
            if (merged.isEmpty() || merged.getLast().readerId != part.readerId) {
                readerStart = merged.size();
                merged.add(part);
            } else {
                merged.add(
                        part.from <= merged.getLast().to ? merged.removeLast().extendOver(part) : part);
            }
            if (merged.size() - readerStart > MAX_PARTS_PER_READER) {
                Part second = merged.remove(readerStart + 1);
                merged.set(readerStart, merged.get(readerStart).extendOver(second));
            }
        }
        return new AbsentSpans(List.copyOf(merged));
    }
}

package org.australis.protocol.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;

/**
 * The event times of one site or fragment that a segment lacks. The partitions of a stage can lack different ones, so there are parts
 * for each fragment that reads that input.
 *
 * @param parts ordered by reader and time. Those of one reader are disjoint.
 */
public record AbsentSpans(List<Part> parts) {
    /** A reader's further parts are joined to its last one, which then overstates the absence. */
    private static final int MAX_PARTS_PER_READER = 8;

    /** The {@code readerId} of a scan, whose fragment name is empty. */
    private static final int NO_READER = computeReaderId("");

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

        boolean affectsResult(long resultFrom, long resultTo) {
            return from < resultTo && to > Timestamps.subtract(resultFrom, lookback);
        }
    }

    /** Describes input that is absent from {@code from} on, and that no stage has read yet. */
    public static AbsentSpans createOpenSpan(long from, long lookback) {
        return new AbsentSpans(List.of(new Part(NO_READER, from, Timestamps.END, lookback)));
    }

    static int computeReaderId(String fragmentName) {
        return fragmentName.hashCode();
    }

    /** Returns the union of both. */
    public AbsentSpans extendOver(AbsentSpans other) {
        return mergeParts(Stream.concat(parts.stream(), other.parts.stream()));
    }

    /** Returns what is before {@code end}. */
    public AbsentSpans clipEnd(long end) {
        return mergeParts(
                parts.stream().map(part -> new Part(part.readerId, part.from, Math.min(part.to, end), part.lookback)));
    }

    /** Returns the parts that affect result times from {@code resultFrom} on. */
    public AbsentSpans removeExpiredParts(long resultFrom) {
        return new AbsentSpans(parts.stream()
                .filter(part -> part.affectsResult(resultFrom, Timestamps.END))
                .toList());
    }

    /** Returns these spans as they affect the output of a consumer. {@code fragmentName} is empty for a scan. */
    public AbsentSpans addConsumer(String fragmentName, long consumerLookback) {
        return mergeParts(parts.stream()
                .map(part -> new Part(
                        part.readerId == NO_READER ? computeReaderId(fragmentName) : part.readerId,
                        part.from,
                        part.to,
                        Timestamps.add(part.lookback, consumerLookback))));
    }

    private static AbsentSpans mergeParts(Stream<Part> parts) {
        List<Part> merged = new ArrayList<>();
        int readerPartCount = 0;
        for (Part part : parts.sorted(Comparator.comparingInt(Part::readerId).thenComparingLong(Part::from))
                .toList()) {
            readerPartCount = !merged.isEmpty() && merged.getLast().readerId == part.readerId ? readerPartCount : 0;
            if (readerPartCount == MAX_PARTS_PER_READER || (readerPartCount > 0 && part.from <= merged.getLast().to)) {
                merged.add(merged.removeLast().extendOver(part));
            } else {
                merged.add(part);
                readerPartCount++;
            }
        }
        return new AbsentSpans(List.copyOf(merged));
    }
}

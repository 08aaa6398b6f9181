package org.australis.client.subscriber;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.SegmentMerger;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Overlay;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInputs;
import org.australis.protocol.feed.MissingInputs.SetRelation;

/**
 * The versions of each span that a subscriber holds. The first is in the feed, and each further one in an {@link Overlay}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Each version of a span has a site, a fragment or a part of one that each other lacks, unless that one lacks unknown
 *       streams. So a complete version is the only one.
 *   <li>A version is removed only for one that has all of its input, which takes its index.
 *   <li>In a monotonic query, no tentative row is removed until the input is complete.
 * </ul>
 */
final class VersionMerger {
    private final Feed feed;
    private final IntFunction<Overlay> overlayFactory;

    /** The overlay at index i holds version i + 1. */
    private final List<Overlay> overlays = new ArrayList<>();

    /** {@code overlayFactory} creates the overlay of an index when it is first needed. */
    VersionMerger(Feed feed, IntFunction<Overlay> overlayFactory) {
        this.feed = feed;
        this.overlayFactory = overlayFactory;
    }

    /**
     * Implements {@link SegmentMerger#mergeSegment}.
     *
     * @param isMonotonic whether more input only adds rows, so that a row of any version is true for all input
     */
    List<Span> mergeSegment(Segment segment, boolean isRevision, boolean isMonotonic) {
        if (isComplete(segment)) {
            List<Span> changedSpans = feed.accept(segment, isRevision);
            for (Overlay overlay : overlays) {
                overlay.remove(segment.from(), segment.to());
                overlay.removeBefore(feed.getStableFrontier());
            }
            return changedSpans;
        }
        SpanSet changedSpans = new SpanSet();
        for (List<Segment> versions : readVersions(Math.max(segment.from(), feed.getStableFrontier()), segment.to())) {
            Segment incoming = segment.slice(
                    versions.getFirst().from(), versions.getFirst().to());
            if (!isComplete(versions.getFirst()) && mergeVersion(versions, incoming, isRevision, isMonotonic)) {
                changedSpans.add(incoming.from(), incoming.to());
            }
        }
        for (Span gap : feed.findGaps(segment.from(), segment.to())) {
            feed.accept(segment.slice(gap.from(), gap.to()), isRevision);
            changedSpans.add(gap.from(), gap.to());
        }
        return changedSpans.toList();
    }

    /** Divides {@code [from, to)} into spans, and returns the versions of each, in time order. Gaps are omitted. */
    List<List<Segment>> readVersions(long from, long to) {
        List<List<Segment>> versionsBySpan =
                feed.read(from, to).stream().map(List::of).toList();
        for (Overlay overlay : overlays) {
            List<List<Segment>> dividedSpans = new ArrayList<>();
            versionsBySpan.forEach(versions -> addOverlayVersions(versions, overlay, dividedSpans));
            versionsBySpan = dividedSpans;
        }
        return versionsBySpan;
    }

    /** Like {@link Feed#discardFrom}, for all versions. */
    void discardFrom(long time) {
        feed.discardFrom(time);
        overlays.forEach(overlay -> overlay.remove(time, Timestamps.END));
    }

    /** Closes the feed and deletes the further versions. */
    void close() {
        feed.close();
        overlays.forEach(overlay -> overlay.removeBefore(Timestamps.END));
    }

    /** Returns whether the span must be delivered again. All segments have the same span. */
    private boolean mergeVersion(List<Segment> versions, Segment incoming, boolean isRevision, boolean isMonotonic) {
        List<Segment> merged = new ArrayList<>();
        List<Segment> replaced = new ArrayList<>();
        int incomingIndex = versions.size();
        for (int index = 0; index < versions.size(); index++) {
            Segment old = versions.get(index);
            SetRelation relation = compareAbsentInput(incoming, old);
            if (relation == SetRelation.INCOMPARABLE) {
                merged.add(old);
            } else if (isMonotonic && relation != SetRelation.SUBSET) {
                // A site that both versions name may be absent from different parts of their input.
                return updateVersion(index, old, addRows(old, List.of(incoming)));
            } else if (relation == SetRelation.SUPERSET
                    || (relation == SetRelation.EQUAL && !(isRevision && mayHaveOtherInput(incoming, old)))) {
                return false;
            } else {
                (isMonotonic || !mayLackInputOf(incoming, old) ? replaced : merged).add(old);
                incomingIndex = Math.min(incomingIndex, index);
            }
        }
        merged.add(incomingIndex, isMonotonic ? addRows(incoming, replaced) : incoming);
        boolean hasChanged =
                !replaced.isEmpty() || !RowMultisets.containsAllRows(uniteRows(versions), incoming.decodeRows());
        for (int index = incomingIndex; index < Math.max(merged.size(), versions.size()); index++) {
            if (index < merged.size()) {
                storeVersion(index, merged.get(index));
            } else {
                overlays.get(index - 1).remove(incoming.from(), incoming.to());
            }
        }
        return hasChanged;
    }

    /** Both versions name the same absent sites and fragments. Equal spans prove no equal input, since each can have holes. */
    private static boolean mayHaveOtherInput(Segment version, Segment other) {
        return (lacksOtherSpan(other, version) || !lacksOtherSpan(version, other)) && haveDifferentRows(version, other);
    }

    /** {@code version} names no other absent site or fragment than {@code other} does. */
    private static boolean mayLackInputOf(Segment version, Segment other) {
        return lacksOtherSpan(version, other)
                || (MissingInputs.lacksUnknownStreams(version.missing())
                        && !RowMultisets.containsAllRows(version.decodeRows(), other.decodeRows()));
    }

    private static boolean lacksOtherSpan(Segment version, Segment other) {
        return MissingInputs.lacksOtherSpan(version.missing(), other.missing(), version.from(), version.to());
    }

    private static boolean haveDifferentRows(Segment first, Segment second) {
        return RowHash.computeDigest(first.decodeRows()) != RowHash.computeDigest(second.decodeRows());
    }

    /** Stores {@code updated} if it has other rows than {@code old}, and returns whether it has. */
    private boolean updateVersion(int index, Segment old, Segment updated) {
        boolean hasOtherRows = haveDifferentRows(old, updated);
        if (hasOtherRows) {
            storeVersion(index, updated);
        }
        return hasOtherRows;
    }

    private void storeVersion(int index, Segment version) {
        if (index > overlays.size()) {
            overlays.add(overlayFactory.apply(overlays.size()));
        }
        if (index == 0) {
            feed.store(version);
        } else {
            overlays.get(index - 1).put(version);
        }
    }

    /** Divides the span of {@code versions} at the edges of the segments of {@code overlay}, and adds the parts to {@code target}. */
    private static void addOverlayVersions(List<Segment> versions, Overlay overlay, List<List<Segment>> target) {
        long cursor = versions.getFirst().from();
        long end = versions.getFirst().to();
        for (Segment stored : overlay.findOverlapping(cursor, end)) {
            Segment further = stored.slice(cursor, end);
            if (further.from() > cursor) {
                target.add(sliceVersions(versions, cursor, further.from()));
            }
            target.add(sliceVersions(versions, further.from(), further.to()));
            target.getLast().add(further);
            cursor = further.to();
        }
        if (cursor < end) {
            target.add(sliceVersions(versions, cursor, end));
        }
    }

    private static List<Segment> sliceVersions(List<Segment> versions, long from, long to) {
        return versions.stream()
                .map(version -> version.slice(from, to))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static Segment addRows(Segment target, List<Segment> others) {
        Batch rows = RowMultisets.uniteRows(List.of(target.decodeRows(), uniteRows(others)));
        return Segment.create(target.from(), target.to(), rows, target.getLabel());
    }

    private static Batch uniteRows(List<Segment> versions) {
        return RowMultisets.uniteRows(versions.stream().map(Segment::decodeRows).toList());
    }

    private static boolean isComplete(Segment segment) {
        return MissingInputs.haveSameAbsentInput(segment.missing(), List.of());
    }

    private static SetRelation compareAbsentInput(Segment version, Segment other) {
        if (version.getLabel().absentSpans().isEmpty()
                && other.getLabel().absentSpans().isEmpty()) {
            return MissingInputs.compareAbsentInput(version.missing(), other.missing());
        }
        boolean hasOtherInput = other.getLabel().lacksInputOf(version.getLabel(), version.from(), version.to());
        if (version.getLabel().lacksInputOf(other.getLabel(), version.from(), version.to())) {
            return hasOtherInput ? SetRelation.INCOMPARABLE : SetRelation.SUPERSET;
        }
        return hasOtherInput ? SetRelation.SUBSET : SetRelation.EQUAL;
    }
}

package org.australis.client.subscriber;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Overlay;
import org.australis.dataflow.feed.Segment;

/**
 * The versions of each span that a subscriber holds. The first is in the feed, and each further one in an {@link Overlay}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Each version of a span has input that each other lacks. So a complete version is the only one.
 *   <li>A version is removed only for one that has a strict superset of its input, which takes its index.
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
     * Stores {@code segment}, and returns the spans that must be delivered again or for the first time.
     *
     * @param isMonotonic whether more input only adds rows, so that a row of any version is true for all input
     */
    List<Span> mergeSegment(Segment segment, boolean isMonotonic) {
        if (isComplete(segment)) {
            List<Span> changedSpans = feed.accept(segment);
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
            if (!isComplete(versions.getFirst()) && mergeVersion(versions, incoming, isMonotonic)) {
                changedSpans.add(incoming.from(), incoming.to());
            }
        }
        for (Span gap : feed.findGaps(segment.from(), segment.to())) {
            feed.accept(segment.slice(gap.from(), gap.to()));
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
    private boolean mergeVersion(List<Segment> versions, Segment incoming, boolean isMonotonic) {
        List<Segment> merged = new ArrayList<>();
        List<Segment> replaced = new ArrayList<>();
        int incomingIndex = versions.size();
        for (int index = 0; index < versions.size(); index++) {
            Segment old = versions.get(index);
            if (!old.lacksInputOf(incoming)) {
                return false;
            }
            (incoming.lacksInputOf(old) ? merged : replaced).add(old);
            if (incoming.getLabel().namesOnlyInputOf(old.getLabel())) {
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
        return segment.getLabel().isComplete();
    }
}

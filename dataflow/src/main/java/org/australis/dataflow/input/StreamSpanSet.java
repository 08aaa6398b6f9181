package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/**
 * A mutable set of pairs of stream and instant. Streams with equal spans are one group, and cost one entry. A change splits the groups that
 * it cuts, and equal groups are merged whenever their number has doubled.
 */
final class StreamSpanSet {
    private static final int MIN_MERGE_GROUP_COUNT = 8;

    private static final class Group {
        private StreamSet streams;
        private final SpanSet spans = new SpanSet();

        Group(StreamSet streams) {
            this.streams = streams;
        }

        void addSpansOf(Group other) {
            other.spans.toList().forEach(span -> spans.add(span.from(), span.to()));
        }
    }

    /** Their streams are disjoint, and their spans are not empty. */
    private final Set<Group> groups = new LinkedHashSet<>();

    private final GroupIndex<Group> index = new GroupIndex<>(groups, group -> group.streams);
    private int mergeGroupCount = MIN_MERGE_GROUP_COUNT;

    static StreamSpanSet copyOf(StreamSpan span) {
        StreamSpanSet set = new StreamSpanSet();
        set.addGroup(span.streams()).spans.add(span.from(), span.to());
        return set;
    }

    StreamSpanSet createCopy() {
        StreamSpanSet copy = new StreamSpanSet();
        groups.forEach(group -> copy.addGroup(group.streams).addSpansOf(group));
        return copy;
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    /** Adds a span, and returns those of its parts that were not in the set. */
    List<StreamSpan> addSpan(StreamSpan span) {
        StreamSet newStreams = span.streams().createCopy();
        index.findCandidates(span.streams()).forEach(group -> newStreams.andNot(group.streams));
        if (!newStreams.isEmpty()) {
            addGroup(newStreams);
        }
        return setMembership(span, true);
    }

    /** Removes a span, and returns those of its parts that were in the set. */
    List<StreamSpan> removeSpan(StreamSpan span) {
        return setMembership(span, false);
    }

    /** Returns the parts of {@code span} that are in the set. */
    List<StreamSpan> intersectSpan(StreamSpan span) {
        List<StreamSpan> parts = new ArrayList<>();
        StreamSet coveredStreams = new StreamSet();
        for (Group group : index.findCandidates(span.streams())) {
            if (group.spans.contains(span.from(), span.to())) {
                coveredStreams.or(group.streams);
            } else {
                for (Span part : group.spans.intersect(span.from(), span.to())) {
                    parts.add(new StreamSpan(
                            StreamSet.intersectSets(group.streams, span.streams()), part.from(), part.to()));
                }
            }
        }
        coveredStreams.and(span.streams());
        parts.add(new StreamSpan(coveredStreams, span.from(), span.to()));
        parts.removeIf(part -> part.streams().isEmpty());
        return parts;
    }

    /** Returns the streams that are in the set at {@code time}. */
    StreamSet findStreams(long time) {
        StreamSet streams = new StreamSet();
        for (Group group : groups) {
            if (group.spans.findContiguousEnd(time) > time) {
                streams.or(group.streams);
            }
        }
        return streams;
    }

    /** Returns the first time in {@code (time, limit]} at which {@link #findStreams} changes, or {@code limit}. */
    long findChange(long time, long limit) {
        long change = limit;
        for (Group group : groups) {
            List<Span> parts = group.spans.intersect(time, change);
            if (!parts.isEmpty()) {
                change = parts.getFirst().from() > time
                        ? parts.getFirst().from()
                        : parts.getFirst().to();
            }
        }
        return change;
    }

    /** Returns the streams of {@code span} that are not in the set at its start, and up to when that stays so. */
    Gap findGap(StreamSpan span) {
        StreamSet absentStreams = span.streams().createCopy();
        long change = span.to();
        for (Group group : index.findCandidates(span.streams())) {
            if (group.streams.intersects(span.streams())) {
                long end = group.spans.findContiguousEnd(span.from());
                if (end > span.from()) {
                    absentStreams.andNot(group.streams);
                    change = Math.min(change, end);
                } else {
                    change =
                            group.spans.findGaps(span.from(), change).getFirst().to();
                }
            }
        }
        return new Gap(absentStreams, change);
    }

    /** Joins the groups that have equal spans. */
    void mergeGroups() {
        if (groups.size() < 2) {
            return;
        }
        Map<List<Span>, Group> groupsBySpans = new HashMap<>();
        groups.removeIf(group -> {
            Group equalGroup = groupsBySpans.putIfAbsent(group.spans.toList(), group);
            if (equalGroup != null) {
                equalGroup.streams = StreamSet.uniteSets(equalGroup.streams, group.streams);
            }
            return equalGroup != null;
        });
        index.clear();
        mergeGroupCount = Math.max(MIN_MERGE_GROUP_COUNT, 2 * groups.size());
    }

    private List<StreamSpan> setMembership(StreamSpan span, boolean isMember) {
        List<StreamSpan> changes = new ArrayList<>(1);
        for (Group candidate : List.copyOf(index.findCandidates(span.streams())).reversed()) {
            if (!candidate.streams.intersects(span.streams())) {
                continue;
            }
            List<Span> parts = isMember
                    ? candidate.spans.findGaps(span.from(), span.to())
                    : candidate.spans.intersect(span.from(), span.to());
            Group group = parts.isEmpty() ? candidate : splitGroup(candidate, span.streams());
            if (!parts.isEmpty()) {
                parts.forEach(part -> changes.add(new StreamSpan(group.streams, part.from(), part.to())));
                if (isMember) {
                    group.spans.add(span.from(), span.to());
                } else {
                    group.spans.remove(span.from(), span.to());
                }
            }
            if (group.spans.isEmpty()) {
                groups.remove(group);
                index.assignStreams(group.streams, null);
            }
        }
        if (groups.size() >= mergeGroupCount) {
            mergeGroups();
        }
        return joinEqualTimes(changes);
    }

    /** Unites the streams of the parts that have equal times. */
    private static List<StreamSpan> joinEqualTimes(List<StreamSpan> parts) {
        if (parts.size() < 2) {
            return parts;
        }
        Map<Span, StreamSet> streamsBySpan = new LinkedHashMap<>();
        for (StreamSpan part : parts) {
            streamsBySpan
                    .computeIfAbsent(new Span(part.from(), part.to()), _ -> new StreamSet())
                    .or(part.streams());
        }
        List<StreamSpan> joinedParts = new ArrayList<>(streamsBySpan.size());
        streamsBySpan.forEach((span, streams) -> joinedParts.add(new StreamSpan(streams, span.from(), span.to())));
        return joinedParts;
    }

    /** Returns a group with exactly those streams of {@code group} that are among {@code streams}. The others stay. */
    private Group splitGroup(Group group, StreamSet streams) {
        if (StreamSet.isSubset(group.streams, streams)) {
            return group;
        }
        Group part = addGroup(StreamSet.intersectSets(group.streams, streams));
        part.addSpansOf(group);
        group.streams = StreamSet.subtractSet(group.streams, streams);
        return part;
    }

    private Group addGroup(StreamSet streams) {
        Group group = new Group(streams);
        groups.add(group);
        index.assignStreams(streams, group);
        return group;
    }
}

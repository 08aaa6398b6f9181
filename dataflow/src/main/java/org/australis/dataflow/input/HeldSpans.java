package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/** What some members of a partition hold together, committed or not. Building it and a lookup each take one pass over their groups. */
final class HeldSpans {
    /** Each distinct end of the spans ends a step of a lane. So those of a member with more groups are rounded inward. */
    private static final int MAX_EXACT_GROUP_COUNT = 32;

    /** The latest end first. */
    private final List<StreamSpan> spans = new ArrayList<>();

    HeldSpans(List<List<StreamGroup>> groupsByMember, TimeGrid grid) {
        for (List<StreamGroup> groups : groupsByMember) {
            TimeGrid spanGrid = groups.size() > MAX_EXACT_GROUP_COUNT ? grid : TimeGrid.FINEST;
            for (StreamGroup group : groups) {
                for (Span span : group.listHeldSpans(spanGrid)) {
                    spans.add(new StreamSpan(group.streams(), span.from(), span.to()));
                }
            }
        }
        spans.sort(Comparator.comparingLong(StreamSpan::to).reversed());
    }

    /** Returns the streams of {@code span} that no member holds at its start, and up to when that stays so. */
    Gap findGap(StreamSpan span) {
        StreamSet absentStreams = span.streams().createCopy();
        long heldEnd = removeHeldStreams(absentStreams, span.from(), span.to());
        long change = span.to();
        for (int index = 0; index < spans.size() && spans.get(index).to() > span.from(); index++) {
            StreamSpan held = spans.get(index);
            if (held.from() < change && held.streams().intersects(absentStreams)) {
                change = held.from();
            }
        }
        // One member's span may continue another's.
        StreamSet heldStreams =
                heldEnd < change ? StreamSet.subtractSet(span.streams(), absentStreams) : StreamSet.EMPTY;
        while (heldEnd < change) {
            StreamSet endedStreams = heldStreams.createCopy();
            long nextEnd = removeHeldStreams(endedStreams, heldEnd, change);
            if (!endedStreams.isEmpty()) {
                change = heldEnd;
            }
            heldEnd = nextEnd;
        }
        return new Gap(absentStreams, change);
    }

    /** Removes the streams that are held at {@code time}. Returns a time in {@code (time, limit]} up to which all of those are held. */
    private long removeHeldStreams(StreamSet streams, long time, long limit) {
        long end = limit;
        for (int index = 0; index < spans.size() && spans.get(index).to() > time && !streams.isEmpty(); index++) {
            StreamSpan held = spans.get(index);
            if (held.from() <= time && held.streams().intersects(streams)) {
                streams.andNot(held.streams());
                end = Math.min(end, held.to());
            }
        }
        return end;
    }
}

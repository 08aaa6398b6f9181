package org.australis.dataflow.input.wire;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.log.StreamSets;

/**
 * Streams that have the same state at a member.
 *
 * @param rowsEnd a time after every committed row of these streams
 * @param uncommittedSpans what the member holds beyond the frontier, in time order and without abandoned spans
 */
public record StreamGroup(
        StreamSet streams, long committedFrontier, long rowsEnd, Activity activity, List<Span> uncommittedSpans) {
    /** The ordinals are part of the wire format. */
    public enum Activity {
        RESPONSIVE,
        /** The member has no recent sign of life from the source. */
        UNRESPONSIVE,
        PAUSED,
        CLOSED;

        public boolean expectsInput() {
            return this == RESPONSIVE || this == UNRESPONSIVE;
        }
    }

    /** Returns whether the member has the rows at {@code time}, committed or not. */
    public boolean holdsTime(long time) {
        for (Span span : uncommittedSpans) {
            if (span.from() <= time && time < span.to()) {
                return true;
            }
        }
        return time < committedFrontier;
    }

    /** Returns the first time after {@code time} at which {@link #holdsTime} changes, or {@code END}. */
    public long findHoldingChange(long time) {
        long heldEnd = committedFrontier;
        for (Span span : uncommittedSpans) {
            if (span.from() > heldEnd && span.from() > time) {
                return time < heldEnd ? heldEnd : span.from();
            }
            heldEnd = span.to();
        }
        return time < heldEnd ? heldEnd : Timestamps.END;
    }

    /** Returns the spans that the member has, committed or not, each rounded inward to {@code grid}. */
    public List<Span> listHeldSpans(TimeGrid grid) {
        List<Span> spans = new ArrayList<>(1);
        long from = Timestamps.BEGINNING;
        long to = committedFrontier;
        for (Span span : uncommittedSpans) {
            if (span.from() > to) {
                addRoundedSpan(spans, from, to, grid);
                from = span.from();
            }
            to = span.to();
        }
        addRoundedSpan(spans, from, to, grid);
        return spans;
    }

    private static void addRoundedSpan(List<Span> spans, long from, long to, TimeGrid grid) {
        long roundedFrom = grid.roundUp(from);
        long roundedTo = grid.roundDown(to);
        if (roundedFrom < roundedTo) {
            spans.add(new Span(roundedFrom, roundedTo));
        }
    }

    public long getLiveFrontier() {
        return uncommittedSpans.isEmpty()
                ? committedFrontier
                : uncommittedSpans.getLast().to();
    }

    void write(WireWriter writer) {
        StreamSets.write(writer, streams);
        writer.writeLong(committedFrontier);
        writer.writeLong(rowsEnd);
        writer.writeEnum(activity);
        writer.writeList(uncommittedSpans, (_, span) -> {
            writer.writeLong(span.from());
            writer.writeLong(span.to());
        });
    }

    static StreamGroup read(WireReader reader) {
        return new StreamGroup(
                StreamSets.read(reader),
                reader.readLong(),
                reader.readLong(),
                reader.readEnum(Activity.values()),
                reader.readList(_ -> new Span(reader.readLong(), reader.readLong())));
    }
}

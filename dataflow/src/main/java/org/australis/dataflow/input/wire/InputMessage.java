package org.australis.dataflow.input.wire;

import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/** A message from an ingest member. A set of streams holds indexes into the streams of the session's {@link Membership} messages. */
public sealed interface InputMessage {
    /** The ordinals are part of the wire format. */
    enum Type {
        MEMBERSHIP,
        LIVE_ROWS,
        PROGRESS,
        FETCHED_ROWS,
        FETCH_END,
        TRIMMED,
        FETCH_FAILURE,
        CATALOG_STREAMS
    }

    void write(WireWriter writer);

    /** Returns null for a type of a later release. */
    static @Nullable InputMessage read(WireReader reader) {
        return switch (MessageHeader.readType(reader, Type.values())) {
            case null -> null;
            case MEMBERSHIP ->
                new Membership(
                        reader.readList(LogEntry.StreamCreation::readStream),
                        reader.readList(_ -> new Fence(reader.readVarLong(), reader.readLong())),
                        reader.readList(Fields::readSpan));
            case CATALOG_STREAMS -> new CatalogStreams(reader.readList(LogEntry.StreamCreation::readStream));
            case LIVE_ROWS ->
                new LiveRows(
                        Fields.readSpan(reader),
                        reader.readLong(),
                        reader.readBoolean() ? EncodedRows.read(reader) : null);
            case PROGRESS -> new Progress(reader.readList(StreamGroup::read));
            case FETCHED_ROWS ->
                new FetchedRows(Fields.readSpan(reader), reader.readBoolean(), EncodedRows.read(reader));
            case FETCH_END -> new FetchEnd();
            case TRIMMED -> new Trimmed(reader.readLong(), reader.readBoolean());
            case FETCH_FAILURE -> new FetchFailure(reader.readString());
        };
    }

    /** Consumers of a version before {@code membershipVersion} have no stable output beyond {@code time}. */
    record Fence(long membershipVersion, long time) {}

    /**
     * The committed streams and fences that the session has not had yet. It precedes every message that depends on them.
     *
     * @param closedSpans for the newly closed streams, the span from the end of their rows on
     */
    record Membership(List<TableEntry.Stream> addedStreams, List<Fence> addedFences, List<StreamSpan> closedSpans)
            implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.MEMBERSHIP);
            writer.writeList(addedStreams, LogEntry.StreamCreation::writeStream);
            writer.writeList(addedFences, (_, fence) -> {
                writer.writeVarLong(fence.membershipVersion());
                writer.writeLong(fence.time());
            });
            writer.writeList(closedSpans, Fields::writeSpan);
        }
    }

    /** Further streams of the table, in any region, that the member's catalog lists. A subscriber with an older catalog names them as absent. */
    record CatalogStreams(List<TableEntry.Stream> addedStreams) implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.CATALOG_STREAMS);
            writer.writeList(addedStreams, LogEntry.StreamCreation::writeStream);
        }
    }

    /**
     * A span that starts a deadline, committed or not.
     *
     * @param originNanos when the source first sent it, on the member's monotonic clock
     * @param rows null if they must be fetched
     */
    record LiveRows(
            StreamSpan span, long originNanos, @Nullable EncodedRows rows) implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.LIVE_ROWS);
            Fields.writeSpan(writer, span);
            writer.writeLong(originNanos);
            writer.writeBoolean(rows != null);
            if (rows != null) {
                rows.write(writer);
            }
        }
    }

    /** The state of every stream. Its frontiers vouch for the {@link LiveRows} of the same session only. */
    record Progress(List<StreamGroup> groups) implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.PROGRESS);
            writer.writeList(groups, (_, group) -> group.write(writer));
        }
    }

    /** Part of the answer to a fetch. The parts ascend in time. */
    record FetchedRows(StreamSpan span, boolean isCommitted, EncodedRows rows) implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.FETCHED_ROWS);
            Fields.writeSpan(writer, span);
            writer.writeBoolean(isCommitted);
            rows.write(writer);
        }
    }

    /** Ends the answer to a fetch. It says nothing about the rest of the requested span. */
    record FetchEnd() implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.FETCH_END);
        }
    }

    /**
     * Ends the answer to a fetch whose next rows the member lacks.
     *
     * @param isFinal whether the member cannot copy them from another node
     */
    record Trimmed(long readableFrom, boolean isFinal) implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.TRIMMED);
            writer.writeLong(readableFrom);
            writer.writeBoolean(isFinal);
        }
    }

    /** Ends the answer to a fetch whose next rows have one timestamp and exceed the member's memory quota. */
    record FetchFailure(String reason) implements InputMessage {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.FETCH_FAILURE);
            writer.writeString(reason);
        }
    }
}

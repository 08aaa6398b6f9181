package org.australis.dataflow.input.wire;

import java.util.List;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.log.StreamSets;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/** A message to an ingest member. A set of streams holds indexes in the order of that member's log. */
public sealed interface InputRequest {
    /** The ordinals are part of the wire format. */
    enum Type {
        SUBSCRIBE,
        PUSH,
        FETCH,
        CHECKPOINT_REPORTS,
        READ,
        CREDIT
    }

    void write(WireWriter writer);

    /** Returns null for a type of a later release. */
    static @Nullable InputRequest read(WireReader reader) {
        return switch (MessageHeader.readType(reader, Type.values())) {
            case null -> null;
            case SUBSCRIBE ->
                new Subscribe(
                        Fields.readPartition(reader),
                        Selection.read(reader),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readVarInt());
            case PUSH -> new Push(reader.readBoolean() ? StreamSets.read(reader) : null, reader.readLong());
            case FETCH ->
                new Fetch(
                        Fields.readPartition(reader),
                        Selection.read(reader),
                        Fields.readSpan(reader),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readBoolean());
            case READ ->
                new Read(
                        Fields.readPartition(reader),
                        Selection.read(reader),
                        reader.readList(LogEntry.StreamCreation::readStream),
                        new Span(reader.readLong(), reader.readLong()),
                        reader.readSignedVarLong());
            case CREDIT -> new Credit(reader.readVarLong());
            case CHECKPOINT_REPORTS ->
                new CheckpointReports(reader.readList(_ -> new CheckpointReport(
                        reader.readVarLong(), reader.readVarInt(), reader.readVarInt(), reader.readLong())));
        };
    }

    /**
     * Starts an input session, whose selection never changes. It gets rows only after a {@link Push}.
     *
     * @param maxAgeNanos live spans that the member has had for longer are announced without their rows
     * @param isUrgent whether changes must not wait for the member's tick
     * @param knownStreamCount how many of the table's streams the subscriber's catalog lists
     */
    record Subscribe(
            PartitionId partition, Selection selection, long maxAgeNanos, boolean isUrgent, int knownStreamCount)
            implements InputRequest {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.SUBSCRIBE);
            Fields.writePartition(writer, partition);
            selection.write(writer);
            writer.writeVarLong(maxAgeNanos);
            writer.writeBoolean(isUrgent);
            writer.writeVarLong(knownStreamCount);
        }
    }

    /**
     * Sets the streams whose live spans are sent with their rows. If it adds streams, the recent spans are sent again.
     *
     * @param streams null for all streams, also future ones
     * @param from the rows of earlier live spans that end by this time are not sent
     */
    record Push(@Nullable StreamSet streams, long from) implements InputRequest {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.PUSH);
            writer.writeBoolean(streams != null);
            if (streams != null) {
                StreamSets.write(writer, streams);
            }
            writer.writeLong(from);
        }
    }

    /**
     * Asks for the longest prefix of a span that the member has for all of its streams. One fetch at a time may be unanswered.
     *
     * @param maxBytes the answer ends after the step that reaches this size
     * @param isBacklog whether the member reads at a low priority
     */
    record Fetch(
            PartitionId partition,
            Selection selection,
            StreamSpan span,
            long maxBytes,
            boolean includesUncommitted,
            boolean isBacklog)
            implements InputRequest {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.FETCH);
            Fields.writePartition(writer, partition);
            selection.write(writer);
            Fields.writeSpan(writer, span);
            writer.writeVarLong(maxBytes);
            writer.writeBoolean(includesUncommitted);
            writer.writeBoolean(isBacklog);
        }
    }

    /**
     * Asks for the committed rows of {@code streams} in {@code span}, at a low priority. Each part of the answer has all streams.
     *
     * @param creditBytes the answer pauses after the part that reaches this size, until a {@link Credit} arrives
     */
    record Read(
            PartitionId partition, Selection selection, List<TableEntry.Stream> streams, Span span, long creditBytes)
            implements InputRequest {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.READ);
            Fields.writePartition(writer, partition);
            selection.write(writer);
            writer.writeList(streams, LogEntry.StreamCreation::writeStream);
            writer.writeLong(span.from());
            writer.writeLong(span.to());
            writer.writeSignedVarLong(creditBytes);
        }
    }

    /** Adds to the credit of the session's {@link Read}. */
    record Credit(long byteCount) implements InputRequest {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.CREDIT);
            writer.writeVarLong(byteCount);
        }
    }

    /** The durable checkpoint of the sender's replica of a fragment. */
    record CheckpointReport(long queryId, int stage, int partition, long time) {}

    /** Raises the floors of the fragments that read the member's partitions. Sessions hold no floor. */
    record CheckpointReports(List<CheckpointReport> reports) implements InputRequest {
        @Override
        public void write(WireWriter writer) {
            MessageHeader.writeType(writer, Type.CHECKPOINT_REPORTS);
            writer.writeList(reports, (_, report) -> {
                writer.writeVarLong(report.queryId());
                writer.writeVarLong(report.stage());
                writer.writeVarLong(report.partition());
                writer.writeLong(report.time());
            });
        }
    }
}

package org.australis.dataflow.input.wire;

import org.australis.catalog.metadata.PartitionId;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.log.StreamSets;
import org.australis.ingest.state.StreamSpan;

/** Encodes the fields that several messages have. */
final class Fields {
    private Fields() {}

    static void writeSpan(WireWriter writer, StreamSpan span) {
        StreamSets.write(writer, span.streams());
        writer.writeLong(span.from());
        writer.writeLong(span.to());
    }

    static StreamSpan readSpan(WireReader reader) {
        StreamSpan span = new StreamSpan(StreamSets.read(reader), reader.readLong(), reader.readLong());
        if (span.streams().isEmpty() || span.from() >= span.to()) {
            throw reader.createError("empty span " + span);
        }
        return span;
    }

    static void writePartition(WireWriter writer, PartitionId partition) {
        writer.writeString(partition.table());
        writer.writeString(partition.region());
    }

    static PartitionId readPartition(WireReader reader) {
        return new PartitionId(reader.readString(), reader.readString());
    }
}

package org.australis.client.source;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The streams of a segment and its span {@code [from, to)}. */
record SegmentExtent(List<String> streams, long from, long to) {
    /** The extent of rows that belong to no segment yet. */
    static final SegmentExtent NONE = new SegmentExtent(List.of(), 0, 0);

    static SegmentExtent read(WireReader reader) {
        return new SegmentExtent(reader.readList(WireReader::readString), reader.readLong(), reader.readLong());
    }

    void write(WireWriter writer) {
        writer.writeList(streams, WireWriter::writeString);
        writer.writeLong(from);
        writer.writeLong(to);
    }

    /** Shares an equal list with {@code previous}: a long outage leaves many segments that name the same streams. */
    SegmentExtent shareStreams(SegmentExtent previous) {
        return new SegmentExtent(streams.equals(previous.streams) ? previous.streams : List.copyOf(streams), from, to);
    }
}

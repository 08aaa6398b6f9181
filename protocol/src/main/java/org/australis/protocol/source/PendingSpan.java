package org.australis.protocol.source;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** A span {@code [from, to)} of {@code streams} for which a source holds segments that have no outcome yet. */
public record PendingSpan(List<String> streams, long from, long to) {
    static PendingSpan read(WireReader reader) {
        return new PendingSpan(reader.readList(WireReader::readString), reader.readLong(), reader.readLong());
    }

    void write(WireWriter writer) {
        writer.writeList(streams, WireWriter::writeString);
        writer.writeLong(from);
        writer.writeLong(to);
    }
}

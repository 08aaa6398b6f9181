package org.australis.protocol.source;

import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * A span of a stream that the cluster lacks although it has a later span.
 *
 * @param streamCount the number of streams, {@code stream} included, whose hole begins at the same time
 */
public record Hole(String stream, int streamCount, Span span) {
    static Hole read(WireReader reader) {
        return new Hole(
                reader.readString(), (int) reader.readVarLong(), new Span(reader.readLong(), reader.readLong()));
    }

    void write(WireWriter writer) {
        writer.writeString(stream);
        writer.writeVarLong(streamCount);
        writer.writeLong(span.from());
        writer.writeLong(span.to());
    }

    @Override
    public String toString() {
        return span + " of stream '" + stream + "'"
                + (streamCount == 1 ? "" : " and of " + (streamCount - 1) + " other streams");
    }
}

package org.australis.ingest.log;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Encodes a set of stream indexes as runs, since the streams of a site are usually consecutive. */
public final class StreamSets {
    /** The most streams that one partition may have. */
    public static final int MAX_STREAM_COUNT = 1 << 16;

    private StreamSets() {}

    public static void write(WireWriter writer, StreamSet streams) {
        int end = 0;
        for (int start = streams.nextSetBit(0); start >= 0; start = streams.nextSetBit(end)) {
            end = streams.nextClearBit(start);
            writer.writeVarLong(end - start);
            writer.writeVarLong(start);
        }
        writer.writeVarLong(0);
    }

    public static StreamSet read(WireReader reader) {
        StreamSet streams = new StreamSet();
        for (int length = reader.readCount(MAX_STREAM_COUNT); length > 0; length = reader.readCount(MAX_STREAM_COUNT)) {
            int start = reader.readCount(MAX_STREAM_COUNT);
            streams.set(start, start + length);
        }
        return streams;
    }
}

package org.australis.dataflow;

import java.util.List;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;

/**
 * The state of a stable lane.
 *
 * @param cursor the boundary to which the pipeline has been advanced
 * @param digest the {@link OutputDigest} of all output before {@code cursor}
 * @param retainedFrom for each output, the start of the log that belongs to this checkpoint
 * @param state empty if the query is dropped or has reached its replacement, so that nothing may be computed after {@code cursor}
 */
record Checkpoint(long cursor, long digest, List<Long> retainedFrom, ChunkedBytes state) {
    /** Returns a checkpoint without {@link #retainedFrom}. */
    static Checkpoint encodePipeline(Pipeline pipeline, long cursor, long digest) {
        WireWriter state = WireWriter.createChunked(0);
        pipeline.writeCheckpoint(state);
        return new Checkpoint(cursor, digest, List.of(), state.toChunks());
    }

    boolean isFinal() {
        return state.getSize() == 0;
    }

    Checkpoint withRetainedFrom(List<Long> newRetainedFrom) {
        return new Checkpoint(cursor, digest, newRetainedFrom, state);
    }

    ChunkedBytes encode() {
        WireWriter writer = WireWriter.createChunked(0);
        writer.writeLong(cursor);
        writer.writeLong(digest);
        writer.writeList(retainedFrom, WireWriter::writeLong);
        writer.writeChunks(state);
        return writer.toChunks();
    }

    static Checkpoint read(WireReader reader) {
        Checkpoint header = readHeader(reader);
        return new Checkpoint(header.cursor, header.digest, header.retainedFrom, reader.readChunks());
    }

    /** Reads all but the state, which is empty in the result. */
    static Checkpoint readHeader(WireReader reader) {
        return new Checkpoint(
                reader.readLong(), reader.readLong(), reader.readList(WireReader::readLong), ChunkedBytes.EMPTY);
    }

    /** Returns the most that {@link #readHeader} reads: the cursor, the digest, the length of the list and its elements. */
    static int computeMaxHeaderBytes(int outputCount) {
        return (3 + outputCount) * Long.BYTES;
    }
}

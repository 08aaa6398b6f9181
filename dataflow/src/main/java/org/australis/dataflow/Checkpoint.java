package org.australis.dataflow;

import java.util.List;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;

/**
 * The state of a stable lane.
 *
 * @param cursor the boundary to which the pipeline has been advanced
 * @param digest the {@link OutputDigest} of all output before {@code cursor}
 * @param scanErrorCount the expression evaluations that have failed in the stage's scans for that output
 * @param retainedFrom for each output, the start of the log that belongs to this checkpoint
 * @param state empty if the query is dropped or has reached its replacement, so that nothing may be computed after {@code cursor}
 * @param fileIds the files that {@code state} refers to
 * @param files those files, or none if the checkpoint has only been decoded
 */
record Checkpoint(
        long cursor,
        long digest,
        long scanErrorCount,
        List<Long> retainedFrom,
        ChunkedBytes state,
        List<FileId> fileIds,
        List<ImmutableFile> files) {
    /** Creates a checkpoint without files. */
    Checkpoint(long cursor, long digest, long scanErrorCount, List<Long> retainedFrom, ChunkedBytes state) {
        this(cursor, digest, scanErrorCount, retainedFrom, state, List.of(), List.of());
    }

    /** Returns a checkpoint without {@link #retainedFrom}. */
    static Checkpoint encodePipeline(Pipeline pipeline, long cursor, long digest, long scanErrorCount) {
        WireWriter state = WireWriter.createChunked(0);
        pipeline.writeCheckpoint(state);
        return new Checkpoint(cursor, digest, scanErrorCount, List.of(), state.toChunks())
                .withFiles(pipeline.listFiles());
    }

    boolean isFinal() {
        return state.getSize() == 0;
    }

    Checkpoint withRetainedFrom(List<Long> newRetainedFrom) {
        return new Checkpoint(cursor, digest, scanErrorCount, newRetainedFrom, state, fileIds, files);
    }

    Checkpoint withFiles(List<ImmutableFile> newFiles) {
        return new Checkpoint(
                cursor,
                digest,
                scanErrorCount,
                retainedFrom,
                state,
                newFiles.stream().map(ImmutableFile::getId).toList(),
                newFiles);
    }

    ChunkedBytes encode() {
        WireWriter writer = WireWriter.createChunked(0);
        writer.writeLong(cursor);
        writer.writeLong(digest);
        writer.writeList(retainedFrom, WireWriter::writeLong);
        writer.writeChunks(state);
        if (scanErrorCount > 0 || !fileIds.isEmpty()) {
            writer.writeVarLong(scanErrorCount);
        }
        if (!fileIds.isEmpty()) {
            writer.writeList(fileIds, (output, id) -> id.write(output));
        }
        return writer.toChunks();
    }

    static Checkpoint read(WireReader reader) {
        Checkpoint header = readHeader(reader);
        ChunkedBytes state = reader.readChunks();
        long scanErrorCount = reader.remaining() > 0 ? reader.readVarLong() : 0;
        List<FileId> fileIds = reader.remaining() > 0 ? reader.readList(FileId::read) : List.of();
        return new Checkpoint(
                header.cursor, header.digest, scanErrorCount, header.retainedFrom, state, fileIds, List.of());
    }

    /** Reads all but the state, its files and the count of scan errors, which are empty and 0 in the result. */
    static Checkpoint readHeader(WireReader reader) {
        return new Checkpoint(
                reader.readLong(), reader.readLong(), 0, reader.readList(WireReader::readLong), ChunkedBytes.EMPTY);
    }

    /** Returns the most that {@link #readHeader} reads: the cursor, the digest, the length of the list and its elements. */
    static int computeMaxHeaderBytes(int outputCount) {
        return (3 + outputCount) * Long.BYTES;
    }
}

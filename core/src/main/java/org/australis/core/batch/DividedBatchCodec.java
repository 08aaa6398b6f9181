package org.australis.core.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The binary form of a batch of any size. A small batch has the form of {@link BatchCodec}. A large one is a marker, its
 * parts in that form, and an empty batch.
 */
public final class DividedBatchCodec {
    /** The heap size of a part, unless it is one row. Such a part is within the limits of {@link BatchCodec} on rows and values. */
    public static final long MAX_PART_BYTES = 1 << 20;

    /** No undivided batch begins with this row count. */
    private static final long DIVISION_MARKER = BatchCodec.MAX_ROW_COUNT + 1L;

    /** The largest batch that is encoded in a reused buffer, and so allocates only its exact size. */
    private static final int MAX_BUFFERED_BYTES = 512 << 10;

    private static final ThreadLocal<WireWriter> THREAD_WRITERS = ThreadLocal.withInitial(WireWriter::new);

    private DividedBatchCodec() {}

    public static ChunkedBytes encodeCompactly(Batch batch) {
        WireWriter writer = batch.estimateBytes() <= MAX_BUFFERED_BYTES
                ? THREAD_WRITERS.get()
                : WireWriter.createChunked(ChunkedBytes.CHUNK_BYTES);
        writer.clear();
        writeParts(writer, batch, true);
        return writer.isContiguous() ? ChunkedBytes.wrapArray(writer.toByteArray()) : writer.toChunks();
    }

    public static void writeBatch(WireWriter writer, Batch batch) {
        writeParts(writer, batch, false);
    }

    /** Writes the concatenation of {@code batches}, of which it needs only one at a time. */
    public static void writeBatches(WireWriter writer, Stream<Batch> batches) {
        writeDivided(writer, batches, false);
    }

    /** Begins a divided batch. Non-empty batches in the form of {@link BatchCodec} may follow, and then {@link #endParts}. */
    public static void beginParts(WireWriter writer) {
        writer.writeVarLong(DIVISION_MARKER);
    }

    /** Appends the parts of {@code encodedBatch} to a divided batch. It is a non-empty batch in this codec's form, or has no bytes. */
    public static void appendParts(WireWriter writer, ChunkedBytes encodedBatch) {
        WireReader reader = new WireReader(encodedBatch);
        int endMarkerBytes = reader.remaining() > 0 && trySkipRowCount(reader, DIVISION_MARKER) ? 1 : 0;
        reader.readSharedBytes(reader.remaining() - endMarkerBytes).forEachChunk(writer::writeRaw);
    }

    public static void endParts(WireWriter writer) {
        BatchCodec.write(writer, Batch.EMPTY);
    }

    public static Batch readBatch(WireReader reader) {
        return reader.duplicate().readVarLong() == DIVISION_MARKER
                ? PartConcatenator.decodeParts(skipParts(reader))
                : BatchCodec.readWideBatch(reader);
    }

    /** Returns an upper bound of the heap size of an encoded batch with {@code rowCount} rows, which must be positive. It reads only a header. */
    public static long estimateDecodedBytes(ChunkedBytes encodedBatch, int rowCount) {
        WireReader reader = new WireReader(encodedBatch);
        if (reader.readVarLong() == DIVISION_MARKER) {
            reader.readVarLong();
        }
        // A value has at most 8 bytes and a NULL flag. Text is not compressed, so the encoding's size covers it.
        return encodedBatch.getSize() + (reader.readVarInt() + 1L) * rowCount * (Long.BYTES + 1);
    }

    /** Reads the rows of a batch in their order, without concatenating its parts. */
    public static List<Batch> readParts(WireReader reader) {
        List<Batch> parts = mapParts(reader, BatchCodec::readWideBatch);
        for (int index = 1; index < parts.size(); index++) {
            if (!Arrays.equals(
                    parts.get(index).columns(),
                    parts.getFirst().columns(),
                    Comparator.comparing(Column::physicalType))) {
                throw reader.createError("part " + index + " of a batch has other column types than part 0");
            }
        }
        return parts;
    }

    /** Moves past a batch and checks its structure, without allocating its columns. Returns a reader at the start of each part. */
    public static List<WireReader> skipParts(WireReader reader) {
        return mapParts(reader, part -> {
            WireReader start = part.duplicate();
            BatchCodec.skip(part);
            return start;
        });
    }

    private static <T> List<T> mapParts(WireReader reader, Function<WireReader, T> partReader) {
        if (!trySkipRowCount(reader, DIVISION_MARKER)) {
            return List.of(partReader.apply(reader));
        }
        List<T> parts = new ArrayList<>();
        while (!trySkipRowCount(reader, 0)) {
            parts.add(partReader.apply(reader));
        }
        return parts;
    }

    private static boolean trySkipRowCount(WireReader reader, long expectedRowCount) {
        boolean isMatch = reader.duplicate().readVarLong() == expectedRowCount;
        if (isMatch) {
            reader.readVarLong();
        }
        return isMatch;
    }

    private static void writeParts(WireWriter writer, Batch batch, boolean prefersCompact) {
        if (batch.estimateBytes() <= MAX_PART_BYTES) {
            BatchCodec.writeWideBatch(writer, batch, prefersCompact);
            return;
        }
        writeDivided(writer, Stream.of(batch), prefersCompact);
    }

    private static void writeDivided(WireWriter writer, Stream<Batch> batches, boolean prefersCompact) {
        beginParts(writer);
        batches.forEachOrdered(batch -> {
            for (int first = 0, end; first < batch.rowCount(); first = end) {
                end = batch.findRangeEnd(first, MAX_PART_BYTES);
                BatchCodec.writeWideBatch(writer, batch.copyRange(first, end), prefersCompact);
            }
        });
        endParts(writer);
    }
}

package org.australis.dataflow.feed;

import java.util.List;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The encoded rows of a segment, in memory or in a spill file. Slices of a segment share one payload. */
final class Payload {
    static final Payload EMPTY = new Payload(0, Timestamps.END, Timestamps.BEGINNING, ChunkedBytes.EMPTY);

    private final int rowCount;
    private final long minTime;
    private final long maxTime;
    private final int byteCount;
    private final long decodedByteCount;
    private @Nullable ChunkedBytes bytes;
    private @Nullable RecordFile spillFile;
    private long spillPosition;
    private @Nullable List<Batch> decodedParts;
    /** {@link RowHash#computeDigest} of the rows, or 0 if it is not known. */
    private long digest;

    private Payload(int rowCount, long minTime, long maxTime, ChunkedBytes bytes) {
        this.rowCount = rowCount;
        this.minTime = minTime;
        this.maxTime = maxTime;
        this.bytes = bytes;
        byteCount = bytes.getSize();
        decodedByteCount = rowCount == 0 ? 0 : DividedBatchCodec.estimateDecodedBytes(bytes, rowCount);
    }

    static Payload encode(Batch rows) {
        if (rows.isEmpty()) {
            return EMPTY;
        }
        long minTime = Timestamps.END;
        long maxTime = Timestamps.BEGINNING;
        for (int row = 0; row < rows.rowCount(); row++) {
            minTime = Math.min(minTime, rows.times()[row]);
            maxTime = Math.max(maxTime, rows.times()[row]);
        }
        return new Payload(rows.rowCount(), minTime, maxTime, DividedBatchCodec.encodeCompactly(rows));
    }

    static Payload read(WireReader reader) {
        int rowCount = reader.readVarInt();
        return rowCount == 0 ? EMPTY : new Payload(rowCount, reader.readLong(), reader.readLong(), reader.readChunks());
    }

    void write(WireWriter writer) {
        writer.writeVarLong(rowCount);
        if (rowCount > 0) {
            writer.writeLong(minTime);
            writer.writeLong(maxTime);
            writer.writeChunks(loadBytes());
        }
    }

    int getRowCount() {
        return rowCount;
    }

    int getByteCount() {
        return byteCount;
    }

    long getDecodedByteCount() {
        return decodedByteCount;
    }

    long getDigest() {
        return digest;
    }

    void setDigest(long newDigest) {
        if (rowCount > 0) {
            digest = newDigest;
        }
    }

    boolean isSpilled() {
        return bytes == null;
    }

    boolean overlaps(long from, long to) {
        return minTime < to && maxTime >= from;
    }

    boolean isWithin(long from, long to) {
        return rowCount == 0 || (minTime >= from && maxTime < to);
    }

    /** Decodes the rows in a span. The decoded parts are kept while later rows remain, since they are read next. */
    List<Batch> decodeParts(long from, long to) {
        if (!overlaps(from, to)) {
            return List.of();
        }
        List<Batch> parts = decodedParts != null ? decodedParts : decodeBytes(loadBytes());
        decodedParts = maxTime >= to && bytes != null ? parts : null;
        return isWithin(from, to)
                ? parts
                : parts.stream().map(part -> part.slice(from, to)).toList();
    }

    /** The bytes have passed their checksums, so an error is no fault of a disk, and fetching them again would repeat it. */
    private static List<Batch> decodeBytes(ChunkedBytes encoded) {
        try {
            return DividedBatchCodec.readParts(new WireReader(encoded));
        } catch (AustralisException exception) {
            throw new AustralisException(
                    AustralisException.Code.INTERNAL, "cannot decode a segment: " + exception.getMessage(), exception);
        }
    }

    /** Moves the bytes from memory to a file. */
    void spill(RecordFile file) {
        if (bytes != null && rowCount > 0) {
            spillPosition = file.append(bytes);
            spillFile = file;
            bytes = null;
            decodedParts = null;
        }
    }

    Payload loadIntoMemory() {
        Payload copy = rowCount == 0 ? EMPTY : new Payload(rowCount, minTime, maxTime, loadBytes());
        copy.setDigest(digest);
        return copy;
    }

    private ChunkedBytes loadBytes() {
        return bytes != null ? bytes : Objects.requireNonNull(spillFile).readChunks(spillPosition);
    }
}

package org.australis.ingest.log;

import java.util.Arrays;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * An entry in the form in which it is stored and replicated.
 *
 * @param bytes the entry, followed by the rows of a segment that has any, in the form of {@code BatchCodec}
 */
public record EncodedEntry(LogEntry entry, byte[] bytes) {
    public static EncodedEntry encode(LogEntry entry) {
        WireWriter writer = new WireWriter();
        entry.write(writer);
        return new EncodedEntry(entry, writer.toByteArray());
    }

    public static EncodedEntry encode(LogEntry.Segment segment, byte[] encodedRows) {
        byte[] header = encode(segment).bytes();
        int rowsLength = segment.rowCount() == 0 ? 0 : encodedRows.length;
        byte[] bytes = Arrays.copyOf(header, header.length + rowsLength);
        System.arraycopy(encodedRows, 0, bytes, header.length, rowsLength);
        return new EncodedEntry(segment, bytes);
    }

    public static EncodedEntry decode(byte[] bytes) {
        return new EncodedEntry(LogEntry.read(new WireReader(bytes)), bytes);
    }

    public BatchRanges decodeRows() {
        WireReader reader = new WireReader(bytes);
        return LogEntry.read(reader) instanceof LogEntry.Segment segment && segment.rowCount() > 0
                ? BatchRanges.read(reader)
                : BatchRanges.wrapBatch(Batch.EMPTY);
    }
}

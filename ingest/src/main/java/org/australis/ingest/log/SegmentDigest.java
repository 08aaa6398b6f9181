package org.australis.ingest.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;

/** The digests of a segment's rows. Their values are part of the log format. Digests of disjoint rows add up, in any order. */
public final class SegmentDigest {
    /** {@link RowHash#computeDigest}, which mixes text byte by byte. */
    public static final int BYTEWISE_VERSION = 0;

    /** The same, after each text value has been replaced by a hash of its 8-byte words. */
    public static final int CURRENT_VERSION = 1;

    private static final long SEED = 0x9E37_79B9_7F4A_7C15L;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private SegmentDigest() {}

    /** {@code version} is one of this class's, and {@code schemaVersion} is that of {@link LogEntry.Segment}. */
    public static long computeDigest(Batch rows, int version, int schemaVersion) {
        if (version == BYTEWISE_VERSION || rows.isEmpty()) {
            return RowHash.computeDigest(rows, schemaVersion);
        }
        Column[] columns = rows.columns().clone();
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] instanceof Column.Bytes text) {
                columns[index] = new Column.Longs(hashValues(text, rows.rowCount()), text.nulls());
            }
        }
        return RowHash.computeDigest(new Batch(rows.rowCount(), rows.times(), columns), schemaVersion);
    }

    private static long[] hashValues(Column.Bytes text, int rowCount) {
        long[] hashes = new long[rowCount];
        int[] offsets = text.offsets();
        byte[] data = text.data();
        for (int row = 0; row < rowCount; row++) {
            int index = offsets[row];
            int end = offsets[row + 1];
            long hash = (end - index + 1) * SEED;
            for (; index <= end - Long.BYTES; index += Long.BYTES) {
                hash = RowHash.mix(hash + (long) WORDS.get(data, index) + SEED);
            }
            long lastWord = 0;
            for (; index < end; index++) {
                lastWord = lastWord << Byte.SIZE | (data[index] & 0xFF);
            }
            hashes[row] = RowHash.mix(hash + lastWord);
        }
        return hashes;
    }
}

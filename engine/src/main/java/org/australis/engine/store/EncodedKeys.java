package org.australis.engine.store;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.wire.WireWriter;

/** The key of each row of a batch in the form of {@link EntryCodec}, with its hash. */
final class EncodedKeys {
    final byte[] bytes;

    /** The key of row {@code i} is {@code bytes[offsets[i], offsets[i + 1])}. */
    final int[] offsets;

    final long[] hashes;

    EncodedKeys(Batch rows, List<Integer> keyColumns) {
        Column[] columns = rows.selectColumns(keyColumns).columns();
        WireWriter writer = new WireWriter(Long.BYTES * (rows.rowCount() + 1));
        WireWriter key = new WireWriter();
        offsets = new int[rows.rowCount() + 1];
        for (int row = 0; row < rows.rowCount(); row++) {
            key.clear();
            EntryCodec.writeKeyColumns(key, columns, row);
            writer.writeVarLong(key.size());
            writer.writeRaw(key.array(), 0, key.size());
            offsets[row + 1] = writer.size();
        }
        writer.writeLong(0);
        bytes = writer.array();
        hashes = new long[rows.rowCount()];
        Arrays.setAll(hashes, row -> EntryCodec.hashKey(bytes, offsets[row], offsets[row + 1]));
    }

    /** Returns the rows by ascending hash, and then in their own order. */
    int[] sortByHash() {
        return StableSort.sortIndexes(hashes, hashes.length);
    }

    int compareKeys(int leftRow, int rightRow) {
        return Arrays.compare(
                bytes, offsets[leftRow], offsets[leftRow + 1], bytes, offsets[rightRow], offsets[rightRow + 1]);
    }
}

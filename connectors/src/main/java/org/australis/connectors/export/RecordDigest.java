package org.australis.connectors.export;

import java.util.HexFormat;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;

/**
 * Identifies the rows of a record in {@code [from, to)}, however they were cut into segments.
 *
 * @param sum the sum of the 64-bit hashes of the rows, with their result times
 */
public record RecordDigest(long from, long to, long rowCount, long sum) {
    RecordDigest addRows(Batch rows, long newTo) {
        return new RecordDigest(from, newTo, rowCount + rows.rowCount(), sum + RowHash.computeDigest(rows));
    }

    @Override
    public String toString() {
        return "digest " + HexFormat.of().toHexDigits(sum) + " of " + rowCount + " rows in " + new Span(from, to);
    }
}

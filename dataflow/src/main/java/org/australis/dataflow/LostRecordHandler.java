package org.australis.dataflow;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;

/** Receives the damaged spans of a query's record that no replica has. The caller repeats each request until the catalog shows it. */
public interface LostRecordHandler {
    /**
     * What a replica still has of a record.
     *
     * @param logSpan the retained stable output
     * @param digest the sum of the row hashes of all output before {@code digestEnd}, or 0 if the replica has lost it
     */
    record StoredRecord(Span logSpan, List<Span> damagedSpans, long digest, long digestEnd) {}

    /** Requests a repair of as much of {@code lostSpan} as possible, and returns the end of the prefix that remains a gap. */
    long requestRepair(QueryEntry version, Span lostSpan, StoredRecord stored);

    void deleteRepair(QueryEntry repair);
}

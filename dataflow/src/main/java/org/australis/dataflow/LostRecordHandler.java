package org.australis.dataflow;

import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;

/** Receives the damaged spans of a query's record that no replica has. The caller repeats each request until the catalog shows it. */
public interface LostRecordHandler {
    /** Requests a repair of as much of {@code lostSpan} as possible, and returns the end of the prefix that remains a gap. */
    long requestRepair(QueryEntry version, Span lostSpan);

    void deleteRepair(QueryEntry repair);
}

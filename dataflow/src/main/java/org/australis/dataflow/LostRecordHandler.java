package org.australis.dataflow;

import org.australis.catalog.metadata.QueryEntry;

/** Receives the damaged spans of a query's record that no replica has. */
public interface LostRecordHandler {
    /** Returns whether a later version serves, or will serve, the output of {@code version} from {@code time}. */
    boolean requestRecomputation(QueryEntry version, long time);
}

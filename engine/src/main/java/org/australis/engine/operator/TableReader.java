package org.australis.engine.operator;

import org.australis.core.batch.Batch;

/** The last operator of a scan, if it can take rows of the table without the operators before it. */
public interface TableReader {
    /** Consumes or discards any of the non-empty, immutable {@code tableRows}, and returns those that must still pass the whole scan. */
    Batch takeRows(Batch tableRows);
}

package org.australis.engine.operator;

import org.australis.core.batch.Batch;
import org.australis.engine.state.RowSelection;

/** Reads selected rows of a batch in place, so that a filter need not copy them. It retains none of the arrays. */
public interface SelectionReader {
    void acceptSelection(Batch batch, RowSelection selection);
}

package org.australis.engine.aggregate;

import org.australis.core.batch.Batch;

/** An accumulator of DOUBLE results from which a row can be removed again. */
interface InvertibleAccumulator extends ResultAccumulator {
    /** Adds a row if {@code sign} is 1, and removes one that was added if it is -1. */
    void updateRow(int group, Batch batch, int row, int argument, int sign);
}

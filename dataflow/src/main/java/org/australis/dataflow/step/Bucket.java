package org.australis.dataflow.step;

import org.australis.core.batch.Batch;
import org.australis.dataflow.feed.Label;

/** The output of one step of a lane: the rows of {@code [from, to)}, and what keeps them from being stable. */
public record Bucket(long from, long to, Batch rows, Label label) {
    public boolean isStable() {
        return label.isStable();
    }

    /** Returns whether no input is absent, although some may be uncommitted. */
    public boolean isComplete() {
        return label.isComplete();
    }
}

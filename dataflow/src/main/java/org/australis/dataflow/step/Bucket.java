package org.australis.dataflow.step;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.dataflow.feed.Label;
import org.australis.protocol.feed.MissingInput;

/** The output of one step of a lane: the rows of {@code [from, to)}, and what keeps them from being stable. */
public record Bucket(long from, long to, Batch rows, Label label) {
    public Bucket(long from, long to, Batch rows, List<MissingInput> missing) {
        this(from, to, rows, Label.of(missing));
    }

    public List<MissingInput> missing() {
        return label.missing();
    }

    public boolean isStable() {
        return label.isStable();
    }

    /** Returns whether no input is absent, although some may be uncommitted. */
    public boolean isComplete() {
        return label.isComplete();
    }
}

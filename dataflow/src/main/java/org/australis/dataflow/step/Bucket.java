package org.australis.dataflow.step;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;

/** The output of one step of a lane: the rows of {@code [from, to)}, and what keeps them from being stable. */
public record Bucket(long from, long to, Batch rows, List<MissingInput> missing) {
    public boolean isStable() {
        return missing.isEmpty();
    }

    /** Returns whether no input is absent, although some may be uncommitted. */
    public boolean isComplete() {
        return MissingInputs.weighAbsentInput(missing) == 0;
    }
}

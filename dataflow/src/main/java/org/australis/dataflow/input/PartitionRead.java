package org.australis.dataflow.input;

import java.util.concurrent.CompletableFuture;
import org.australis.ingest.state.StreamSpan;

/** The part of a read that one partition serves. */
record PartitionRead(
        PartitionInput input,
        Refusals refusals,
        StreamSpan span,
        BlockFilter filter,
        boolean isBacklog,
        CompletableFuture<InputRows> result) {
    boolean lacksFirstRows() {
        return !input.getBuffer()
                .findGap(new StreamSpan(span.streams(), span.from(), span.from() + 1), filter)
                .streams()
                .isEmpty();
    }
}

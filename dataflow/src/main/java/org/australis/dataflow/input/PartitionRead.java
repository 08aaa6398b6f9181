package org.australis.dataflow.input;

import java.util.concurrent.CompletableFuture;
import org.australis.ingest.state.StreamSpan;

/** The part of a read that one partition serves. */
record PartitionRead(
        PartitionReader reader,
        StreamSpan span,
        BlockFilter filter,
        boolean isBacklog,
        CompletableFuture<InputRows> result) {}

package org.australis.connectors.ingest;

import java.util.function.Consumer;
import org.australis.connectors.input.RejectionLog;

/** What the runs of one command share. */
record IngestContext(
        IngestTarget target,
        StateFiles stateFiles,
        UnconfirmedStreams unconfirmedStreams,
        SpoolRegistry registry,
        StreamLocks locks,
        CommandQueue queue,
        RejectionLog rejections,
        Consumer<String> messages) {}

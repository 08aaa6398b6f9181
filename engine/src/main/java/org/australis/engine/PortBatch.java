package org.australis.engine;

import org.australis.core.batch.Batch;

/** Input rows for one port of a {@link Pipeline}. */
public record PortBatch(int port, Batch rows) {}

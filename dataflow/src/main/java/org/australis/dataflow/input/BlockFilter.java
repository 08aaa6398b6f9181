package org.australis.dataflow.input;

import org.australis.ingest.state.StreamSpan;

/**
 * Which buffered rows count for a read.
 *
 * @param minVersion the first {@link SelectionVersion} that contains the reader's selection
 */
record BlockFilter(long minVersion, boolean isCommittedOnly) {
    boolean acceptsBlock(RowBlock block) {
        return block.getVersion().number() >= minVersion
                && (!isCommittedOnly || block.findVouchedEnd() > block.getSpan().from());
    }

    /** Returns the part that counts of an accepted block. */
    StreamSpan findAcceptedSpan(RowBlock block) {
        StreamSpan span = block.getSpan();
        return isCommittedOnly ? new StreamSpan(span.streams(), span.from(), block.findVouchedEnd()) : span;
    }
}

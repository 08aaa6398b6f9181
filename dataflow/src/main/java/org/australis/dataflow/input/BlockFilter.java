package org.australis.dataflow.input;

/**
 * Which buffered rows count for a read.
 *
 * @param minVersion the first {@link SelectionVersion} that contains the reader's selection
 */
record BlockFilter(long minVersion, boolean isCommittedOnly) {
    boolean acceptsBlock(RowBlock block) {
        return block.getVersion().number() >= minVersion
                && (!isCommittedOnly || block.updateState() == RowBlock.State.VOUCHED);
    }
}

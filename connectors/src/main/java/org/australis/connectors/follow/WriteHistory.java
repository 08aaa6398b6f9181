package org.australis.connectors.follow;

/**
 * The order of the writes, opens and closes of one file since its content was last read. Linux reports a truncation as a
 * write, so any write after another open or a close may be one. Thread-safe.
 */
public final class WriteHistory {
    /** The states, in the order in which a file passes them. */
    private enum State {
        UNWRITTEN,
        WRITTEN,
        REOPENED,
        REWRITTEN
    }

    private State state = State.UNWRITTEN;
    private long writeCount;
    private int expectedOpenCount;

    /** Makes {@link #recordOpen} ignore one call, for an open of this process. */
    public synchronized void expectOpen() {
        expectedOpenCount++;
    }

    synchronized void recordOpen() {
        if (expectedOpenCount > 0) {
            expectedOpenCount--;
        } else {
            recordClose();
        }
    }

    synchronized void recordClose() {
        state = state == State.WRITTEN ? State.REOPENED : state;
    }

    synchronized void recordWrite() {
        writeCount++;
        state = state.compareTo(State.REOPENED) < 0 ? State.WRITTEN : State.REWRITTEN;
    }

    synchronized void recordLostEvents() {
        writeCount++;
        state = State.REWRITTEN;
    }

    synchronized long getWriteCount() {
        return writeCount;
    }

    /**
     * Returns whether a truncation may have preceded a read of the content. Call it once the events up to that read are recorded.
     *
     * @param earlierWriteCount the value of {@link #getWriteCount} before the read
     * @param isEmpty whether the read has found no byte
     */
    synchronized boolean recordRead(long earlierWriteCount, boolean isEmpty) {
        boolean coversAllWrites = writeCount == earlierWriteCount;
        boolean mayBeTruncated = state == State.REWRITTEN || (state == State.REOPENED && isEmpty && coversAllWrites);
        state = coversAllWrites ? State.UNWRITTEN : state;
        return mayBeTruncated;
    }
}

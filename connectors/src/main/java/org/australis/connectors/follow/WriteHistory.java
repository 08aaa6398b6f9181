package org.australis.connectors.follow;

/**
 * The order of the writes, opens and closes of one file since its content was last read. Linux reports a truncation as a
 * write, so any write after a close may be one, and so may one between another open and a close. An open alone may be a reader's. Thread-safe.
 */
public final class WriteHistory {
    /** The states, in the order in which a file passes them. */
    private enum State {
        UNWRITTEN,
        WRITTEN,
        OPENED,
        WRITTEN_AFTER_OPEN,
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
        } else if (state == State.WRITTEN) {
            state = State.OPENED;
        }
    }

    synchronized void recordClose() {
        state = switch (state) {
            case WRITTEN, OPENED -> State.REOPENED;
            case WRITTEN_AFTER_OPEN -> State.REWRITTEN;
            case UNWRITTEN, REOPENED, REWRITTEN -> state;
        };
    }

    synchronized void recordWrite() {
        writeCount++;
        state = switch (state) {
            case UNWRITTEN, WRITTEN -> State.WRITTEN;
            case OPENED, WRITTEN_AFTER_OPEN -> State.WRITTEN_AFTER_OPEN;
            case REOPENED, REWRITTEN -> State.REWRITTEN;
        };
    }

    synchronized void recordLostEvents() {
        writeCount++;
        state = State.REWRITTEN;
    }

    /** Returns whether a write has followed an open whose mode no event has shown. */
    synchronized boolean hasWriteAfterOpen() {
        return state == State.WRITTEN_AFTER_OPEN;
    }

    /** Records that the open of {@link #hasWriteAfterOpen} may have truncated the file. */
    synchronized void recordRewrite() {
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
        boolean mayBeTruncated =
                state == State.REWRITTEN || (state.compareTo(State.OPENED) >= 0 && isEmpty && coversAllWrites);
        state = coversAllWrites ? State.UNWRITTEN : state;
        return mayBeTruncated;
    }
}

package org.australis.client.source;

/** Holds the encoded rows of unacknowledged segments outside the heap. */
interface Spool {
    /** The rows of one segment. */
    interface Entry {
        /** Returns whether an earlier process has sent a later segment of each of its streams, and has got an acknowledgement. */
        default boolean precedesAcknowledgement() {
            return false;
        }

        SegmentExtent extent();

        int length();

        byte[] readRows();

        /** Removes the entry from the spool. Call it once. */
        void release(boolean acknowledged);
    }

    Entry addEntry(SegmentExtent extent, byte[] rows);

    /** Calls back, possibly at once, when the entries added so far are as durable as this spool makes them. */
    void sync(Runnable callback);

    void close();
}

package org.australis.ingest.store;

import org.australis.core.io.Storage;

/** How much of the disk is left. The levels keep room for draining the cluster. */
public enum DiskSpace {
    AMPLE,
    /** Only segments that extend a contiguous prefix are logged, since those let queries advance and release input. */
    LOW,
    /** The rest is for control entries and checkpoints. The member is replaced if another node has space. */
    FULL;

    private static final long LOW_BYTES = 256 << 20;
    private static final long FULL_BYTES = 64 << 20;

    public static DiskSpace measure(Storage storage) {
        long usableBytes = storage.getUsableBytes();
        if (usableBytes < FULL_BYTES) {
            return FULL;
        }
        return usableBytes < LOW_BYTES ? LOW : AMPLE;
    }
}

package org.australis.ingest.store;

import org.australis.core.io.Storage;

/** How much of the disk is left. The levels keep room for the input that lets the logs be trimmed. */
public enum DiskSpace {
    AMPLE,
    /** Only the segments that trimming waits for are logged, and offers expire. */
    LOW,
    /** The rest is for offers, control entries and checkpoints. The member is replaced if another node has space. */
    FULL;

    private static final long LOW_BYTES = 256 << 20;
    private static final long FULL_BYTES = 64 << 20;

    public static DiskSpace measure(Storage storage) {
        return fromUsableBytes(storage.getUsableBytes());
    }

    public static DiskSpace fromUsableBytes(long usableBytes) {
        if (usableBytes < FULL_BYTES) {
            return FULL;
        }
        return usableBytes < LOW_BYTES ? LOW : AMPLE;
    }

    /** Returns how much can be written until the disk is {@link #LOW}. */
    public static long computeAmpleBytes(long usableBytes) {
        return Math.max(0, usableBytes - LOW_BYTES);
    }

    /** Returns the unused part of the space between {@link #LOW} and {@link #FULL}, from 0 to 1. */
    public static double computeReserveFraction(long usableBytes) {
        return Math.clamp((double) (usableBytes - FULL_BYTES) / (LOW_BYTES - FULL_BYTES), 0, 1);
    }

    /** Returns whether offers may be stored, which leaves half of a full disk's rest for control entries and checkpoints. */
    static boolean hasRoomForOffers(long usableBytes) {
        return usableBytes >= FULL_BYTES / 2;
    }
}

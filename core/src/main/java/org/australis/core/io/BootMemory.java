package org.australis.core.io;

import org.jspecify.annotations.Nullable;

/**
 * One small value in the machine's memory. It outlives the process but not a reboot, and restoring a disk does not roll
 * it back. It may be lost at any time, but a read never returns an earlier value than the last one written.
 */
public interface BootMemory {
    /** Keeps nothing. */
    BootMemory NONE = new BootMemory() {
        @Override
        public byte @Nullable [] read() {
            return null;
        }

        @Override
        public void write(byte[] value) {}
    };

    /** Returns the last value that a process of this node has written, or null if it is lost. */
    byte @Nullable [] read();

    /** Replaces the value before it returns. */
    void write(byte[] value);
}

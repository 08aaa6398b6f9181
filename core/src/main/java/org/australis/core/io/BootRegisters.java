package org.australis.core.io;

import org.jspecify.annotations.Nullable;

/** Named values of a few bytes with the guarantees of {@link BootMemory}. A write is cheap enough to precede each message. */
public interface BootRegisters {
    /** Keeps nothing. */
    BootRegisters NONE = new BootRegisters() {
        @Override
        public byte @Nullable [] readValue(String name) {
            return null;
        }

        @Override
        public void writeValue(String name, byte[] value) {}

        @Override
        public void deleteValue(String name) {}
    };

    /** Returns the last value that a process of this node has written, or null if it is deleted or lost. */
    byte @Nullable [] readValue(String name);

    /** Replaces the value before it returns. {@code name} is a file name, and its values have the same length until it is deleted. */
    void writeValue(String name, byte[] value);

    void deleteValue(String name);

    /** Releases the resources of this process, and keeps the values. */
    default void close() {}
}

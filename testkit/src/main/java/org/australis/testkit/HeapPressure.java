package org.australis.testkit;

/** Shows what survives a heap that is about to run out. */
public final class HeapPressure {
    private HeapPressure() {}

    /** Frees everything that is not strongly reachable, as the JVM must before it throws {@link OutOfMemoryError}. */
    public static void clearSoftReferences() {
        long[] array;
        try {
            array = new long[Math.toIntExact(Runtime.getRuntime().maxMemory() / Long.BYTES + 1)];
        } catch (OutOfMemoryError _) {
            return;
        }
        throw new AssertionError("an array of " + array.length + " longs fits in the heap");
    }
}

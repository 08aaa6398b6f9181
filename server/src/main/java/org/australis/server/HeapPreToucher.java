package org.australis.server;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the heap's pages on a thread of its own, once the node has work. In a virtual machine, the page faults of a young
 * collection can take ten times as long as the collection. Unlike {@code -XX:+AlwaysPreTouch}, this leaves most of an idle
 * node's heap unmapped.
 */
final class HeapPreToucher {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPreToucher.class);

    /**
     * The heap's size, or 0 for off. It shortens the pauses of a node's first minutes. {@code NodeJvmOptions} sets it, since
     * it needs a fixed heap. It has an effect from Linux 5.14 on, and on a heap below 2 GiB. See journal/node-heap.md.
     */
    private static final long HEAP_BYTES = Long.getLong("australis.preTouchMebibytes", 0) << 20;

    /** HotSpot ends a small heap at this address, so that its compressed references need no shift. */
    private static final long HEAP_END = 1L << 32;

    /** Changes no content, and fails without effect on an address that is not mapped for writing. */
    private static final int MADV_POPULATE_WRITE = 23;

    private static final long STEP_BYTES = 2 << 20;
    private static final int PAUSE_FACTOR = 4;

    private HeapPreToucher() {}

    static void startIfEnabled() {
        if (HEAP_BYTES > 0
                && HEAP_BYTES < HEAP_END / 2
                && System.getProperty("os.name", "").equals("Linux")) {
            Thread.ofPlatform().daemon().name("heap-pre-touch").start(HeapPreToucher::touchHeap);
        }
    }

    @SuppressWarnings("restricted") // The launchers enable native access.
    private static void touchHeap() {
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle madvise = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(
                            ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));
            for (long address = HEAP_END - HEAP_BYTES; address + STEP_BYTES <= HEAP_END; address += STEP_BYTES) {
                long startNanos = System.nanoTime();
                if ((int) madvise.invokeExact(address, STEP_BYTES, MADV_POPULATE_WRITE) != 0) {
                    LOG.warn("cannot pre-touch the heap at address {}", Long.toHexString(address));
                    return;
                }
                // Where page faults are slow, many nodes would otherwise saturate the machine.
                LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
            }
        } catch (Throwable error) {
            LOG.warn("cannot pre-touch the heap: {}", error.toString());
        }
    }
}

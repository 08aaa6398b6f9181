package org.australis.runtime;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The low-priority threads on which one node processes backlog. */
final class BackgroundWorkers implements Executor {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundWorkers.class);
    private static final int THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 6);
    /**
     * About a quarter of a normal thread's weight. A lower priority would delay live work: every garbage collection
     * waits until each of these threads has had a core and reached a safepoint.
     */
    private static final int NICE_INCREMENT = 6;

    private final ExecutorService pool;

    BackgroundWorkers(String name) {
        pool = Executors.newFixedThreadPool(THREAD_COUNT, createThreadFactory(name));
    }

    /** Returns a factory of low-priority daemon threads. */
    static ThreadFactory createThreadFactory(String name) {
        ThreadFactory factory = Thread.ofPlatform().daemon().name(name + "-", 1).factory();
        return task -> factory.newThread(() -> {
            lowerThreadPriority();
            task.run();
        });
    }

    @Override
    public void execute(Runnable step) {
        pool.execute(step);
    }

    void close() {
        pool.shutdownNow();
    }

    /** The JVM ignores thread priorities on Linux, where {@code nice} applies to the calling thread alone. */
    @SuppressWarnings("restricted") // The launchers enable native access.
    private static void lowerThreadPriority() {
        if (!System.getProperty("os.name", "").equals("Linux")) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("nice"),
                            FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                    .invoke(NICE_INCREMENT);
        } catch (Throwable error) {
            LOGGER.warn("cannot lower the priority of a background thread: {}", error.toString());
        }
    }
}

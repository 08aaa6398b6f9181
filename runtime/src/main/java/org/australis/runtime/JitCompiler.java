package org.australis.runtime;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's optimizing compiler. A correction runs much code for the first time on every node at once, and compiling that took half of all
 * processing time, although the result came too late to help. See journal/warm-worker-pool.md.
 */
public final class JitCompiler {
    private static final Logger LOGGER = LoggerFactory.getLogger(JitCompiler.class);
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final String THREAD_NAME_PREFIX = "C2 Compiler";

    /** Below that of {@link BackgroundWorkers}. A lower one would delay the safepoints at which the thread is inside the JVM. */
    static final int NICE_INCREMENT = 10;

    private static final int MAX_NICE_VALUE = 19;
    private static final int PRIO_PROCESS = 0;
    private static final long PERIOD_NANOS = 10 * Timestamps.SECOND;
    private static final AtomicBoolean IS_LOWERED = new AtomicBoolean();

    private JitCompiler() {}

    /**
     * Lowers the compiler's priority once it has worked for 10 s in all, and then for under a quarter of a period of 10 s. The live path is
     * compiled by then. Call it on the event loop.
     */
    public static void lowerPriorityWhenWarm(Scheduler scheduler) {
        long startNanos = scheduler.getCompilationNanos();
        scheduler.schedule(PERIOD_NANOS, () -> {
            if (startNanos >= PERIOD_NANOS && scheduler.getCompilationNanos() - startNanos < PERIOD_NANOS / 4) {
                scheduler.lowerCompilerPriority();
            } else {
                lowerPriorityWhenWarm(scheduler);
            }
        });
    }

    /** See {@link Scheduler#getCompilationNanos}. */
    static long getCompilationNanos() {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        return compiler == null || !compiler.isCompilationTimeMonitoringSupported()
                ? Scheduler.NO_COMPILER
                : compiler.getTotalCompilationTime() * Timestamps.MILLISECOND;
    }

    /** It has an effect only on Linux, and only once. */
    static void lowerPriority() {
        if (!IS_LOWERED.getAndSet(true)) {
            lowerThreadPriorities(THREAD_NAME_PREFIX);
        }
    }

    /** Raises the nice value of each thread of this process whose name in the kernel begins with {@code namePrefix}. */
    @SuppressWarnings("restricted") // The launchers enable native access.
    static void lowerThreadPriorities(String namePrefix) {
        if (!Files.isDirectory(THREADS)) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            ValueLayout integer = ValueLayout.JAVA_INT;
            for (Path thread : listThreads()) {
                if (hasNamePrefix(thread, namePrefix)) {
                    int id = Integer.parseInt(thread.getFileName().toString());
                    int value = (int) linker.downcallHandle(
                                    linker.defaultLookup().findOrThrow("getpriority"),
                                    FunctionDescriptor.of(integer, integer, integer))
                            .invoke(PRIO_PROCESS, id);
                    linker.downcallHandle(
                                    linker.defaultLookup().findOrThrow("setpriority"),
                                    FunctionDescriptor.of(integer, integer, integer, integer))
                            .invoke(PRIO_PROCESS, id, Math.min(MAX_NICE_VALUE, value + NICE_INCREMENT));
                }
            }
        } catch (Throwable error) {
            LOGGER.warn("Cannot lower the priority of the threads '{}': {}", namePrefix, error.toString());
        }
    }

    private static List<Path> listThreads() throws IOException {
        try (Stream<Path> threads = Files.list(THREADS)) {
            return threads.toList();
        }
    }

    private static boolean hasNamePrefix(Path thread, String namePrefix) throws IOException {
        try {
            return Files.readAllLines(thread.resolve("comm")).getFirst().startsWith(namePrefix);
        } catch (NoSuchFileException _) {
            // The thread has ended.
            return false;
        }
    }
}

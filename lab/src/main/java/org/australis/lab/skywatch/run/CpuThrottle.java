package org.australis.lab.skywatch.run;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.australis.core.time.Timestamps;

/**
 * Limits the total CPU time of other processes on Linux, without privileges. It pins them to the smallest sufficient number of
 * cores. For the remaining fraction it stops them during a part of each period, as a cgroup's CPU quota does.
 */
final class CpuThrottle {
    /** The default of {@code cpu.max}. */
    private static final long PERIOD_NANOS = 100 * Timestamps.MILLISECOND;

    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final int CPU_SET_BYTES = 128;

    private final MethodHandle killFunction = findFunction("kill", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    private final MethodHandle getAffinityFunction =
            findFunction("sched_getaffinity", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private final MethodHandle setAffinityFunction =
            findFunction("sched_setaffinity", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);
    private final List<ProcessHandle> processes;
    private final WallClock clock;

    /** The {@code processes} are children of this one, and have its affinity. */
    CpuThrottle(List<ProcessHandle> processes, WallClock clock) {
        this.processes = processes;
        this.clock = clock;
    }

    /** Gives the processes at most {@code coreLimit} CPU-seconds per second until {@code endTime}, and returns then. */
    void throttleUntil(double coreLimit, long endTime) throws IOException {
        BitSet permittedCores = readOwnAffinity();
        BitSet pinnedCores = new BitSet();
        permittedCores.stream().limit(Math.max(1, (long) Math.ceil(coreLimit))).forEach(pinnedCores::set);
        long runningNanos = (long) (PERIOD_NANOS * coreLimit / pinnedCores.cardinality());
        try {
            setAffinity(pinnedCores);
            for (long start = clock.getTime(); start < endTime; start += PERIOD_NANOS) {
                clock.sleepUntil(Math.min(endTime, start + runningNanos));
                sendSignal(SIGSTOP);
                clock.sleepUntil(Math.min(endTime, start + PERIOD_NANOS));
                sendSignal(SIGCONT);
            }
        } finally {
            sendSignal(SIGCONT);
            setAffinity(permittedCores);
        }
    }

    private BitSet readOwnAffinity() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(CPU_SET_BYTES);
            if (callFunction(getAffinityFunction, 0, mask.byteSize(), mask) != 0) {
                throw new IOException("sched_getaffinity failed with a mask of " + CPU_SET_BYTES + " bytes");
            }
            return BitSet.valueOf(mask.asByteBuffer());
        }
    }

    /** The second pass sets the threads that were created during the first. A thread that has ended is ignored. */
    private void setAffinity(BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask =
                    arena.allocateFrom(ValueLayout.JAVA_BYTE, Arrays.copyOf(cores.toByteArray(), CPU_SET_BYTES));
            for (int pass = 0; pass < 2; pass++) {
                for (ProcessHandle process : listRunningProcesses()) {
                    String[] threadIds = new File("/proc/" + process.pid() + "/task").list();
                    for (String threadId : Objects.requireNonNullElse(threadIds, new String[0])) {
                        callFunction(setAffinityFunction, Integer.parseInt(threadId), mask.byteSize(), mask);
                    }
                }
            }
        }
    }

    private void sendSignal(int signal) {
        listRunningProcesses().forEach(process -> callFunction(killFunction, Math.toIntExact(process.pid()), signal));
    }

    /** {@code isAlive} compares the start time, so it excludes a process id that has been reused. */
    private List<ProcessHandle> listRunningProcesses() {
        return processes.stream().filter(ProcessHandle::isAlive).toList();
    }

    @SuppressWarnings("restricted") // The launchers enable native access.
    private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }

    private static int callFunction(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call the libc function " + function, error);
        }
    }
}

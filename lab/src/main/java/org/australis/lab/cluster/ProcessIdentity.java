package org.australis.lab.cluster;

import java.time.Instant;
import java.util.Optional;

/** A process of this machine. The start time tells it apart from a later process with the same {@code pid}. */
record ProcessIdentity(long pid, long startTimeMillis) {
    /** Linux derives start times from the boot time, which it reports in seconds and adjusts with the clock. */
    private static final long START_TIME_TOLERANCE_MILLIS = 1500;

    static ProcessIdentity describeProcess(ProcessHandle process) {
        return new ProcessIdentity(
                process.pid(),
                process.info().startInstant().map(Instant::toEpochMilli).orElse(0L));
    }

    /** Returns the process unless it has exited. A zombie has no command, and counts as exited. */
    Optional<ProcessHandle> findProcess() {
        return ProcessHandle.of(pid)
                .filter(process -> process.info().command().isPresent())
                .filter(process -> Math.abs(describeProcess(process).startTimeMillis - startTimeMillis)
                        <= START_TIME_TOLERANCE_MILLIS);
    }
}

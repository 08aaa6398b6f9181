package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.australis.client.lifecycle.AlertRow;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Runs the command of {@code subscribe --exec}. Commands run concurrently, so a slow one does not delay the next alert. */
final class TriggerRunner {
    private static final int MAX_PROCESS_COUNT = 16;

    private final String command;
    private final @Nullable Duration maxAge;
    private final PrintWriter errors;
    private final Semaphore processPermits = new Semaphore(MAX_PROCESS_COUNT);
    private final AtomicInteger failureCount = new AtomicInteger();

    TriggerRunner(String command, @Nullable Duration maxAge, PrintWriter errors) {
        this.command = command;
        this.maxAge = maxAge;
        this.errors = errors;
    }

    /** Waits until {@link #startCommand} would not block. */
    void awaitCapacity() {
        awaitPermits(1);
    }

    /** Returns whether {@code row} is within {@code --max-age}, and reports it otherwise. */
    boolean checkAge(AlertRow row) {
        Instant time = Timestamps.toInstant(row.getTime());
        if (maxAge == null || !time.plus(maxAge).isBefore(Instant.now())) {
            return true;
        }
        errors.println(
                "alert " + row.formatId() + ": --exec skipped, since its time " + time + " is older than --max-age");
        return false;
    }

    /** Starts the command with {@code json} on its standard input. Its output goes to standard error. */
    void startCommand(AlertRow row, String json) throws IOException {
        processPermits.acquireUninterruptibly();
        // Unlike a pipe, a file is complete even if this process is killed right after the start.
        Path input = Files.createTempFile("australis-alert", ".json");
        try {
            Files.writeString(input, json + "\n");
            Process process = new ProcessBuilder("/bin/sh", "-c", "exec >&2; " + command)
                    .redirectInput(input.toFile())
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            var _ = process.onExit().thenRun(() -> recordExit(row, process.exitValue()));
        } finally {
            Files.delete(input);
        }
    }

    /** Waits for the running commands, and throws if any command has failed. */
    void awaitCompletion() {
        awaitPermits(MAX_PROCESS_COUNT);
        if (failureCount.get() > 0) {
            throw new AustralisException(
                    AustralisException.Code.INTERNAL,
                    "the --exec command failed for " + failureCount + " of the alerts");
        }
    }

    private void recordExit(AlertRow row, int exitCode) {
        if (exitCode != 0) {
            failureCount.incrementAndGet();
            errors.println(
                    "alert " + row.formatId() + ": the --exec command exited with " + exitCode + " and is not retried");
        }
        processPermits.release();
    }

    private void awaitPermits(int count) {
        processPermits.acquireUninterruptibly(count);
        processPermits.release(count);
    }
}

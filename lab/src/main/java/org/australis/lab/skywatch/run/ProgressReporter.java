package org.australis.lab.skywatch.run;

import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Reports a summary of the run every few seconds, on its own thread. */
final class ProgressReporter implements AutoCloseable {
    private static final long PERIOD_SECONDS = 5;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("progress").daemon().factory());

    ProgressReporter(Callable<String> summary, RunListener listener) {
        var _ = executor.scheduleAtFixedRate(
                () -> reportProgress(summary, listener), PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private static void reportProgress(Callable<String> summary, RunListener listener) {
        try {
            listener.onProgress(summary.call());
        } catch (Exception exception) {
            listener.onProgress("cannot sample the cluster: " + exception);
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}

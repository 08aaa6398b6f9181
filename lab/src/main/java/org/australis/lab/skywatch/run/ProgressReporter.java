package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples resource use and reports a summary of the run every few seconds, on its own thread. */
final class ProgressReporter implements AutoCloseable {
    private static final long PERIOD_SECONDS = 5;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("progress").daemon().factory());
    private final ResourceMonitor monitor;
    private final Subscribers subscribers;
    private final LoadGenerator load;
    private final RunListener listener;
    private ResourceSample previous;

    ProgressReporter(ResourceMonitor monitor, Subscribers subscribers, LoadGenerator load, RunListener listener)
            throws IOException {
        this.monitor = monitor;
        this.subscribers = subscribers;
        this.load = load;
        this.listener = listener;
        previous = monitor.takeSample();
        var _ = executor.scheduleAtFixedRate(this::reportProgress, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    private void reportProgress() {
        try {
            ResourceSample sample = monitor.takeSample();
            List<String> laggingNames = subscribers.listPendingNames(history -> history.getStableFrontier()
                    > sample.time() - history.getQuery().maxDelayNanos());
            listener.onProgress(String.format(
                    Locale.ROOT,
                    "cores: nodes %.1f, emulator %.1f, harness %.1f; WAN %.1f MB/s, peak disk %.1f GB, %d segments unacknowledged, "
                            + "%d of %d subscriptions not stable%s",
                    sample.computeRate(previous, ResourceSample::nodeCpuNanos),
                    sample.computeRate(previous, ResourceSample::emulatorCpuNanos),
                    sample.computeRate(previous, ResourceSample::harnessCpuNanos),
                    sample.computeRate(previous, ResourceSample::wanByteCount) * 1e3,
                    monitor.updatePeakDiskBytes() / 1e9,
                    load.countUnacknowledgedSegments(),
                    laggingNames.size(),
                    subscribers.listHistories().size(),
                    laggingNames.isEmpty() ? "" : ", such as " + laggingNames.getFirst()));
            previous = sample;
        } catch (IOException | RuntimeException exception) {
            listener.onProgress("cannot sample the cluster: " + exception);
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}

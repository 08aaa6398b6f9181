package org.australis.lab.skywatch.run;

import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.wan.WanCommand;
import org.jspecify.annotations.Nullable;

/** Samples what a cluster's processes use, from outside them. It is thread-safe. */
final class ResourceMonitor {
    private final LocalCluster cluster;
    private final Supplier<ResourceSample> harnessSampler;
    /** Keeps the last reading of processes that have exited, so that totals never decrease. */
    private final Map<Long, Long> nodeCpuNanosByPid = new HashMap<>();

    private long peakDiskBytes;
    private @Nullable ResourceSample describedSample;

    ResourceMonitor(LocalCluster cluster, Supplier<ResourceSample> harnessSampler) {
        this.cluster = cluster;
        this.harnessSampler = harnessSampler;
    }

    synchronized ResourceSample takeSample() throws IOException {
        ResourceSample harness = harnessSampler.get();
        for (String node : cluster.listNodeNames()) {
            cluster.findProcess(node)
                    .ifPresent(process -> nodeCpuNanosByPid.merge(process.pid(), readCpuNanos(process), Math::max));
        }
        long emulatorCpuNanos = cluster.findProcess(LocalCluster.EMULATOR_NAME)
                .map(ResourceMonitor::readCpuNanos)
                .orElse(0L);
        return harness.add(new ResourceSample(
                harness.time(),
                nodeCpuNanosByPid.values().stream().mapToLong(Long::longValue).sum(),
                emulatorCpuNanos,
                0,
                0,
                cluster.sendWanCommand(new WanCommand.GetStatistics()).wanByteCount(),
                0));
    }

    /** Describes the use since the previous call or, in the first call, since {@code startSample}. One thread calls it. */
    String describeUsage(ResourceSample startSample) throws IOException {
        ResourceSample previous = Objects.requireNonNullElse(describedSample, startSample);
        ResourceSample sample = takeSample();
        describedSample = sample;
        return String.format(
                Locale.ROOT,
                "cores: nodes %.1f, emulator %.1f, harness %.1f; WAN %.1f MB/s, peak disk %.1f GB",
                sample.computeRate(previous, ResourceSample::nodeCpuNanos),
                sample.computeRate(previous, ResourceSample::emulatorCpuNanos),
                sample.computeRate(previous, ResourceSample::harnessCpuNanos),
                sample.computeRate(previous, ResourceSample::wanByteCount) * 1e3,
                updatePeakDiskBytes() / 1e9);
    }

    static long readCpuNanos(ProcessHandle process) {
        return process.info().totalCpuDuration().map(Duration::toNanos).orElse(0L);
    }

    /** Measures the cluster directory, and returns the largest size so far. */
    long updatePeakDiskBytes() {
        long diskBytes = measureBytes(cluster.getDirectory().path().toFile());
        synchronized (this) {
            peakDiskBytes = Math.max(peakDiskBytes, diskBytes);
            return peakDiskBytes;
        }
    }

    /** Unlike {@code Files.walk}, {@code File} treats what a node deletes during the call as empty. */
    private static long measureBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children)
                        .mapToLong(ResourceMonitor::measureBytes)
                        .sum();
    }
}

package org.australis.lab.skywatch.run;

import java.io.File;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.wan.WanCommand;

/** Samples what a cluster's processes use, from outside them. It is thread-safe. */
final class ResourceMonitor {
    private final LocalCluster cluster;
    private final WallClock clock;
    private final LongSupplier tupleCounter;
    /** Keeps the last reading of processes that have exited, so that totals never decrease. */
    private final Map<Long, Long> nodeCpuNanosByPid = new HashMap<>();

    private long peakDiskBytes;

    ResourceMonitor(LocalCluster cluster, WallClock clock, LongSupplier tupleCounter) {
        this.tupleCounter = tupleCounter;
        this.cluster = cluster;
        this.clock = clock;
    }

    synchronized ResourceSample takeSample() throws IOException {
        long time = clock.getTime();
        for (String node : cluster.listNodeNames()) {
            cluster.findProcess(node)
                    .ifPresent(process -> nodeCpuNanosByPid.merge(process.pid(), readCpuNanos(process), Math::max));
        }
        long emulatorCpuNanos = cluster.findProcess(LocalCluster.EMULATOR_NAME)
                .map(ResourceMonitor::readCpuNanos)
                .orElse(0L);
        return new ResourceSample(
                time,
                nodeCpuNanosByPid.values().stream().mapToLong(Long::longValue).sum(),
                emulatorCpuNanos,
                readCpuNanos(ProcessHandle.current()),
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> !collector.getName().matches(".*(Cycles|Concurrent).*"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum(),
                cluster.sendWanCommand(new WanCommand.GetStatistics()).wanByteCount(),
                tupleCounter.getAsLong());
    }

    private static long readCpuNanos(ProcessHandle process) {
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

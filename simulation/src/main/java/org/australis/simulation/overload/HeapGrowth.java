package org.australis.simulation.overload;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.testkit.SimulatedProcess;

/** Finds the largest growth of a node's heap since this object was created. */
final class HeapGrowth {
    private static final int REPORTED_CLASS_COUNT = 4;

    private final LoadedCluster cluster;
    private final Map<String, Map<Class<?>, Long>> healthyHeaps = new HashMap<>();
    private long maxByteCount;
    private String maxDescription = "";

    HeapGrowth(LoadedCluster cluster) {
        this.cluster = cluster;
        cluster.getNodes().forEach(node -> healthyHeaps.put(node.getName(), estimateHeap(node)));
    }

    void takeSample() {
        for (SimulatedProcess node : cluster.getNodes()) {
            Map<Class<?>, Long> growth = estimateHeap(node);
            healthyHeaps
                    .getOrDefault(node.getName(), Map.of())
                    .forEach((type, bytes) -> growth.merge(type, -bytes, Long::sum));
            long byteCount = growth.values().stream().mapToLong(Long::longValue).sum();
            if (byteCount > maxByteCount) {
                maxByteCount = byteCount;
                maxDescription = growth.entrySet().stream()
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .limit(REPORTED_CLASS_COUNT)
                        .map(entry -> entry.getKey().getSimpleName() + " +" + (entry.getValue() >> 10) + " KiB")
                        .collect(Collectors.joining(", ", node.getName() + ": ", ""));
            }
        }
    }

    Budget.Measurement getMeasurement() {
        return Budget.HEAP_GROWTH.createMeasurement(
                maxByteCount / 1024.0, Budget.MAX_HEAP_GROWTH_KIBIBYTES, maxDescription);
    }

    private Map<Class<?>, Long> estimateHeap(SimulatedProcess node) {
        return HeapEstimator.estimateBytes(cluster.getSimulation().getCluster().getNode(node.getName()));
    }
}

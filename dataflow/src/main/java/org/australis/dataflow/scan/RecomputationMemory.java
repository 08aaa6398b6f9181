package org.australis.dataflow.scan;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts the state of a node's recomputations, and the input of their running steps, which may become state. Above the capacity,
 * only the recomputation with the largest state continues, one step at a time, until its windows end.
 */
final class RecomputationMemory {
    private static final int MAX_GROWTH_PER_INPUT_BYTE = 4;

    private final long capacityBytes;
    private final Map<ScanRecomputation, Long> bytesByRecomputation = new LinkedHashMap<>();
    private long totalBytes;

    RecomputationMemory(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** {@code inputBytes} is 0 after a step. */
    void recordState(ScanRecomputation recomputation, long inputBytes) {
        long stateBytes = recomputation.getStateBytes();
        long maxGrowthBytes = MAX_GROWTH_PER_INPUT_BYTE * inputBytes;
        // A later step adds about as much as the earlier ones at most.
        long byteCount = stateBytes
                + (bytesByRecomputation.containsKey(recomputation)
                        ? Math.clamp(stateBytes, inputBytes, maxGrowthBytes)
                        : maxGrowthBytes);
        totalBytes += byteCount - bytesByRecomputation.getOrDefault(recomputation, 0L);
        bytesByRecomputation.put(recomputation, byteCount);
    }

    void removeClosedRecomputations() {
        bytesByRecomputation.keySet().removeIf(recomputation -> !recomputation.isOpen());
        totalBytes = bytesByRecomputation.values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    boolean isFull() {
        return totalBytes > capacityBytes;
    }

    boolean hasLargestState(ScanRecomputation recomputation) {
        long byteCount = bytesByRecomputation.getOrDefault(recomputation, 0L);
        return bytesByRecomputation.values().stream().allMatch(otherBytes -> otherBytes <= byteCount);
    }
}

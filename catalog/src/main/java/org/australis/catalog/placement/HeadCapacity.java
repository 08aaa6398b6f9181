package org.australis.catalog.placement;

import java.util.Objects;
import org.australis.core.config.ClusterConfig;

/**
 * The heads that one node takes before placement uses another. See journal/placement-by-capacity.md.
 *
 * @param headCount the most heads with similar selections
 * @param stateBytes the most estimated state. With a tentative copy, it takes a quarter of the heap.
 */
record HeadCapacity(int headCount, double stateBytes) {
    private static final int DEFAULT_HEAP_MIB = 256;
    private static final int HEADS_PER_CORE = 48;
    private static final int HEAP_MIB_PER_HEAD = 4;

    /** Further cores run steps, but all heads share one event loop. */
    private static final int MAX_HEAD_COUNT = 192;

    /** The capacity of a node that declares none. */
    static final HeadCapacity DEFAULT = compute(DEFAULT_HEAP_MIB, 1);

    static HeadCapacity ofNode(ClusterConfig.Node node) {
        return compute(
                Objects.requireNonNullElse(node.heapMib(), DEFAULT_HEAP_MIB),
                Objects.requireNonNullElse(node.cores(), 1));
    }

    private static HeadCapacity compute(int heapMib, int coreCount) {
        long headCount = Math.min((long) coreCount * HEADS_PER_CORE, heapMib / HEAP_MIB_PER_HEAD);
        return new HeadCapacity((int) Math.min(headCount, MAX_HEAD_COUNT), (double) ((long) heapMib << 20) / 8);
    }
}

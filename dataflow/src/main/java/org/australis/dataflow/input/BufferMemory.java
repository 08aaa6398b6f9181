package org.australis.dataflow.input;

import java.util.LinkedHashMap;
import java.util.Map;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;

/**
 * Bounds the encoded rows in all of a node's buffers by a quarter of the heap. Backlog and recent rows are evicted separately,
 * oldest first and from whichever has more, so that a replay cannot displace the rows that live lanes have yet to read.
 */
final class BufferMemory {
    /** A lane that is further behind fetches its rows. */
    private static final long MAX_AGE_NANOS = 30 * Timestamps.SECOND;

    /** A fetch delays the other reads of its partition. */
    private static final long MAX_FETCH_BYTES = 8 << 20;

    /** The holder of a block. */
    interface Owner {
        /** Returns whether a pending read starts in {@code block}. Evicting it could keep that read from ever completing. */
        boolean isAwaited(RowBlock block);

        void evictBlock(RowBlock block);
    }

    private record Allocation(Owner owner, long creationNanos) {}

    private static final class Pool {
        private final Map<RowBlock, Allocation> allocations = new LinkedHashMap<>();
        private long byteCount;

        void releaseBlock(RowBlock block) {
            byteCount -= allocations.remove(block) == null ? 0 : block.getRows().estimateBufferedBytes();
        }

        /** Evicts the oldest block that no read awaits, unless it was added after {@code maxCreationNanos}. */
        boolean tryEvictBlock(long maxCreationNanos) {
            for (Map.Entry<RowBlock, Allocation> entry : allocations.entrySet()) {
                if (entry.getValue().creationNanos() > maxCreationNanos) {
                    break;
                }
                if (!entry.getValue().owner().isAwaited(entry.getKey())) {
                    entry.getValue().owner().evictBlock(entry.getKey());
                    releaseBlock(entry.getKey());
                    return true;
                }
            }
            return false;
        }
    }

    private final Pool recentPool = new Pool();
    private final Pool backlogPool = new Pool();
    private final Clock clock;
    private final long maxBytes;

    BufferMemory(Clock clock, long heapBytes) {
        this.clock = clock;
        maxBytes = heapBytes / 4;
    }

    long getByteCount() {
        return recentPool.byteCount + backlogPool.byteCount;
    }

    /** Returns a size such that the backlog's half holds three fetches from each of {@code partitionCount} partitions. */
    long computeFetchBytes(int partitionCount) {
        return Math.min(MAX_FETCH_BYTES, maxBytes / 2 / (3L * partitionCount));
    }

    /** Accounts for a new block, which may evict older ones. */
    void addBlock(RowBlock block, Owner owner, boolean isBacklog) {
        long blockBytes = block.getRows().estimateBufferedBytes();
        boolean canEvict = true;
        while (canEvict && getByteCount() + blockBytes > maxBytes) {
            canEvict = (backlogPool.byteCount > recentPool.byteCount ? backlogPool : recentPool)
                    .tryEvictBlock(Long.MAX_VALUE);
        }
        Pool pool = isBacklog ? backlogPool : recentPool;
        pool.allocations.put(block, new Allocation(owner, clock.monotonicNanos()));
        pool.byteCount += blockBytes;
    }

    /** Accounts for a block that its owner has removed. */
    void releaseBlock(RowBlock block) {
        recentPool.releaseBlock(block);
        backlogPool.releaseBlock(block);
    }

    void evictExpiredBlocks() {
        long maxCreationNanos = clock.monotonicNanos() - MAX_AGE_NANOS;
        boolean hasEvicted = true;
        while (hasEvicted) {
            hasEvicted = recentPool.tryEvictBlock(maxCreationNanos) || backlogPool.tryEvictBlock(maxCreationNanos);
        }
    }
}

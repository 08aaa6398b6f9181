package org.australis.dataflow.input;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.SpillMemory;
import org.australis.dataflow.input.wire.EncodedRows;

/**
 * Bounds the encoded rows in all of a node's buffers by a twelfth of the heap, and half as much {@link SpillMemory} as heap. Recent rows
 * move there before a collection would promote them, so a replay cannot displace the rows that live lanes have yet to read.
 */
final class BufferMemory {
    /** A lane that is further behind fetches its rows. */
    private static final long MAX_AGE_NANOS = 30 * Timestamps.SECOND;

    /** A fetch delays the other reads of its partition. */
    private static final long MAX_FETCH_BYTES = 8 << 20;

    /** How a block has reached the node. */
    enum Source {
        PUSH,
        RECENT_FETCH,
        BACKLOG_FETCH
    }

    /** The holder of a block. */
    interface Owner {
        /** Returns whether a pending read starts in {@code block}. Evicting it could keep that read from ever completing. */
        boolean isAwaited(RowBlock block);

        void evictBlock(RowBlock block);
    }

    private record Allocation(Owner owner, long creationNanos) {}

    /** Blocks whose payloads are in memory, oldest first. */
    private static final class Pool {
        private final SequencedMap<RowBlock, Long> sizesByBlock = new LinkedHashMap<>();
        private long byteCount;

        void addBlock(RowBlock block) {
            long size = block.getRows().estimateBufferedBytes();
            sizesByBlock.put(block, size);
            byteCount += size;
        }

        void removeBlock(RowBlock block) {
            byteCount -= Objects.requireNonNullElse(sizesByBlock.remove(block), 0L);
        }
    }

    private final Map<RowBlock, Allocation> allocations = new LinkedHashMap<>();
    private final Set<RowBlock> spilledBlocks = new LinkedHashSet<>();

    private final Pool recentPool = new Pool();
    private final Pool backlogPool = new Pool();
    private final Clock clock;
    private final SpillMemory spillMemory;
    private final long quotaBytes;
    private final HeapBudget.Account account;
    private long pushedBytes;
    private long fetchedBytes;

    BufferMemory(Environment environment) {
        clock = environment.clock();
        quotaBytes = environment.capacities().heapBytes() / 12;
        account = environment.heap().openAccount(HeapBudget.Holder.INPUT);
        spillMemory = new SpillMemory(environment.capacities().heapBytes() / 2);
    }

    SpillMemory getSpillMemory() {
        return spillMemory;
    }

    InputStatistics getStatistics() {
        return new InputStatistics(pushedBytes, fetchedBytes, countBytes(), spillMemory.getByteCount());
    }

    /** Returns a size such that the backlog's share holds over two fetches from each of {@code partitionCount} partitions. */
    long computeFetchBytes(int partitionCount) {
        return Math.min(MAX_FETCH_BYTES, computeMaxBytes() / 4 / partitionCount);
    }

    /** Accounts for a new block, which may displace older ones. */
    void addBlock(RowBlock block, Owner owner, Source source) {
        int payloadBytes = block.getRows().payload().getSize();
        if (source == Source.PUSH) {
            pushedBytes += payloadBytes;
        } else {
            fetchedBytes += payloadBytes;
        }
        reserveBytes(block.getRows().estimateBufferedBytes());
        allocations.put(block, new Allocation(owner, clock.monotonicNanos()));
        (source == Source.BACKLOG_FETCH ? backlogPool : recentPool).addBlock(block);
        account.setBytes(countBytes());
    }

    /** Accounts for a block that its owner has removed. */
    void releaseBlock(RowBlock block) {
        allocations.remove(block);

        recentPool.removeBlock(block);
        backlogPool.removeBlock(block);
        spilledBlocks.remove(block);
        block.releaseMemory(spillMemory);
        account.setBytes(countBytes());
    }

    void evictExpiredBlocks() {
        long maxCreationNanos = clock.monotonicNanos() - MAX_AGE_NANOS;
        allocations.entrySet().stream()
                .takeWhile(entry -> entry.getValue().creationNanos() <= maxCreationNanos)
                .map(Map.Entry::getKey)
                .filter(this::isEvictable)
                .toList()
                .forEach(this::evictBlock);
    }

    private long computeMaxBytes() {
        return Math.clamp(account.computeLimitBytes(), quotaBytes / 2, quotaBytes);
    }

    private long countBytes() {
        return recentPool.byteCount + backlogPool.byteCount + countIndexBytes();
    }

    /** Returns the heap size of the spilled blocks without their payloads. */
    private long countIndexBytes() {
        return spilledBlocks.size() * EncodedRows.EMPTY.estimateBufferedBytes();
    }

    private void reserveBytes(long byteCount) {
        long maxBytes = computeMaxBytes();
        boolean hasFreedMemory = true;
        while (hasFreedMemory && recentPool.byteCount > maxBytes / 3) {
            hasFreedMemory = trySpillOldest(recentPool);
        }
        hasFreedMemory = true;
        while (hasFreedMemory && countBytes() + byteCount > maxBytes) {
            hasFreedMemory = trySpillOldest(recentPool)
                    || (countIndexBytes() <= maxBytes / 2 && tryEvictOldest(backlogPool.sizesByBlock.keySet()))
                    || tryEvictOldest(spilledBlocks)
                    || tryEvictOldest(allocations.keySet())
                    || trySpillOldest(backlogPool);
        }
    }

    /** Evicts older spilled blocks as needed. */
    private boolean trySpillOldest(Pool pool) {
        if (pool.sizesByBlock.isEmpty()) {
            return false;
        }
        RowBlock block = pool.sizesByBlock.firstEntry().getKey();
        while (!block.trySpillPayload(spillMemory)) {
            if (!tryEvictOldest(spilledBlocks)) {
                return false;
            }
        }
        spilledBlocks.add(block);
        pool.removeBlock(block);
        return true;
    }

    private boolean tryEvictOldest(Set<RowBlock> blocks) {
        for (RowBlock block : blocks) {
            if (isEvictable(block)) {
                evictBlock(block);
                return true;
            }
        }
        return false;
    }

    private boolean isEvictable(RowBlock block) {
        return !getOwner(block).isAwaited(block);
    }

    private void evictBlock(RowBlock block) {
        getOwner(block).evictBlock(block);
        releaseBlock(block);
    }

    private Owner getOwner(RowBlock block) {
        return Objects.requireNonNull(allocations.get(block)).owner();
    }
}

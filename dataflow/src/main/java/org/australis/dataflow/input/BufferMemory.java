package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.dataflow.input.wire.EncodedRows;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the encoded rows in all of a node's buffers by a twelfth of the heap. Beyond that, the oldest recent rows move to
 * {@link SpillFiles}, and the oldest backlog is evicted. Recent rows keep a third of the memory, so that a replay cannot displace
 * the rows that live lanes have yet to read.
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
        private final Set<RowBlock> blocks = new LinkedHashSet<>();
        private long byteCount;

        void addBlock(RowBlock block) {
            blocks.add(block);
            byteCount += block.getRows().estimateBufferedBytes();
        }

        void removeBlock(RowBlock block) {
            byteCount -= blocks.remove(block) ? block.getRows().estimateBufferedBytes() : 0;
        }
    }

    private final Map<RowBlock, Allocation> allocations = new LinkedHashMap<>();
    private final Map<RowBlock, SpillFiles.Location> locations = new HashMap<>();

    private final Pool recentPool = new Pool();
    private final Pool backlogPool = new Pool();
    private final Clock clock;
    private final SpillFiles spillFiles;
    private final long maxBytes;
    private long pushedBytes;
    private long fetchedBytes;

    BufferMemory(Environment environment) {
        clock = environment.clock();
        maxBytes = environment.capacities().heapBytes() / 12;
        spillFiles =
                new SpillFiles(environment.storage(), environment.capacities().heapBytes());
    }

    InputStatistics getStatistics() {
        return new InputStatistics(pushedBytes, fetchedBytes, countBytes(), spillFiles.getByteCount());
    }

    /** Returns a size such that the backlog's share holds over two fetches from each of {@code partitionCount} partitions. */
    long computeFetchBytes(int partitionCount) {
        return Math.min(MAX_FETCH_BYTES, maxBytes / 4 / partitionCount);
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
    }

    /** Returns the rows of a block with their payload. If that cannot be read back, it evicts the block and returns null. */
    @Nullable
    EncodedRows loadRows(RowBlock block) {
        if (!block.isSpilled()) {
            return block.getRows();
        }
        SpillFiles.Location location = Objects.requireNonNull(locations.get(block));
        ChunkedBytes payload = spillFiles.tryReadPayload(location);
        if (payload == null) {
            evictBlock(block);
            return null;
        }
        block.setPayload(payload);
        reserveBytes(block.getRows().estimateBufferedBytes());
        recentPool.addBlock(block);
        return block.getRows();
    }

    /** Accounts for a block that its owner has removed. */
    void releaseBlock(RowBlock block) {
        allocations.remove(block);
        block.clearSharedBatches();
        recentPool.removeBlock(block);
        backlogPool.removeBlock(block);
        SpillFiles.Location location = locations.remove(block);
        if (location != null) {
            spillFiles.releasePayload(location);
        }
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

    private long countBytes() {
        return recentPool.byteCount + backlogPool.byteCount + countIndexBytes();
    }

    /** Returns the heap size of the spilled blocks without their payloads. */
    private long countIndexBytes() {
        return locations.size() * EncodedRows.EMPTY.estimateBufferedBytes();
    }

    private void reserveBytes(long byteCount) {
        boolean hasFreedMemory = true;
        while (hasFreedMemory && countBytes() + byteCount > maxBytes) {
            hasFreedMemory = tryFreeBlock(
                    recentPool.byteCount <= maxBytes / 3 && backlogPool.byteCount > 0 ? backlogPool : recentPool);
        }
    }

    /** Awaited blocks are spilled too. Only without a disk for them can they exceed the limit. */
    private boolean tryFreeBlock(Pool pool) {
        for (RowBlock block : pool.blocks) {
            boolean isEvictable = isEvictable(block);
            if ((!isEvictable || pool.equals(recentPool)) && trySpillBlock(block, pool)) {
                return true;
            }
            if (isEvictable) {
                evictBlock(block);
                return true;
            }
        }
        return false;
    }

    private boolean trySpillBlock(RowBlock block, Pool pool) {
        if (countIndexBytes() < maxBytes / 4) {
            locations.computeIfAbsent(
                    block, _ -> spillFiles.tryWritePayload(block.getRows().payload()));
        }
        if (!locations.containsKey(block)) {
            return false;
        }
        pool.removeBlock(block);
        block.setPayload(ChunkedBytes.EMPTY);
        return true;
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

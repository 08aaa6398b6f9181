package org.australis.core.io;

/**
 * The sizes of a process's steps, buffers and quotas. They change no bit of stable output. A real process uses
 * {@link #DEFAULT}. The simulation draws much smaller ones, so that its small load reaches every limit.
 *
 * @param stepRowCount about the most input rows of one step of a lane; the steps of transfers are derived from it
 * @param creditBytes the unacknowledged bytes of one connection, which must be equal at both ends
 * @param blockBytes the size of a feed's blocks on disk, and of the segments that it keeps in memory
 * @param chunkBytes the size of an ingest log's files, which is the unit of trimming and of copying history
 * @param spoolQuotaBytes the input that a blocked replica stores; it fetches the rest again (journal/spool-quota.md)
 * @param heapBytes the memory from which the quotas of fragments are derived
 * @param maxHeapStateBytes the size from which an operator with a long lookback keeps its state in files
 */
public record Capacities(
        int stepRowCount,
        int creditBytes,
        int blockBytes,
        long chunkBytes,
        long spoolQuotaBytes,
        long heapBytes,
        long maxHeapStateBytes) {
    public static final Capacities DEFAULT = new Capacities(
            16_384, 4 << 20, 64 << 10, 32 << 20, 96 << 20, Runtime.getRuntime().maxMemory());

    /** The most rows of one timestamp, whatever the heap. Each column of a batch is one array, and its encoding has an int length. */
    public static final long MAX_SEGMENT_BYTES = 512L << 20;

    /** The classes, connections and compiled queries of a node, which no quota counts. */
    private static final long NODE_OBJECT_BYTES = 20 << 20;

    /** Each fork and checkpoint copies the state on the heap, so even a large heap keeps little of it. */
    public Capacities(
            int stepRowCount, int creditBytes, int blockBytes, long chunkBytes, long spoolQuotaBytes, long heapBytes) {
        this(
                stepRowCount,
                creditBytes,
                blockBytes,
                chunkBytes,
                spoolQuotaBytes,
                heapBytes,
                Math.min(32 << 20, heapBytes / 32));
    }

    /**
     * Returns these capacities for a node. Its quotas and the copies of one large step take up to 7/8 of {@code heapBytes}, so that is reduced
     * if the rest would not hold the node's own objects.
     */
    public Capacities reserveNodeObjects() {
        long usableBytes = Math.clamp((heapBytes - NODE_OBJECT_BYTES) / 7 * 8, heapBytes / 2, heapBytes);
        return new Capacities(
                stepRowCount, creditBytes, blockBytes, chunkBytes, spoolQuotaBytes, usableBytes, maxHeapStateBytes);
    }

    /** Returns these capacities with other sizes of files and spools. */
    public Capacities withDiskSizes(long newChunkBytes, long newSpoolQuotaBytes) {
        return new Capacities(
                stepRowCount, creditBytes, blockBytes, newChunkBytes, newSpoolQuotaBytes, heapBytes, maxHeapStateBytes);
    }

    /** Returns the capacities of a fragment whose quota may be lower than usual. Its state moves to files well before that quota. */
    public Capacities limitFragmentQuota(long quotaBytes) {
        return quotaBytes >= getFragmentQuotaBytes()
                ? this
                : new Capacities(
                        stepRowCount,
                        creditBytes,
                        blockBytes,
                        chunkBytes,
                        spoolQuotaBytes,
                        8 * quotaBytes,
                        Math.min(maxHeapStateBytes, quotaBytes / 4));
    }

    public Capacities withMaxHeapStateBytes(long newMaxHeapStateBytes) {
        return new Capacities(
                stepRowCount, creditBytes, blockBytes, chunkBytes, spoolQuotaBytes, heapBytes, newMaxHeapStateBytes);
    }

    /** Returns how much a transfer reads from the disk at once. Each read costs two thread switches. */
    public int getPrefetchBytes() {
        return 4 * blockBytes;
    }

    /** Returns the memory quota of one fragment. Encoding its checkpoint or output makes several copies. */
    public long getFragmentQuotaBytes() {
        return heapBytes / 8;
    }

    /** Returns the part of that quota that the rows of one timestamp may take. */
    public long getSegmentQuotaBytes() {
        return Math.min(MAX_SEGMENT_BYTES, getFragmentQuotaBytes());
    }
}

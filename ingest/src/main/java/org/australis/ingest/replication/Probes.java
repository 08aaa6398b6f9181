package org.australis.ingest.replication;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Futures;
import org.australis.ingest.store.DiskSpace;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.australis.transport.rpc.Rpc;
import org.jspecify.annotations.Nullable;

/** Asks nodes for the state of their copies of a partition. */
public final class Probes {
    public static final RpcMethod<Request, Status> PROBE = new RpcMethod<>("ingest_probe", Request.class, Status.class);

    private Probes() {}

    /**
     * A request.
     *
     * @param entry the caller's entry, or null before the partition exists
     * @param promise if not {@link Term#NONE}, the node seals its copy: it durably refuses earlier terms
     * @param testDisk whether a node that is no member runs its {@link DiskProbe} before it answers
     */
    public record Request(PartitionId id, @Nullable PartitionEntry entry, Term promise, boolean testDisk) {}

    /**
     * A response.
     *
     * @param processId see {@link EpochGuard#getProcessId}
     * @param trusted whether the node's log is known to hold every entry for which it has counted
     * @param overriddenEpoch an operator has declared that the log holds every entry committed up to this epoch, or 0
     * @param eligible false while the node may have forgotten a later epoch
     * @param damaged whether the node has found damage in synced entries, and has not been repaired since
     * @param current whether the copy is {@link CopyState#CURRENT}
     * @param hasPrimary whether the node is the primary or hears from one
     * @param hasDemand whether sources or an operator are waiting at the node
     * @param diskStalled whether the syncs of a member have stopped while another's advance, or the disk test has failed
     */
    public record Status(
            @Nullable PartitionEntry entry,
            long processId,
            LogPosition lastPosition,
            Term promisedTerm,
            boolean trusted,
            long overriddenEpoch,
            boolean eligible,
            boolean damaged,
            boolean current,
            boolean hasPrimary,
            boolean hasDemand,
            long usableBytes,
            boolean diskStalled) {
        public static Status createWithoutCopy(
                @Nullable PartitionEntry entry, long processId, boolean current, long usableBytes) {
            return new Status(
                    entry,
                    processId,
                    LogPosition.NONE,
                    Term.NONE,
                    false,
                    0,
                    false,
                    false,
                    current,
                    false,
                    false,
                    usableBytes,
                    false);
        }

        public boolean diskFull() {
            return DiskSpace.fromUsableBytes(usableBytes) == DiskSpace.FULL;
        }

        /** Returns whether the node has ample space after it has stored {@code byteCount} more bytes. */
        public boolean hasRoomFor(long byteCount) {
            return DiskSpace.fromUsableBytes(usableBytes - byteCount) == DiskSpace.AMPLE;
        }

        public Status withDiskStalled(boolean stalled) {
            return new Status(
                    entry,
                    processId,
                    lastPosition,
                    promisedTerm,
                    trusted,
                    overriddenEpoch,
                    eligible,
                    damaged,
                    current,
                    hasPrimary,
                    hasDemand,
                    usableBytes,
                    stalled);
        }
    }

    /** Returns the statuses of the nodes that answer within the timeout. The future does not fail. */
    public static CompletableFuture<Map<String, Status>> probeNodes(
            Rpc rpc, Collection<String> nodes, Request request, long timeoutNanos) {
        Map<String, Status> statuses = new TreeMap<>();
        return Futures.collectAll(nodes.stream()
                        .distinct()
                        .map(node -> rpc.call(node, PROBE, request, timeoutNanos)
                                .handle((status, error) -> error == null && statuses.put(node, status) == null))
                        .toList())
                .thenApply(_ -> statuses);
    }
}

package org.australis.server.backup;

import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.AustralisException;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.ingest.log.LogGap;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.security.Permission;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;

/**
 * The calls of a backup to one node, in their order. All but the first name the {@link BackupSession} that it has opened. UNAVAILABLE
 * means that another attempt may succeed.
 */
final class BackupMethods {
    /** The unit of transfer and of deduplication. */
    static final int BLOCK_BYTES = 256 << 10;

    static final RpcMethod<Long, NodeReport> OPEN_SESSION =
            new RpcMethod<>("backup_open_session", Long.class, NodeReport.class, Permission.ADMIN);

    /** Reads the committed catalog, and returns the size of its image. */
    static final RpcMethod<Long, Integer> CAPTURE_CATALOG =
            new RpcMethod<>("backup_capture_catalog", Long.class, Integer.class, Permission.ADMIN);

    static final RpcMethod<CaptureRequest, Capture> CAPTURE_FILES =
            new RpcMethod<>("backup_capture_files", CaptureRequest.class, Capture.class, Permission.ADMIN);

    static final RpcMethod<Long, Boolean> RESUME_TRIMMING =
            new RpcMethod<>("backup_resume_trimming", Long.class, Boolean.class, Permission.ADMIN);

    static final RpcMethod<BlockRequest, Block> READ_BLOCK =
            new RpcMethod<>("backup_read_block", BlockRequest.class, Block.class, Permission.ADMIN);

    /** Fails if the blocks that have been read may not be those of the captures. */
    static final RpcMethod<Long, Boolean> VERIFY_SESSION =
            new RpcMethod<>("backup_verify_session", Long.class, Boolean.class, Permission.ADMIN);

    static final RpcMethod<Long, Boolean> CLOSE_SESSION =
            new RpcMethod<>("backup_close_session", Long.class, Boolean.class, Permission.ADMIN);

    private BackupMethods() {}

    /** The partitions of which a node has a complete copy, the time from which those have all rows, and its replicas. */
    record NodeReport(
            List<PartitionEntry> partitions, Map<String, Long> retainedFromByTable, List<FragmentStatus> fragments) {}

    record CaptureRequest(long sessionId, List<FragmentId> fragments, List<PartitionEntry> partitions) {}

    /** {@code fenceVersionsByTable} has the membership version of the last fence in the captured partitions, and
     * {@code replicas} the status of the captured replicas at that moment. */
    record Capture(
            List<SourceFile> files,
            List<FragmentStatus> replicas,
            List<PartitionLog> logs,
            List<PartitionGap> gaps,
            List<PausedStream> pausedStreams,
            Map<String, Long> fenceVersionsByTable) {}

    /** A failover may replace the entries of {@code outline} after {@code committedPosition}. */
    record PartitionLog(PartitionId partition, LogOutline outline, LogPosition committedPosition) {}

    record PartitionGap(PartitionId partition, LogGap gap) {}

    record PausedStream(String table, String name) {}

    /**
     * A captured file.
     *
     * @param path its path in a restored data directory
     * @param version differs for any other content of {@code path}
     */
    record SourceFile(FileId id, String path, long size, String version) {}

    record FileId(int snapshotIndex, int fileIndex) {
        static final FileId CATALOG = new FileId(-1, 0);
    }

    /** {@code knownHash} is that of a block which the caller has, or empty. */
    record BlockRequest(long sessionId, FileId file, int blockIndex, String knownHash) {}

    /** {@code bytes} is empty if {@code hash} is the known one. */
    record Block(
            String hash,
            @SuppressWarnings("ArrayRecordComponent") byte[] bytes) {}

    static AustralisException createRetryError(String cause) {
        return new AustralisException(AustralisException.Code.UNAVAILABLE, cause);
    }
}

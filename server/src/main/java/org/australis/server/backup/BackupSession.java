package org.australis.server.backup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.ingest.RetainedCopy;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.source.LogPosition;
import org.australis.runtime.FileSnapshot;
import org.australis.runtime.ProcessEnvironment;
import org.australis.server.backup.BackupMethods.Block;
import org.australis.server.backup.BackupMethods.BlockRequest;
import org.australis.server.backup.BackupMethods.Capture;
import org.australis.server.backup.BackupMethods.CaptureRequest;
import org.australis.server.backup.BackupMethods.FileId;
import org.australis.server.backup.BackupMethods.NodeReport;
import org.australis.server.backup.BackupMethods.PartitionGap;
import org.australis.server.backup.BackupMethods.PartitionLog;
import org.australis.server.backup.BackupMethods.PausedStream;
import org.australis.server.backup.BackupMethods.SourceFile;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What one node keeps for one attempt of a backup. It suspends the trimming of all local partitions. Use it on the event loop. */
final class BackupSession {
    private static final Logger LOG = LoggerFactory.getLogger(BackupSession.class);
    private static final Pattern FRAGMENT_FILE =
            Pattern.compile("checkpoint|stopped-output|" + FragmentId.STATE_DIRECTORY + "/.*|output-[0-9]+/stable/.*");
    private static final Pattern UNUSED_FILE = Pattern.compile(".*\\.(tmp|damaged)");

    /** Exceeds a failover. Entries that are still uncommitted then belong to a region that is cut off, and stay in the backup. */
    private static final long COMMIT_TIMEOUT_NANOS = 5 * Timestamps.SECOND;

    /** The files of {@code path} that {@code filter} accepts are restored to {@code restoredPath}. */
    private record SourceDirectory(String path, String restoredPath, Predicate<String> filter) {}

    private final ProcessEnvironment process;
    private final Endpoint endpoint;
    private final ClusterNode node;
    private final List<RetainedCopy> copies;
    private final List<FileSnapshot> snapshots = new ArrayList<>();
    private final Map<RetainedCopy, LogPosition> capturedPositions = new HashMap<>();
    private byte[] catalogImage = {};
    private CompletableFuture<?> pendingCaptures = CompletableFuture.completedFuture(true);
    private long lastCallNanos;

    BackupSession(ProcessEnvironment process, Endpoint endpoint, ClusterNode node) {
        this.process = process;
        this.endpoint = endpoint;
        this.node = node;
        copies = node.getIngestService().retainCopies();
        recordCall();
    }

    void recordCall() {
        lastCallNanos = endpoint.monotonicNanos();
    }

    long getIdleNanos() {
        return endpoint.monotonicNanos() - lastCallNanos;
    }

    NodeReport createReport() {
        List<RetainedCopy> completeCopies =
                copies.stream().filter(RetainedCopy::isComplete).toList();
        return new NodeReport(
                completeCopies.stream().map(RetainedCopy::getEntry).toList(),
                completeCopies.stream()
                        .collect(Collectors.toMap(
                                copy -> copy.getEntry().id().table(), RetainedCopy::getRetainedFrom, Math::max)),
                node.listFragmentStatuses());
    }

    CompletableFuture<Integer> captureCatalog() {
        return node.fetchCatalogImage()
                .thenCompose(image -> endpoint.scheduler().offload(image::encodeImage))
                .thenApply(bytes -> {
                    catalogImage = bytes;
                    return bytes.length;
                });
    }

    CompletableFuture<Capture> captureFiles(CaptureRequest request) {
        List<SourceDirectory> directories = new ArrayList<>();
        List<PausedStream> pausedStreams = new ArrayList<>();
        List<PartitionLog> logs = new ArrayList<>();
        List<PartitionGap> gaps = new ArrayList<>();
        Map<String, Long> fenceVersionsByTable = new TreeMap<>();
        for (FragmentId id : request.fragments()) {
            directories.add(new SourceDirectory(id.toDirectory(), id.toDirectory(), FRAGMENT_FILE.asMatchPredicate()));
        }
        for (PartitionEntry entry : request.partitions()) {
            RetainedCopy copy = getCompleteCopy(entry);
            capturedPositions.put(copy, copy.getLastPosition());
            logs.add(new PartitionLog(entry.id(), copy.getOutline(), copy.getCommittedPosition()));
            fenceVersionsByTable.merge(entry.id().table(), copy.getFenceVersion(), Math::max);
            copy.getGaps().forEach(gap -> gaps.add(new PartitionGap(entry.id(), gap)));
            copy.listPausedStreams()
                    .forEach(name ->
                            pausedStreams.add(new PausedStream(entry.id().table(), name)));
            directories.add(new SourceDirectory(
                    copy.getDirectory(),
                    RetainedCopy.formatRestoredDirectory(entry.id()),
                    RetainedCopy::isDurableFile));
        }
        Map<String, String> restoredPaths = listFiles(directories);
        List<FragmentStatus> replicas = node.listFragmentStatuses().stream()
                .filter(status -> request.fragments()
                        .contains(new FragmentId(status.queryId(), status.stage(), status.partition())))
                .toList();
        CompletableFuture<List<SourceFile>> files = process.takeSnapshot(List.copyOf(restoredPaths.keySet()))
                .thenCompose(snapshot -> {
                    int snapshotIndex = snapshots.size();
                    snapshots.add(snapshot);
                    return runBlocking(() -> describeFiles(snapshot, snapshotIndex, restoredPaths));
                });
        pendingCaptures = CompletableFuture.allOf(pendingCaptures, files);
        return files.thenApply(list -> new Capture(list, replicas, logs, gaps, pausedStreams, fenceVersionsByTable));
    }

    void resumeTrimming() {
        copies.forEach(RetainedCopy::resumeTrimming);
    }

    CompletableFuture<Block> readBlock(BlockRequest request) {
        Supplier<byte[]> reader = createReader(request.file(), (long) request.blockIndex() * BackupMethods.BLOCK_BYTES);
        return runBlocking(() -> {
            byte[] bytes = reader.get();
            String hash = BlockStore.computeHash(bytes);
            return new Block(hash, hash.equals(request.knownHash()) ? new byte[0] : bytes);
        });
    }

    /** A new primary may drop captured entries, so it first waits for their commit. */
    CompletableFuture<Boolean> verifyCaptures() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        pollCommits(endpoint.monotonicNanos() + COMMIT_TIMEOUT_NANOS, result);
        return result;
    }

    /** The result does not fail. */
    CompletableFuture<?> releaseResources() {
        resumeTrimming();
        return pendingCaptures
                .handle((_, _) -> List.copyOf(snapshots))
                .thenCompose(all -> runBlocking(() -> {
                    all.forEach(FileSnapshot::deleteLinks);
                    return true;
                }))
                .exceptionally(error -> {
                    LOG.warn("Cannot delete the snapshots of a backup: {}", error.getMessage());
                    return false;
                });
    }

    private void pollCommits(long deadlineNanos, CompletableFuture<Boolean> result) {
        if (!snapshots.stream().allMatch(FileSnapshot::isIntact) || !testPositions(RetainedCopy::isLogged)) {
            result.completeExceptionally(
                    BackupMethods.createRetryError("a failover or a recovery has replaced captured entries"));
        } else if (testPositions(RetainedCopy::isCommitted) || endpoint.monotonicNanos() >= deadlineNanos) {
            result.complete(true);
        } else {
            endpoint.scheduler()
                    .schedule(endpoint.timeouts().heartbeatIntervalNanos(), () -> pollCommits(deadlineNanos, result));
        }
    }

    private boolean testPositions(BiPredicate<RetainedCopy, LogPosition> condition) {
        return capturedPositions.entrySet().stream()
                .allMatch(entry -> condition.test(entry.getKey(), entry.getValue()));
    }

    private RetainedCopy getCompleteCopy(PartitionEntry entry) {
        return copies.stream()
                .filter(copy -> copy.getEntry().equals(entry) && copy.isComplete())
                .findFirst()
                .orElseThrow(() -> BackupMethods.createRetryError(
                        "the members of ingest partition " + entry.id() + " are changing"));
    }

    /** Returns the restored path of each file, by its present one. */
    private Map<String, String> listFiles(List<SourceDirectory> directories) {
        Map<String, String> restoredPaths = new TreeMap<>();
        for (SourceDirectory directory : directories) {
            for (String path : endpoint.storage().listFiles(directory.path())) {
                String relativePath = path.substring(directory.path().length() + 1);
                if (directory.filter().test(relativePath)
                        && !UNUSED_FILE.matcher(path).matches()) {
                    restoredPaths.put(path, directory.restoredPath() + "/" + relativePath);
                }
            }
        }
        return restoredPaths;
    }

    private List<SourceFile> describeFiles(
            FileSnapshot snapshot, int snapshotIndex, Map<String, String> restoredPaths) {
        List<SourceFile> files = new ArrayList<>();
        for (FileSnapshot.Entry entry : snapshot.listEntries()) {
            files.add(new SourceFile(
                    new FileId(snapshotIndex, files.size()),
                    Objects.requireNonNull(restoredPaths.get(entry.path())),
                    entry.size(),
                    endpoint.name() + " " + entry.version()));
        }
        return files;
    }

    private Supplier<byte[]> createReader(FileId file, long position) {
        byte[] image = catalogImage;
        if (file.equals(FileId.CATALOG)) {
            return () -> Arrays.copyOfRange(
                    image,
                    Math.clamp(position, 0, image.length),
                    Math.clamp(position + BackupMethods.BLOCK_BYTES, 0, image.length));
        }
        if (file.snapshotIndex() < 0 || file.snapshotIndex() >= snapshots.size()) {
            throw AustralisException.invalid("the backup has no snapshot " + file.snapshotIndex());
        }
        FileSnapshot snapshot = snapshots.get(file.snapshotIndex());
        return () -> snapshot.readBytes(file.fileIndex(), position, BackupMethods.BLOCK_BYTES);
    }

    private <T> CompletableFuture<T> runBlocking(Supplier<T> work) {
        return endpoint.scheduler().runOnWorker(true, work);
    }
}

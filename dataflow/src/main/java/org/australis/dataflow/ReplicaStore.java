package org.australis.dataflow;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.feed.Feed;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of a stage replica: its output logs, a checkpoint that they reach, and the files that it lists. A replica that stops without a usable
 * state also saves the end of its output, as a checkpoint without state in a file of its own.
 */
final class ReplicaStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);
    private static final FileFormat FORMAT = FileFormats.REPLICA_CHECKPOINT;

    /** A store and the checkpoint found in it, which is null if there is no intact one. */
    record Recovered(ReplicaStore store, @Nullable Checkpoint checkpoint) {
        /** Returns the time up to which the output logs were synced. */
        long findSyncedEnd() {
            return Math.max(store.getSavedOutputEnd(), checkpoint == null ? Timestamps.BEGINNING : checkpoint.cursor());
        }
    }

    private final FragmentId id;
    private final List<Feed> outputs = new ArrayList<>();
    private final SnapshotFile checkpointFile;
    private final SnapshotFile outputEndFile;
    private final Storage storage;
    private final ReplicaFiles files;
    private final String checkpointPath;
    private final String outputEndPath;
    private long savedOutputEnd = Timestamps.BEGINNING;
    /** The start of the first output that the last call of {@link #save} has chosen. */
    private long plannedRetainedFrom = Timestamps.BEGINNING;

    private boolean closed;

    private ReplicaStore(Storage storage, FragmentId id, ReplicaFiles files) {
        this.files = files;
        this.id = id;
        this.storage = storage;
        checkpointPath = id.toDirectory() + "/checkpoint";
        checkpointFile = new SnapshotFile(storage, checkpointPath, FORMAT);
        outputEndPath = id.toDirectory() + "/stopped-output";
        outputEndFile = new SnapshotFile(storage, outputEndPath, FORMAT);
    }

    /**
     * Opens the store, and deletes nothing. Outputs that do not reach their saved end have damaged spans. Those without an
     * intact checkpoint are kept, because a peer may lack one of their blocks.
     *
     * @param initialStarts the start of each output if there is no intact checkpoint
     */
    static Recovered recover(
            Storage storage, FragmentId id, ReplicaFiles files, List<Long> initialStarts, Capacities capacities) {
        ReplicaStore store = new ReplicaStore(storage, id, files);
        Checkpoint checkpoint = store.tryReadCheckpoint(store.checkpointFile);
        Checkpoint latest = store.tryReadCheckpoint(store.outputEndFile);
        if (latest != null) {
            store.savedOutputEnd = latest.cursor();
        }
        if (checkpoint != null && checkpoint.cursor() >= store.savedOutputEnd) {
            latest = checkpoint;
        }
        for (long start : latest == null ? initialStarts : latest.retainedFrom()) {
            store.outputs.add(new Feed(
                    storage,
                    id.toDirectory() + "/output-" + store.outputs.size(),
                    start,
                    latest == null ? Timestamps.BEGINNING : latest.cursor(),
                    capacities));
        }
        return new Recovered(store, checkpoint);
    }

    @Nullable
    Checkpoint readCheckpoint() {
        return readCheckpoint(checkpointFile);
    }

    /** Returns the size of the checkpoint's file, or 0 if there is none. */
    long readCheckpointSize() {
        if (!storage.exists(checkpointPath)) {
            return 0;
        }
        Storage.File file = storage.open(checkpointPath);
        try {
            return file.size();
        } finally {
            file.close();
        }
    }

    boolean hasSavedFiles() {
        return files.hasSavedFiles();
    }

    FragmentId getFragmentId() {
        return id;
    }

    List<Feed> getOutputs() {
        return outputs;
    }

    long getSavedOutputEnd() {
        return savedOutputEnd;
    }

    /** Returns the start of the first output, after the trim that a checkpoint in progress can no longer take back. */
    long computeRetainedFrom() {
        return Math.max(plannedRetainedFrom, outputs.getFirst().getRetainedFrom());
    }

    /** Makes the logs and then their {@code end} durable. Calls must not overlap each other or {@link #save}. */
    CompletableFuture<Void> saveOutputEnd(long end) {
        return writeAfterOutputs(
                        outputEndFile,
                        new Checkpoint(
                                end,
                                0,
                                0,
                                outputs.stream().map(Feed::getRetainedFrom).toList(),
                                ChunkedBytes.EMPTY))
                .thenRun(() -> savedOutputEnd = end);
    }

    /** Makes the files, the logs and then the checkpoint durable, and trims the first two to it. Calls must not overlap. */
    CompletableFuture<Boolean> save(Checkpoint checkpoint) {
        List<Long> retainedFrom = checkpoint.retainedFrom();
        long cursor = checkpoint.cursor();
        plannedRetainedFrom = retainedFrom.getFirst();
        return writeAfterOutputs(checkpointFile, checkpoint).thenApply(written -> {
            files.deleteUnlistedFiles(checkpoint);
            if (savedOutputEnd != Timestamps.BEGINNING && savedOutputEnd <= cursor) {
                storage.delete(outputEndPath);
                savedOutputEnd = Timestamps.BEGINNING;
            }
            for (int index = 0; index < outputs.size(); index++) {
                outputs.get(index).trim(retainedFrom.get(index));
            }
            return written;
        });
    }

    void close() {
        closed = true;
        checkpointFile.close();
        outputEndFile.close();
        outputs.forEach(Feed::close);
        files.close();
    }

    private CompletableFuture<Boolean> writeAfterOutputs(SnapshotFile file, Checkpoint checkpoint) {
        ChunkedBytes bytes = checkpoint.encode();
        return CompletableFuture.allOf(outputs.stream().map(Feed::sync).toArray(CompletableFuture[]::new))
                .thenCombine(files.saveFiles(checkpoint.files()), (_, _) -> true)
                .thenCompose(_ -> {
                    CompletableFuture<Boolean> written = new CompletableFuture<>();
                    if (!closed) {
                        file.write(bytes, () -> written.complete(true));
                    }
                    return written;
                });
    }

    private @Nullable Checkpoint readCheckpoint(SnapshotFile file) {
        ChunkedBytes bytes = file.readChunks();
        if (bytes == null) {
            return null;
        }
        Checkpoint checkpoint = Checkpoint.read(new WireReader(bytes));
        return checkpoint.withFiles(files.openFiles(checkpoint.fileIds()));
    }

    /** Returns null if {@code file} is missing or damaged, or lists a missing file. */
    private @Nullable Checkpoint tryReadCheckpoint(SnapshotFile file) {
        try {
            return readCheckpoint(file);
        } catch (AustralisException exception) {
            if (!FragmentFailures.isCorruption(exception)) {
                throw exception;
            }
            LOG.error("Ignoring the checkpoint of {}: {}", id.toDirectory(), exception.getMessage());
            return null;
        }
    }
}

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
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.feed.Feed;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The durable state of a stage replica: its output logs and a checkpoint that they reach. */
final class ReplicaStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);
    private static final FileFormat FORMAT = FileFormats.REPLICA_CHECKPOINT;

    /** A store and the checkpoint found in it, which is null if there is no intact one. */
    record Recovered(ReplicaStore store, @Nullable Checkpoint checkpoint) {}

    private final List<Feed> outputs = new ArrayList<>();
    private final SnapshotFile checkpointFile;
    private boolean closed;

    private ReplicaStore(
            Storage storage, FragmentId id, List<Long> outputStarts, long syncedEnd, Capacities capacities) {
        String directory = id.toDirectory();
        checkpointFile = openCheckpointFile(storage, directory);
        for (long start : outputStarts) {
            outputs.add(new Feed(storage, directory + "/output-" + outputs.size(), start, syncedEnd, capacities));
        }
    }

    /**
     * Opens the store. Damage deletes nothing: outputs that do not reach the checkpoint have damaged spans, and those of
     * a damaged checkpoint are kept, because a peer may lack one of their blocks.
     *
     * @param initialStarts the start of each output if there is no intact checkpoint
     */
    static Recovered recover(Storage storage, FragmentId id, List<Long> initialStarts, Capacities capacities) {
        Checkpoint checkpoint = null;
        try {
            byte[] bytes = openCheckpointFile(storage, id.toDirectory()).read();
            if (bytes == null) {
                storage.delete(id.toDirectory());
            } else {
                checkpoint = Checkpoint.decode(bytes);
            }
        } catch (AustralisException exception) {
            if (!FragmentFailures.isCorruption(exception)) {
                throw exception;
            }
            LOG.error("Ignoring the checkpoint of {}: {}", id.toDirectory(), exception.getMessage());
        }
        return new Recovered(
                checkpoint == null
                        ? new ReplicaStore(storage, id, initialStarts, Timestamps.BEGINNING, capacities)
                        : new ReplicaStore(storage, id, checkpoint.retainedFrom(), checkpoint.cursor(), capacities),
                checkpoint);
    }

    @Nullable
    Checkpoint readCheckpoint() {
        byte[] bytes = checkpointFile.read();
        return bytes == null ? null : Checkpoint.decode(bytes);
    }

    List<Feed> getOutputs() {
        return outputs;
    }

    /** Makes the logs durable. Calls must not overlap each other or {@link #save}. */
    CompletableFuture<Void> syncOutputs() {
        return CompletableFuture.allOf(outputs.stream().map(Feed::sync).toArray(CompletableFuture[]::new));
    }

    /** Makes the logs and then the checkpoint durable, and trims the logs to it. Calls must not overlap. */
    CompletableFuture<Boolean> save(Checkpoint checkpoint) {
        byte[] bytes = checkpoint.encode();
        List<Long> retainedFrom = checkpoint.retainedFrom();
        return syncOutputs()
                .thenCompose(_ -> {
                    CompletableFuture<Boolean> written = new CompletableFuture<>();
                    if (!closed) {
                        checkpointFile.write(bytes, () -> written.complete(true));
                    }
                    return written;
                })
                .thenApply(written -> {
                    for (int index = 0; index < outputs.size(); index++) {
                        outputs.get(index).trim(retainedFrom.get(index));
                    }
                    return written;
                });
    }

    void close() {
        closed = true;
        checkpointFile.close();
        outputs.forEach(Feed::close);
    }

    private static SnapshotFile openCheckpointFile(Storage storage, String directory) {
        return new SnapshotFile(storage, directory + "/checkpoint", FORMAT);
    }
}

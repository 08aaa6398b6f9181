package org.australis.cluster.fragment;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.Feed;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable state of a stage replica: its output logs and a checkpoint that they reach. State copied from a peer goes
 * into a new generation, which counts once its checkpoint is durable.
 */
final class ReplicaStore {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);
    private static final FileFormat FORMAT = new FileFormat("ACKP", 2);
    private static final String GENERATION_PREFIX = "generation-";

    /** A store and the checkpoint found in it. */
    record Recovered(ReplicaStore store, Checkpoint checkpoint) {}

    private final Storage storage;
    private final String directory;
    private final long generation;
    private final List<Feed> outputs = new ArrayList<>();
    private final SnapshotFile checkpointFile;
    private boolean closed;

    private ReplicaStore(Storage storage, FragmentId id, long generation, List<Long> outputStarts) {
        this.storage = storage;
        this.generation = generation;
        directory = getDirectory(id, generation);
        checkpointFile = openCheckpointFile(storage, directory);
        for (long start : outputStarts) {
            outputs.add(new Feed(storage, directory + "/output-" + outputs.size(), start));
        }
    }

    static ReplicaStore createEmpty(Storage storage, FragmentId id, long generation, List<Long> outputStarts) {
        storage.delete(getDirectory(id, generation));
        return new ReplicaStore(storage, id, generation, outputStarts);
    }

    /** Opens the newest generation that is whole and deletes the others. Returns null if there is none. */
    static @Nullable Recovered recover(Storage storage, FragmentId id) {
        Recovered recovered = null;
        for (String name : storage.list(id.toDirectory()).reversed()) {
            if (recovered == null && name.startsWith(GENERATION_PREFIX)) {
                recovered = recoverGeneration(storage, id, Long.parseLong(name.substring(GENERATION_PREFIX.length())));
                if (recovered != null) {
                    continue;
                }
            }
            storage.delete(id.toDirectory() + "/" + name);
        }
        return recovered;
    }

    private static @Nullable Recovered recoverGeneration(Storage storage, FragmentId id, long generation) {
        try {
            byte[] bytes =
                    openCheckpointFile(storage, getDirectory(id, generation)).read();
            if (bytes == null) {
                return null;
            }
            Checkpoint checkpoint = Checkpoint.decode(bytes);
            ReplicaStore store = new ReplicaStore(storage, id, generation, checkpoint.retainedFrom());
            if (store.outputs.stream().allMatch(output -> output.getStableFrontier() >= checkpoint.cursor())) {
                return new Recovered(store, checkpoint);
            }
            store.close();
            throw AustralisException.corrupt(
                    "an output log ends before the checkpoint at " + Timestamps.format(checkpoint.cursor()));
        } catch (AustralisException exception) {
            if (!FragmentFailures.isCorruption(exception)) {
                throw exception;
            }
            LOG.warn("Discarding {}: {}", getDirectory(id, generation), exception.getMessage());
            return null;
        }
    }

    long getGeneration() {
        return generation;
    }

    List<Feed> getOutputs() {
        return outputs;
    }

    /** Makes the logs and then the checkpoint durable, and trims the logs to it. Calls must not overlap. */
    CompletableFuture<Boolean> save(Checkpoint checkpoint) {
        byte[] bytes = checkpoint.encode();
        List<Long> retainedFrom = checkpoint.retainedFrom();
        return CompletableFuture.allOf(outputs.stream().map(Feed::sync).toArray(CompletableFuture[]::new))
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

    void delete() {
        close();
        storage.delete(directory);
    }

    private static String getDirectory(FragmentId id, long generation) {
        return id.toDirectory() + "/" + GENERATION_PREFIX + String.format(Locale.ROOT, "%09d", generation);
    }

    private static SnapshotFile openCheckpointFile(Storage storage, String directory) {
        return new SnapshotFile(storage, directory + "/checkpoint", FORMAT);
    }
}

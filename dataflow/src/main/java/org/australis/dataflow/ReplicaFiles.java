package org.australis.dataflow;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.engine.store.PendingMerge;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a replica's state: it runs their merges, saves those of a checkpoint, and deletes the others.
 *
 * <p>Invariant: a file is durable in {@link #directory} before a checkpoint lists it. It is deleted only after a checkpoint that does not list it
 * is durable, or because it is damaged. A checkpoint that lacks a file is not intact.
 */
final class ReplicaFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

    /** A merge takes four times as long as one of the level below, which must not wait for it. */
    private static final int MAX_MERGE_COUNT = 3;

    /** At one call per second, the scrub reads 85 GB in a day. */
    private static final int SCRUB_PAGE_COUNT = 256;

    private final Environment environment;
    private final String directory;
    private final StoreFiles storeFiles;
    private final Map<FileId, ImmutableFile> savedFiles = new LinkedHashMap<>();
    private int runningMergeCount;
    private long scrubbedPageCount;
    private boolean isScrubbing;
    private boolean isClosed;

    ReplicaFiles(Environment environment, FragmentId id, long quotaBytes) {
        this.environment = environment;
        directory = id.toStateDirectory();
        storeFiles = new StoreFiles(
                environment.storage().getBlobStorage(), environment.capacities().limitFragmentQuota(quotaBytes));
    }

    StoreFiles getStoreFiles() {
        return storeFiles;
    }

    @Nullable
    ImmutableFile findSavedFile(FileId id) {
        return savedFiles.get(id);
    }

    boolean hasSavedFiles() {
        return !savedFiles.isEmpty();
    }

    /** Opens the files of the stored checkpoint. Throws CORRUPT if one is missing. */
    List<ImmutableFile> openFiles(List<FileId> ids) {
        return ids.stream()
                .map(id -> savedFiles.computeIfAbsent(id, this::openFile))
                .toList();
    }

    private ImmutableFile openFile(FileId id) {
        ImmutableFile file = ImmutableFile.open(environment.storage(), directory, id);
        storeFiles.registerFile(file);
        return file;
    }

    CompletableFuture<Void> saveFiles(List<ImmutableFile> files) {
        List<ImmutableFile> newFiles = files.stream()
                .filter(file -> !savedFiles.containsKey(file.getId()))
                .toList();
        return newFiles.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : ImmutableFile.saveFiles(environment, directory, newFiles)
                        .thenRun(() -> newFiles.forEach(file -> savedFiles.put(file.getId(), file)));
    }

    /** Call it when {@code checkpoint} is durable. Lanes and uploads can still read the deleted files. */
    void deleteUnlistedFiles(Checkpoint checkpoint) {
        savedFiles.keySet().retainAll(checkpoint.fileIds());
        Set<String> listedNames =
                checkpoint.fileIds().stream().map(FileId::hash).collect(Collectors.toSet());
        for (String name : environment.storage().list(directory)) {
            if (!listedNames.contains(name)) {
                environment.storage().delete(directory + "/" + name);
            }
        }
        if (checkpoint.isFinal()) {
            storeFiles.close();
        }
    }

    /** Starts the merges that lanes have requested, and passes damage that any reader has found to {@code damageListener}. */
    void poll(Consumer<RuntimeException> damageListener) {
        for (ImmutableFile file : savedFiles.values()) {
            if (file.isDamaged()) {
                damageListener.accept(
                        AustralisException.corrupt(ImmutableFile.formatPath(directory, file.getId()) + " is damaged"));
                return;
            }
        }
        for (PendingMerge merge; runningMergeCount < MAX_MERGE_COUNT && (merge = storeFiles.pollMerge()) != null; ) {
            startMerge(merge, damageListener);
        }
    }

    /** Verifies the next pages of the saved files, so that damage is repaired while a peer still has none. {@link #poll} reports it. */
    void scrubNextPages() {
        if (isScrubbing || savedFiles.isEmpty()) {
            return;
        }
        long firstPage = scrubbedPageCount;
        for (ImmutableFile file : savedFiles.values()) {
            long pageCount = Math.ceilDiv(file.getId().size(), ImmutableFile.PAGE_CONTENT_BYTES);
            if (firstPage < pageCount) {
                scrubPages(file, firstPage, (int) Math.min(SCRUB_PAGE_COUNT, pageCount - firstPage));
                return;
            }
            firstPage -= pageCount;
        }
        scrubbedPageCount = 0;
    }

    private void scrubPages(ImmutableFile file, long firstPage, int pageCount) {
        isScrubbing = true;
        scrubbedPageCount += pageCount;
        Futures.addCallbacks(
                environment
                        .scheduler()
                        .runOnWorker(
                                true,
                                () -> file.readPages(
                                        firstPage, pageCount, new byte[pageCount * ImmutableFile.PAGE_BYTES])),
                _ -> isScrubbing = false,
                _ -> isScrubbing = false);
    }

    private void startMerge(PendingMerge merge, Consumer<RuntimeException> damageListener) {
        runningMergeCount++;
        Futures.addCallbacks(
                environment.scheduler().runOnWorker(true, () -> {
                    merge.mergeFiles();
                    return true;
                }),
                _ -> runningMergeCount--,
                error -> {
                    runningMergeCount--;
                    if (FragmentFailures.isCorruption(error)) {
                        damageListener.accept(error);
                    } else if (!isClosed) {
                        LOG.warn(
                                "Cannot merge {} bytes of files of {}: {}",
                                merge.countInputBytes(),
                                directory,
                                error.getMessage());
                        environment.scheduler().schedule(CheckpointWriter.PERIOD_NANOS, merge::abandon);
                    }
                });
    }

    /** Deletes the damaged files, so that the next replica copies a peer or recomputes its state. */
    void close() {
        isClosed = true;
        storeFiles.close();
        for (ImmutableFile file : savedFiles.values()) {
            if (file.isDamaged()) {
                LOG.error("Deleting {}, which is damaged", ImmutableFile.formatPath(directory, file.getId()));
                environment.storage().delete(ImmutableFile.formatPath(directory, file.getId()));
            }
        }
        savedFiles.clear();
    }
}

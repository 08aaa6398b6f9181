package org.australis.ingest.store;

import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.storage.SyncedRange;
import org.australis.ingest.log.UnrepairedFiles;
import org.australis.ingest.state.PartitionState;

/**
 * The checkpoints of a copy's committed state. A log that lacks its first entries cannot be replayed without one, so a
 * second file covers all chunks before the one that the commits have reached. Either file suffices to open the copy.
 */
final class CheckpointFiles {
    private final SnapshotFile file;
    private final SnapshotFile fallbackFile;
    private final PartitionState recoveredState;
    private final boolean needsMigration;
    private long index;
    private long fallbackIndex;
    private long requestedFallbackIndex;

    /** A checkpoint is written after its entries are synced, so one that reaches {@code logEndIndex} is from another time. */
    CheckpointFiles(Environment environment, String directory, long logEndIndex) {
        Storage storage = environment.storage();
        String path = directory + "/checkpoint";
        String fallbackPath = directory + "/checkpoint-fallback";
        file = new SnapshotFile(storage, path, FileFormats.INGEST_CHECKPOINT, environment.scheduler());
        fallbackFile = new SnapshotFile(storage, fallbackPath, FileFormats.INGEST_CHECKPOINT, environment.scheduler());
        PartitionState state = readState(file, logEndIndex, damage -> UnrepairedFiles.addFile(storage, path, damage));
        PartitionState fallbackState = readState(
                fallbackFile, logEndIndex, damage -> RecordFile.quarantineFile(storage, fallbackPath, damage));
        index = state.getLastIndex();
        needsMigration = index > 0 && readHeader(storage, path).getVersion() == 1;
        if (index > 0
                && !SyncedRange.exists(storage, directory)
                && readHeader(storage, path).hasSyncMarker()) {
            // Only the first release wrote checkpoints without a range, and its files have no sync marker.
            UnrepairedFiles.addFile(
                    storage,
                    new SyncedRange(storage, directory).getPath(),
                    AustralisException.corrupt(
                            directory + " has lost its synced-* file, so it may have lost chunks too"));
        }
        fallbackIndex = fallbackState.getLastIndex();
        requestedFallbackIndex = fallbackIndex;
        recoveredState = index >= fallbackIndex ? state : fallbackState;
    }

    /** Returns the later of the states that the files had when they were opened. The caller may change it. */
    PartitionState getRecoveredState() {
        return recoveredState;
    }

    /** Returns whether the recovered state precedes the {@link PauseMigration}. */
    boolean needsMigration() {
        return needsMigration;
    }

    /** Returns the index of the last durable checkpoint in the first file. */
    long getIndex() {
        return index;
    }

    /** Returns the index after which opening the copy verifies and replays the log. */
    long getRecoveryIndex() {
        return Math.max(index, fallbackIndex);
    }

    /** Returns the index up to which neither file needs the log. */
    long getTrimmableIndex() {
        return Math.min(index, fallbackIndex);
    }

    /** Calls back when {@code state} is durable in the first file. */
    void writeState(PartitionState state, Runnable callback) {
        long stateIndex = state.getLastIndex();
        file.write(state.encode(), () -> {
            index = stateIndex;
            callback.run();
        });
    }

    /** Writes {@code state} to the second file, unless that covers all entries before {@code chunkStart} already. */
    void updateFallback(PartitionState state, long chunkStart) {
        long stateIndex = state.getLastIndex();
        if (requestedFallbackIndex < chunkStart - 1) {
            requestedFallbackIndex = stateIndex;
            fallbackFile.write(state.encode(), () -> fallbackIndex = stateIndex);
        }
    }

    void close() {
        file.close();
        fallbackFile.close();
    }

    /** Returns the closed file. */
    private static RecordFile readHeader(Storage storage, String path) {
        RecordFile source = RecordFile.open(storage, path, FileFormats.INGEST_CHECKPOINT);
        source.close();
        return source;
    }

    private static PartitionState readState(
            SnapshotFile source, long logEndIndex, Consumer<AustralisException> damageHandler) {
        byte[] bytes = PartitionStore.readSnapshot(source, damageHandler);
        PartitionState state = bytes == null ? new PartitionState() : PartitionState.decode(bytes);
        if (state.getLastIndex() < logEndIndex) {
            return state;
        }
        damageHandler.accept(AustralisException.corrupt("the checkpoint covers entry " + state.getLastIndex()
                + ", but the log ends before entry " + logEndIndex));
        return new PartitionState();
    }
}

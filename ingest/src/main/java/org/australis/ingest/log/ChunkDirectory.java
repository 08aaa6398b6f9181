package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.SyncedRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one log. */
final class ChunkDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkDirectory.class);
    private static final String SUFFIX = ".log";

    private final Storage storage;
    private final String path;

    ChunkDirectory(Storage storage, String path) {
        this.storage = storage;
        this.path = path;
    }

    String getChunkPath(long firstIndex) {
        return String.format(Locale.ROOT, "%s/%019d%s", path, firstIndex, SUFFIX);
    }

    /** Opens the chunks in the order of their indexes, and verifies the last one and those beyond the checkpoint. */
    List<Chunk> openChunks(long checkpointIndex) {
        List<String> names = storage.list(path).stream()
                .filter(name -> name.endsWith(SUFFIX))
                .toList();
        List<Chunk> chunks = new ArrayList<>();
        for (int index = 0; index < names.size(); index++) {
            String chunkPath = path + "/" + names.get(index);
            boolean isLast = index == names.size() - 1;
            try {
                chunks.add(Chunk.open(storage, chunkPath, isLast ? 0 : checkpointIndex + 1));
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.CORRUPT) {
                    throw exception;
                }
                boolean isCheckpointed =
                        !isLast && Long.parseLong(names.get(index + 1).replace(SUFFIX, "")) <= checkpointIndex + 1;
                salvageChunk(chunkPath, exception, isCheckpointed).ifPresent(chunks::add);
            }
        }
        return chunks;
    }

    /** Opens the synced range. If it is after {@code lastChunkStart}, the copy is unrepaired and the range is reset. */
    SyncedRange openSyncedRange(String rangeDirectory, long lastChunkStart) {
        SyncedRange range = new SyncedRange(storage, rangeDirectory);
        if (range.getLast() <= lastChunkStart) {
            return range;
        }
        UnrepairedFiles.addFile(
                storage,
                range.getPath(),
                AustralisException.corrupt(getChunkPath(range.getLast())
                        + " had been synced, but it or an earlier chunk is missing or damaged"));
        return new SyncedRange(storage, rangeDirectory);
    }

    /** Deletes a chunk whose content would do no harm if a power loss brought it back. */
    void deleteChunk(Chunk chunk) {
        chunk.unload();
        storage.delete(chunk.getPath());
    }

    /** Deletes a chunk whose content must not come back, and calls back when that is certain. */
    void eraseChunk(Chunk chunk, Runnable callback) {
        chunk.unload();
        Storage.File file = storage.open(chunk.getPath());
        file.truncate(0);
        file.sync(callback);
        file.close();
        storage.delete(chunk.getPath());
    }

    /**
     * Takes a file that cannot be opened out of use, and returns its intact prefix. Entries that the checkpoint covers
     * become a gap, which is copied again. Later ones are lost without a trace, so the copy is unrepaired.
     */
    private Optional<Chunk> salvageChunk(String chunkPath, AustralisException cause, boolean isCheckpointed) {
        if (RecordFile.isNeverSynced(storage, chunkPath)) {
            // A power loss has interrupted the creation or the erasure of the chunk, or the synced range shows the
            // loss.
            storage.delete(chunkPath);
            return Optional.empty();
        }
        String damagedPath = isCheckpointed
                ? RecordFile.quarantineFile(storage, chunkPath, cause)
                : UnrepairedFiles.addFile(storage, chunkPath, cause);
        try {
            return Optional.of(Chunk.salvage(storage, damagedPath, chunkPath));
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.warn("Cannot salvage the entries of {}: {}", damagedPath, exception.getMessage());
            storage.delete(chunkPath);
            return Optional.empty();
        }
    }
}

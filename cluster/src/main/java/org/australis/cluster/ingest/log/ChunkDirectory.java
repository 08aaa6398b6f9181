package org.australis.cluster.ingest.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one log. */
public final class ChunkDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkDirectory.class);
    private static final String SUFFIX = ".log";

    private final Storage storage;
    private final String path;

    ChunkDirectory(Storage storage, String path) {
        this.storage = storage;
        this.path = path;
    }

    /** Keeps a damaged file under another name, for an operator to inspect. */
    public static void quarantineFile(Storage storage, String filePath, AustralisException cause) {
        LOG.error("Renaming {} to {}.damaged: {}", filePath, filePath, cause.getMessage());
        storage.rename(filePath, filePath + ".damaged", () -> {});
    }

    String getChunkPath(long firstIndex) {
        return String.format(Locale.ROOT, "%s/%019d%s", path, firstIndex, SUFFIX);
    }

    /** Opens the chunks in the order of their indexes. The last one is unsealed. */
    List<Chunk> openChunks(long checkpointIndex) {
        List<String> names = storage.list(path).stream()
                .filter(name -> name.endsWith(SUFFIX))
                .toList();
        List<Chunk> chunks = new ArrayList<>();
        for (String name : names) {
            String chunkPath = path + "/" + name;
            try {
                Chunk chunk = Chunk.open(storage, chunkPath, !name.equals(names.getLast()));
                chunks.add(
                        chunk.getSummary() != null && chunk.getEndIndex() > checkpointIndex
                                ? repairIndex(chunk)
                                : chunk);
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.CORRUPT) {
                    throw exception;
                }
                removeHeaderlessFile(chunkPath, exception);
            }
        }
        return chunks;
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

    /** Recovery reads the index of a sealed chunk beyond the checkpoint. If that is damaged, the entries are scanned. */
    private Chunk repairIndex(Chunk chunk) {
        try {
            chunk.getEntries();
            chunk.unload();
            return chunk;
        } catch (AustralisException damage) {
            LOG.error("Rebuilding the index of a chunk: {}", damage.getMessage());
            return Chunk.open(storage, chunk.getPath(), false);
        }
    }

    private void removeHeaderlessFile(String chunkPath, AustralisException cause) {
        Storage.File file = storage.open(chunkPath);
        // A power loss leaves a short file if it interrupts the creation or the erasure of a chunk.
        boolean mayHoldEntries = file.size() > 64;
        file.close();
        if (mayHoldEntries) {
            quarantineFile(storage, chunkPath, cause);
        } else {
            storage.delete(chunkPath);
        }
    }
}

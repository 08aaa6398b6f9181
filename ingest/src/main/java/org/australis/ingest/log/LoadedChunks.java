package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sealed chunks of an {@link EntryLog} whose indexes are in memory. It unloads the least recently used. */
final class LoadedChunks {
    private static final Logger LOG = LoggerFactory.getLogger(LoadedChunks.class);
    private static final int MAX_CHUNK_COUNT = 16;
    /** An entry's stream set has a bit for each stream before its last, so an index may take up to 32 MiB. */
    private static final long MAX_STREAM_SET_BYTES = 32 << 20;

    private final LinkedHashSet<Chunk> chunks = new LinkedHashSet<>();

    void recordUse(Chunk chunk) {
        boolean wasLoaded = chunks.contains(chunk);
        chunks.addLast(chunk);
        while (!wasLoaded
                && (chunks.size() > MAX_CHUNK_COUNT
                        || chunks.stream()
                                        .limit(chunks.size() - 1L)
                                        .mapToLong(Chunk::computeStreamSetBytes)
                                        .sum()
                                > MAX_STREAM_SET_BYTES)) {
            chunks.removeFirst().unload();
        }
    }

    void remove(Chunk chunk) {
        chunks.remove(chunk);
    }

    /**
     * Loads the first few of {@code sealedChunks} without waiting for the disk. A later read reports a failure again.
     *
     * @param isHeld whether the log still has a chunk when its index has been read
     */
    CompletableFuture<Void> prefetchIndexes(Stream<Chunk> sealedChunks, Predicate<Chunk> isHeld) {
        List<CompletableFuture<Boolean>> loads = new ArrayList<>();
        for (Chunk chunk : sealedChunks.limit(MAX_CHUNK_COUNT / 2).toList()) {
            CompletableFuture<Boolean> load = new CompletableFuture<>();
            loads.add(load);
            chunk.prefetchIndex(() -> load.complete(isHeld.test(chunk) && tryLoadIndex(chunk)));
        }
        return CompletableFuture.allOf(loads.toArray(CompletableFuture[]::new));
    }

    boolean tryLoadIndex(Chunk chunk) {
        try {
            recordUse(chunk);
            chunk.getEntries();
            return true;
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.warn("Cannot load the index of {}: {}", chunk.getPath(), exception.getMessage());
            return false;
        }
    }
}

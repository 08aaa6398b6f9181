package org.australis.ingest.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sealed chunks of an {@link EntryLog} whose indexes are in memory. It unloads the least recently used. */
final class LoadedChunks {
    private static final Logger LOG = LoggerFactory.getLogger(LoadedChunks.class);
    private static final int MAX_CHUNK_COUNT = 16;
    /** An entry's stream set has a bit for each stream before its last, so an index may take up to 32 MiB. */
    private static final long MAX_STREAM_SET_BYTES = 32 << 20;

    /** The loaded indexes of a node may hold this fraction of its heap. Beyond it, each log keeps only the one in use, and none while it is idle. */
    private static final int QUOTA_DIVISOR = 8;

    private final LinkedHashSet<Chunk> chunks = new LinkedHashSet<>();
    private final HeapBudget.Account account;
    private final Scheduler scheduler;
    private final long idleTimeoutNanos;
    private boolean isExpiryScheduled;
    private boolean isUsedSinceCheck;

    LoadedChunks(Environment environment) {
        scheduler = environment.scheduler();
        idleTimeoutNanos = environment.timeouts().retryIntervalNanos();
        account = environment.heap().openAccount(HeapBudget.Holder.INGEST_INDEXES);
    }

    void recordUse(Chunk chunk) {
        boolean wasLoaded = chunks.contains(chunk);
        chunks.addLast(chunk);
        isUsedSinceCheck = true;
        if (wasLoaded) {
            return;
        }
        updateAccount();
        while (chunks.size() > MAX_CHUNK_COUNT
                || (chunks.size() > 1 && account.isHolderOverQuota(QUOTA_DIVISOR))
                || chunks.stream()
                                .limit(chunks.size() - 1L)
                                .mapToLong(Chunk::computeStreamSetBytes)
                                .sum()
                        > MAX_STREAM_SET_BYTES) {
            chunks.removeFirst().unload();
            updateAccount();
        }
        scheduleExpiry();
    }

    private void scheduleExpiry() {
        if (isExpiryScheduled || chunks.isEmpty() || !account.isHolderOverQuota(QUOTA_DIVISOR)) {
            return;
        }
        isExpiryScheduled = true;
        isUsedSinceCheck = false;
        scheduler.schedule(idleTimeoutNanos, () -> {
            isExpiryScheduled = false;
            if (!isUsedSinceCheck) {
                chunks.forEach(Chunk::unload);
                clear();
            }
            scheduleExpiry();
        });
    }

    void remove(Chunk chunk) {
        chunks.remove(chunk);
        updateAccount();
    }

    /** Forgets all chunks, which the caller unloads. */
    void clear() {
        chunks.clear();
        updateAccount();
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

    private void updateAccount() {
        account.setBytes(chunks.stream().mapToLong(Chunk::estimateIndexBytes).sum());
    }
}

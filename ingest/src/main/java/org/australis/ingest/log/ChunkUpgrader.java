package org.australis.ingest.log;

import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.protocol.source.LogOutline;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites the sealed chunks of format version 1, one at a time and without waiting for the disk. Their records have no
 * {@link EntryHeader}, so damage across several of them would also cost the later ones.
 */
public final class ChunkUpgrader {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkUpgrader.class);

    private final Environment environment;
    private final EntryLog log;
    private final String temporaryPath;

    /** The chunks before this index are rewritten, or have failed and wait for the next start. */
    private long nextIndex;

    private boolean isRewriting;

    public ChunkUpgrader(Environment environment, EntryLog log, String directory) {
        this.environment = environment;
        this.log = log;
        // Opening the log deletes it.
        temporaryPath = directory + "/log/upgrade.tmp";
    }

    /** Starts to rewrite the next chunk that lies within the {@code committed} log, unless one is being rewritten. */
    public void poll(LogOutline committed) {
        while (!isRewriting) {
            Chunk chunk = log.findOlderChunk(nextIndex);
            if (chunk == null || chunk.getEndIndex() > committed.lastIndex()) {
                return;
            }
            if (chunk.getVersion() < EntryHeader.FIRST_VERSION) {
                Chunk target = Chunk.create(
                        environment.storage(),
                        temporaryPath,
                        chunk.getFirstIndex(),
                        chunk.getPriorRowsEnd(),
                        committed);
                isRewriting = true;
                chunk.prefetchIndex(() -> copyEntries(chunk, target));
            }
            nextIndex = chunk.getEndIndex();
        }
    }

    private void copyEntries(Chunk source, Chunk target) {
        if (!log.holdsSealedChunk(source)) {
            discardTarget(target);
        } else if (target.getSummary() != null) {
            target.sync(() -> replaceChunk(source, target));
            target.unload();
        } else {
            int readBytes = environment.capacities().getPrefetchBytes();
            Futures.addCallbacks(
                    CompletableFuture.completedFuture(target.getEndIndex())
                            .thenCompose(from -> log.readEntries(log.findRange(from, source.getEndIndex(), readBytes)))
                            .thenAccept(entries -> {
                                entries.forEach(target::append);
                                if (target.getEndIndex() == source.getEndIndex()) {
                                    target.seal();
                                }
                            }),
                    _ -> environment.scheduler().execute(() -> copyEntries(source, target)),
                    error -> {
                        LOG.warn("Cannot rewrite {}: {}", source.getPath(), error.getMessage());
                        discardTarget(target);
                    });
        }
    }

    private void replaceChunk(Chunk source, Chunk target) {
        if (log.holdsSealedChunk(source)) {
            log.adoptChunk(target, () -> isRewriting = false);
        } else {
            discardTarget(target);
        }
    }

    private void discardTarget(Chunk target) {
        target.unload();

        isRewriting = false;
    }
}

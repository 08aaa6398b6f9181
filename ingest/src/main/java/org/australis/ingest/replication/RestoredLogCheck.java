package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.Futures;
import org.australis.ingest.log.Chunk;
import org.australis.ingest.log.UnprovenChunks;
import org.australis.ingest.store.PartitionStore;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the {@link UnprovenChunks} of a restored copy with the other holders, before the copy serves or acknowledges anything. Each
 * chunk needs the answer of one checked holder that has all of it, or those of all members. See journal/bugs/U7-replaced-chunk-without-terms.md.
 */
public final class RestoredLogCheck {
    private static final Logger LOG = LoggerFactory.getLogger(RestoredLogCheck.class);

    private final Endpoint endpoint;
    private final PartitionStore store;
    private final UnprovenChunks unprovenChunks;
    private final Supplier<PartitionEntry> entrySupplier;
    private final List<Chunk> differingChunks = new ArrayList<>();

    /** The chunks that no checked holder has. */
    private final List<Chunk> unconfirmedChunks;

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private boolean hasReportedWait;

    public RestoredLogCheck(
            Endpoint endpoint,
            PartitionStore store,
            UnprovenChunks unprovenChunks,
            Supplier<PartitionEntry> entrySupplier) {
        this.endpoint = endpoint;
        this.store = store;
        this.unprovenChunks = unprovenChunks;
        this.entrySupplier = entrySupplier;
        unconfirmedChunks = new ArrayList<>(unprovenChunks.getChunks());
    }

    public PartitionStore getStore() {
        return store;
    }

    /** The future completes when each chunk has been compared. It does not fail. */
    public CompletableFuture<Void> start() {
        compareChunk(0);
        return completion;
    }

    /** Stops waiting for the members that do not answer. */
    public void stopWaiting() {
        completion.complete(null);
    }

    /** Takes the replaced chunks out of use or records that there are none, and closes the store. Call it after the completion. */
    public void applyResult() {
        try {
            if (!differingChunks.isEmpty()) {
                differingChunks.forEach(
                        chunk -> unprovenChunks.discardChunk(chunk, "another holder has other entries"));
            } else if (!unconfirmedChunks.isEmpty() && lacksCommittedSpan()) {
                unconfirmedChunks.forEach(
                        chunk -> unprovenChunks.discardChunk(chunk, "no entry has a span that the checkpoint covers"));
            } else {
                unprovenChunks.markChecked();
            }
        } finally {
            store.close();
        }
    }

    private boolean lacksCommittedSpan() {
        return unprovenChunks.lacksCommittedSpan(store.getCommitted().getStreams().stream()
                .map(stream -> stream.getCoverage().intersect(stream.getFirstRowTime(), stream.getRowsEnd()))
                .toList());
    }

    private void compareChunk(int chunkIndex) {
        List<Chunk> chunks = unprovenChunks.getChunks();
        if (chunkIndex == chunks.size()) {
            completion.complete(null);
        }
        if (completion.isDone()) {
            return;
        }
        Chunk chunk = chunks.get(chunkIndex);
        PartitionEntry entry = entrySupplier.get();
        EntryChecksums.Request request = new EntryChecksums.Request(
                entry.id(),
                chunk.getFirstIndex(),
                chunk.getEndIndex(),
                store.getLogged().getOutline());
        Map<String, EntryChecksums> answers = new HashMap<>();
        CompletableFuture<?> round = Futures.collectAll(entry.listHolders().stream()
                .filter(node -> !node.equals(endpoint.name()))
                .map(node -> endpoint.rpc()
                        .call(
                                node,
                                EntryChecksums.FETCH,
                                request,
                                endpoint.timeouts().sessionTimeoutNanos())
                        .handle((answer, error) -> error == null && answers.put(node, answer) == null))
                .toList());
        Futures.addCallbacks(
                round.thenCompose(_ -> EntryChecksums.read(store, request, false)),
                own -> {
                    answers.put(endpoint.name(), own);
                    if (tryJudgeChunk(chunk, own, answers, entry)) {
                        endpoint.scheduler().execute(() -> compareChunk(chunkIndex + 1));
                    } else {
                        endpoint.scheduler()
                                .schedule(endpoint.timeouts().retryIntervalNanos(), () -> compareChunk(chunkIndex));
                    }
                },
                _ -> endpoint.scheduler()
                        .schedule(endpoint.timeouts().retryIntervalNanos(), () -> compareChunk(chunkIndex)));
    }

    private boolean tryJudgeChunk(
            Chunk chunk, EntryChecksums own, Map<String, EntryChecksums> answers, PartitionEntry entry) {
        if (answers.values().stream().anyMatch(answer -> supersedesEntries(answer, own))) {
            differingChunks.add(chunk);
        } else if (answers.values().stream()
                .anyMatch(answer -> answer.isChecked()
                        && answer.entries().size() >= own.entries().size())) {
            unconfirmedChunks.remove(chunk);
        } else if (!answers.keySet().containsAll(entry.members())) {
            if (!hasReportedWait) {
                hasReportedWait = true;
                LOG.warn(
                        "The restored copy of {} waits to compare its log with the members {}",
                        entry.id(),
                        entry.members());
            }
            return false;
        }
        return true;
    }

    /** Of two unchecked chunks, the replaced one has only spans that the other has too, or the checkpoint would contradict it. */
    private static boolean supersedesEntries(EntryChecksums other, EntryChecksums own) {
        Map<Long, EntryChecksums.Entry> ownByIndex = new HashMap<>();
        own.entries().forEach(entry -> ownByIndex.put(entry.index(), entry));
        boolean differs = false;
        long extraRowCount = 0;
        for (EntryChecksums.Entry entry : other.entries()) {
            EntryChecksums.Entry ownEntry = Objects.requireNonNullElse(ownByIndex.get(entry.index()), entry);
            differs |= !ownEntry.equals(entry);
            extraRowCount += entry.rowCount() - ownEntry.rowCount();
        }
        return differs && (other.isChecked() || extraRowCount >= 0);
    }
}

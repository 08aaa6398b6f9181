package org.australis.ingest.replication;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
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

    /** The chunks at whose indexes a checked holder has other entries. */
    private final List<Chunk> replacedChunks = new ArrayList<>();

    /** The chunks at whose indexes an unchecked holder has all of their spans and more. */
    private final List<Chunk> subsetChunks = new ArrayList<>();

    /** The indexes at which an unchecked holder has, or has had, other entries. */
    private final SpanSet differingIndexes = new SpanSet();

    /** The chunks that no checked holder has. */
    private final List<Chunk> unconfirmedChunks;

    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** A time after the rows that other holders have, or have had, at {@link #differingIndexes}. */
    private long differingRowsEnd = Timestamps.BEGINNING;

    private int chunkIndex;
    private long roundCount;
    private boolean waitsForAllMembers = true;
    private boolean hasSupersetChunk;
    private boolean hasUndecidedChunk;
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
        compareNextChunk();
        return completion;
    }

    /** Stops waiting for the members that do not answer. The remaining chunks are still compared with the other holders. */
    public void stopWaiting() {
        if (waitsForAllMembers) {
            waitsForAllMembers = false;
            // This abandons the current round, which may be waiting for such a member.
            scheduleNextRound(++roundCount, 0);
        }
    }

    /** Takes the replaced chunks out of use or records that there are none, and closes the store. Call it after the completion. */
    public void applyResult() {
        try {
            // The replaced entries as a whole have only spans of the committed ones, or the checkpoint would contradict
            // them.
            // That does not hold for each of several chunks.
            boolean isDisputed = hasUndecidedChunk || (hasSupersetChunk && !subsetChunks.isEmpty());
            if (isDisputed) {
                unprovenChunks.getChunks().forEach(this::discardDifferingEntries);
            } else {
                replacedChunks.addAll(subsetChunks);
            }
            if (isDisputed || !replacedChunks.isEmpty()) {
                replacedChunks.forEach(chunk -> unprovenChunks.discardChunk(chunk, "another holder has other entries"));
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

    private void discardDifferingEntries(Chunk chunk) {
        List<Span> indexes = differingIndexes.intersect(chunk.getFirstIndex(), chunk.getEndIndex());
        if (!indexes.isEmpty()) {
            unprovenChunks.discardDisputedEntries(
                    chunk, new Span(indexes.getFirst().from(), indexes.getLast().to()), differingRowsEnd);
        }
    }

    private boolean lacksCommittedSpan() {
        return unprovenChunks.lacksCommittedSpan(store.getCommitted().getStreams().stream()
                .map(stream -> stream.getCoverage().intersect(stream.getFirstRowTime(), stream.getRowsEnd()))
                .toList());
    }

    private void compareNextChunk() {
        List<Chunk> chunks = unprovenChunks.getChunks();
        if (chunkIndex == chunks.size()) {
            completion.complete(null);
            return;
        }
        long roundNumber = ++roundCount;
        Chunk chunk = chunks.get(chunkIndex);
        PartitionEntry entry = entrySupplier.get();
        EntryChecksums.Request request = new EntryChecksums.Request(
                entry.id(),
                chunk.getFirstIndex(),
                chunk.getEndIndex(),
                store.getLogged().getOutline());
        Map<String, EntryChecksums> answers = new HashMap<>();
        CompletableFuture<?> round = Futures.collectAll(entry.listHolders().stream()
                .filter(node -> !node.equals(endpoint.name())
                        && (waitsForAllMembers || endpoint.messenger().isResponsive(node)))
                .map(node -> endpoint.rpc()
                        .call(
                                node,
                                EntryChecksums.FETCH,
                                request,
                                endpoint.timeouts().sessionTimeoutNanos())
                        .handle((answer, error) -> error == null && answers.put(node, answer) == null))
                .toList());
        Futures.addCallbacks(
                round.thenAccept(_ -> requireCurrentRound(roundNumber))
                        .thenCompose(_ -> EntryChecksums.read(store, request, false)),
                own -> {
                    if (roundNumber == roundCount && tryJudgeChunk(chunk, own, answers, entry)) {
                        chunkIndex++;
                        scheduleNextRound(roundNumber, 0);
                    } else {
                        scheduleNextRound(roundNumber, endpoint.timeouts().retryIntervalNanos());
                    }
                },
                _ -> scheduleNextRound(roundNumber, endpoint.timeouts().retryIntervalNanos()));
    }

    /** The store may have been closed since an abandoned round began. */
    private void requireCurrentRound(long roundNumber) {
        if (roundNumber != roundCount) {
            throw new CancellationException("round " + roundNumber + " has been abandoned");
        }
    }

    private void scheduleNextRound(long roundNumber, long delayNanos) {
        endpoint.scheduler().schedule(delayNanos, () -> {
            if (roundNumber == roundCount) {
                compareNextChunk();
            }
        });
    }

    /** {@code answers} are those of the other holders. */
    private boolean tryJudgeChunk(
            Chunk chunk, EntryChecksums own, Map<String, EntryChecksums> answers, PartitionEntry entry) {
        List<EntryChecksums> checkedAnswers =
                answers.values().stream().filter(EntryChecksums::isChecked).toList();
        if (checkedAnswers.stream().anyMatch(answer -> !new EntryDifference(own, answer).isEmpty())) {
            replacedChunks.add(chunk);
        } else if (checkedAnswers.stream()
                .anyMatch(answer -> answer.entries().size() >= own.entries().size())) {
            unconfirmedChunks.remove(chunk);
        } else if (waitsForAllMembers
                && !entry.members().stream()
                        .allMatch(node -> node.equals(endpoint.name()) || answers.containsKey(node))) {
            if (!hasReportedWait) {
                hasReportedWait = true;
                LOG.warn(
                        "The restored copy of {} waits to compare its log with the members {}",
                        entry.id(),
                        entry.members());
            }
            return false;
        } else {
            recordDifferences(chunk, own, answers.values());
        }
        return true;
    }

    private void recordDifferences(Chunk chunk, EntryChecksums own, Collection<EntryChecksums> answers) {
        List<EntryDifference> differences = answers.stream()
                .map(answer -> new EntryDifference(own, answer))
                .filter(difference -> !difference.isEmpty())
                .toList();
        differences.stream()
                .flatMapToLong(EntryDifference::getIndexes)
                .forEach(index -> differingIndexes.add(index, index + 1));
        differingRowsEnd = differences.stream()
                .mapToLong(EntryDifference::findOtherRowsEnd)
                .reduce(differingRowsEnd, Math::max);
        if (differences.stream().anyMatch(EntryDifference::isOwnSubset)) {
            subsetChunks.add(chunk);
        } else if (!differences.isEmpty()) {
            hasSupersetChunk = true;
            hasUndecidedChunk |= !differences.stream().allMatch(EntryDifference::isOwnSuperset);
        }
        for (EntryChecksums answer : answers) {
            for (Span indexes : answer.disputedIndexes()) {
                long firstIndex = Math.max(indexes.from(), chunk.getFirstIndex());
                long endIndex = Math.min(indexes.to(), chunk.getEndIndex());
                differingIndexes.add(firstIndex, endIndex);
                if (firstIndex < endIndex) {
                    hasUndecidedChunk = true;
                    differingRowsEnd = Math.max(differingRowsEnd, answer.disputedRowsEnd());
                }
            }
        }
    }
}

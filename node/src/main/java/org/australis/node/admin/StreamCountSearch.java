package org.australis.node.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.CatalogState;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.LostRecordHandler.StoredRecord;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.ingest.streams.StreamMethods;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds which streams a version has read, if the release that stopped it has not stored that. It runs one trial repair for each
 * candidate, until the record's digest proves one. Without that proof, only those spans are recomputed in which all candidates that the
 * record allows have the same output. See journal/bugs/N248-repair-with-later-stream.md.
 */
final class StreamCountSearch {
    private static final Logger LOG = LoggerFactory.getLogger(StreamCountSearch.class);

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private final QueryEntry version;
    private final StoredRecord stored;

    /** The first candidate that the record allows, with its output. */
    private @Nullable List<Integer> possibleCounts;

    private OutputDigests possibleDigests = new OutputDigests();

    /** The times at which another candidate has other or unknown output, so that only a proof can decide. */
    private final SpanSet ambiguousSpans = new SpanSet();

    /** The times for which {@link #streamCounts} is known to give the record's output. */
    private final SpanSet determinedSpans = new SpanSet();

    /** The latest start of a possible trial. A later trial begins later if input has been trimmed meanwhile. */
    private long comparedFrom = Timestamps.BEGINNING;

    private @Nullable List<Integer> streamCounts;
    private boolean isFinished;
    private boolean isCancelled;

    StreamCountSearch(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            DraftCommitter committer,
            QueryEntry version,
            StoredRecord stored) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.committer = committer;
        this.version = version;
        this.stored = stored;
    }

    void start() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        long end = stored.logSpan().to();
        StreamCountCandidates allCandidates = new StreamCountCandidates(snapshot, version, end, (_, _) -> true);
        if (allCandidates.findCandidate(1) == null) {
            streamCounts = allCandidates.findCandidate(0);
            determinedSpans.add(Timestamps.BEGINNING, Timestamps.END);
            isFinished = true;
            return;
        }
        // Stable output up to the end needs each of its streams up to there.
        continueAfter(
                fetchFrontiers(snapshot),
                frontiers -> testCandidate(
                        new StreamCountCandidates(
                                snapshot,
                                version,
                                end,
                                (table, stream) ->
                                        frontiers.getOrDefault(List.of(table, stream.name()), stream.start()) >= end),
                        0));
    }

    /**
     * Returns false if the search has met an error or the record has changed, except while the determined spans are being repaired. The
     * search that follows their repair compares the remaining spans in shorter buckets.
     */
    boolean isValidFor(StoredRecord currentRecord) {
        boolean hasDeterminedDamage = currentRecord.damagedSpans().stream()
                .anyMatch(span -> !listDeterminedSpans(span).isEmpty());
        return !isCancelled
                && (stored.equals(currentRecord)
                        || (hasDeterminedDamage
                                && removeDeterminedSpans(stored).equals(removeDeterminedSpans(currentRecord))));
    }

    private StoredRecord removeDeterminedSpans(StoredRecord storedRecord) {
        return new StoredRecord(
                storedRecord.logSpan(),
                storedRecord.damagedSpans().stream()
                        .flatMap(span -> determinedSpans.findGaps(span.from(), span.to()).stream())
                        .toList(),
                storedRecord.digest(),
                storedRecord.digestEnd());
    }

    /** Returns the parts of {@code span} that a repair with {@link #getStreamCounts} may recompute. */
    List<Span> listDeterminedSpans(Span span) {
        return determinedSpans.intersect(span.from(), span.to());
    }

    void cancel() {
        isCancelled = true;
    }

    boolean isFinished() {
        return isFinished;
    }

    /** Returns the count for each scan, or null while the search runs and if the record allows no candidate. */
    @Nullable
    List<Integer> getStreamCounts() {
        return streamCounts;
    }

    /** Returns the committed frontier of each stream, by the names of its table and itself. */
    private CompletableFuture<Map<List<String>, Long>> fetchFrontiers(CatalogSnapshot snapshot) {
        PartitionCaller caller = new PartitionCaller(endpoint, catalog);
        return Futures.collectAll(version.plan().scans().stream()
                        .map(QueryPlan.Scan::table)
                        .distinct()
                        .flatMap(table -> PartitionCaller.listPartitions(snapshot, table).stream())
                        .map(PartitionEntry::id)
                        .map(id -> caller.call(
                                id,
                                StreamMethods.DESCRIBE,
                                new StreamMethods.DescribeRequest(id, true),
                                PartitionCaller.COMMIT_TIMEOUT_NANOS))
                        .toList())
                .thenApply(descriptions -> {
                    Map<List<String>, Long> frontiers = new HashMap<>();
                    for (StreamMethods.Description description : descriptions) {
                        if (!description.isConfirmed()) {
                            throw new AustralisException(
                                    AustralisException.Code.UNAVAILABLE,
                                    "an ingest member cannot confirm its committed frontiers");
                        }
                        description
                                .streams()
                                .forEach(stream -> frontiers.put(
                                        List.of(stream.table(), stream.name()), stream.committedFrontier()));
                    }
                    return frontiers;
                });
    }

    private void testCandidate(StreamCountCandidates candidates, long index) {
        List<Integer> counts = candidates.findCandidate(index);
        if (counts == null) {
            finishSearch(possibleCounts, listUnambiguousSpans());
            return;
        }
        continueAfter(
                committer.commitDraft(draft -> CompletableFuture.completedFuture(findOrPutTrial(draft, counts))),
                trial -> {
                    if (trial.isEmpty()) {
                        testCandidate(candidates, index + 1);
                    } else if (hasFailed(trial.get())) {
                        ambiguousSpans.add(Timestamps.BEGINNING, Timestamps.END);
                        continueAfter(deleteTrials(List.of(trial.get())), _ -> testCandidate(candidates, index + 1));
                    } else {
                        compareTrial(trial.get(), counts, candidates, index);
                    }
                });
    }

    /** A read fails while the trial is slow, and if it has failed or another replica has deleted it. */
    private void compareTrial(QueryEntry trial, List<Integer> counts, StreamCountCandidates candidates, long index) {
        continueAfter(
                new RecordComparison(endpoint, version, trial, stored)
                        .compareOutputs()
                        .thenApply(Optional::of)
                        .exceptionally(_ -> Optional.empty()),
                result -> {
                    if (result.isEmpty()) {
                        testCandidate(candidates, index);
                    } else if (result.get().verdict() == RecordComparison.Verdict.PROVEN) {
                        finishSearch(counts, List.of(new Span(Timestamps.BEGINNING, Timestamps.END)));
                    } else {
                        recordResult(counts, result.get());
                        continueAfter(deleteTrials(List.of(trial)), _ -> testCandidate(candidates, index + 1));
                    }
                });
    }

    private void recordResult(List<Integer> counts, RecordComparison.Result result) {
        if (result.verdict() == RecordComparison.Verdict.CONTRADICTED) {
            return;
        }
        if (possibleCounts == null) {
            possibleCounts = counts;
            possibleDigests = result.damagedDigests();
        }
        possibleDigests
                .findDifferingSpans(result.damagedDigests())
                .toList()
                .forEach(span -> ambiguousSpans.add(span.from(), span.to()));
        comparedFrom = Math.max(comparedFrom, result.trialFrom());
    }

    /** A part without rows that adjoins an ambiguous time is left out, so that consecutive ambiguous rows make one gap. */
    private List<Span> listUnambiguousSpans() {
        SpanSet rowSpans = possibleDigests.findRowSpans();
        return stored.damagedSpans().stream()
                .flatMap(damage -> ambiguousSpans.findGaps(Math.max(damage.from(), comparedFrom), damage.to()).stream()
                        .filter(span -> (span.from() == Math.max(damage.from(), comparedFrom)
                                        && span.to() == damage.to())
                                || !rowSpans.intersect(span.from(), span.to()).isEmpty()))
                .toList();
    }

    private void finishSearch(@Nullable List<Integer> counts, List<Span> spans) {
        continueAfter(deleteTrials(listTrials(catalog.getSnapshot())), _ -> {
            streamCounts = counts;
            isFinished = true;
            if (counts != null) {
                spans.forEach(span -> determinedSpans.add(span.from(), span.to()));
            }
            List<Span> gaps = removeDeterminedSpans(stored).damagedSpans().stream()
                    .filter(span -> span.to() > comparedFrom)
                    .toList();
            if (!gaps.isEmpty()) {
                LOG.error(
                        "Cannot recompute {} of query {}: its intact output does not determine which streams it has read",
                        gaps,
                        version.name());
            }
        });
    }

    /** Returns no trial if the streams of {@code counts} allow no stable output. The replicas of a record share their trials. */
    private Optional<QueryEntry> findOrPutTrial(CatalogDraft draft, List<Integer> counts) {
        CatalogState snapshot = draft.getSnapshot();
        QueryEntry.RepairStreams streams = new QueryEntry.RepairStreams(counts, true);
        long end = stored.logSpan().to();
        Optional<QueryEntry> existingTrial = listTrials(snapshot).stream()
                .filter(trial -> trial.span().to() == end && streams.equals(trial.findRepairStreams()))
                .findFirst();
        if (existingTrial.isPresent()) {
            return existingTrial;
        }
        QueryEntry current = snapshot.find(QueryEntry.KIND, version.name());
        if (current == null
                || current.id() != version.id()
                || RecordRecomputer.findEarliestTime(snapshot, current) >= end) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, "the version or its input has been deleted");
        }
        Span span = new Span(RecordRecomputer.findEarliestTime(snapshot, current), end);
        CatalogDraft preview = new CatalogDraft(snapshot);
        QueryEntry previewedTrial = RecordRecomputer.putRepairEntries(preview, current, span, streams);
        return QueryStreams.find(preview.getSnapshot(), previewedTrial).awaitsFirstStream()
                ? Optional.empty()
                : Optional.of(RecordRecomputer.putRepairEntries(draft, current, span, streams));
    }

    private boolean hasFailed(QueryEntry trial) {
        QueryEntry current = trial.findCurrent(catalog.getSnapshot());
        return current != null && current.hasFailedBeforeDrop();
    }

    private List<QueryEntry> listTrials(CatalogSnapshot snapshot) {
        return version.listRepairs(snapshot).stream()
                .filter(repair -> repair.isTrialRepair())
                .toList();
    }

    private CompletableFuture<Boolean> deleteTrials(List<QueryEntry> trials) {
        return committer.commitDraft(draft -> {
            trials.forEach(trial -> VersionEntries.deleteVersion(draft.getSnapshot(), trial, draft::deleteEntry));
            return CompletableFuture.completedFuture(true);
        });
    }

    private <T> void continueAfter(CompletableFuture<T> future, Consumer<T> continuation) {
        Futures.addCallbacks(
                future,
                value -> endpoint.scheduler().execute(() -> {
                    if (!isCancelled) {
                        continuation.accept(value);
                    }
                }),
                error -> {
                    LOG.debug("Cannot find the streams of query {}: {}", version.name(), error.getMessage());
                    cancel();
                });
    }
}

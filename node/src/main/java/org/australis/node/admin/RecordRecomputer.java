package org.australis.node.admin;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.catalog.metadata.VersionState;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.LostRecordHandler;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes a span of a record that no replica has. A repair is a temporary query with the version's plan, from which the
 * replicas fetch the span. It is created only where the retained input yields the same output. See journal/bugs/K2-record-repair.md.
 */
public final class RecordRecomputer implements LostRecordHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RecordRecomputer.class);

    /** A {@link StreamCountSearch} can determine hundreds of spans, and each needs a repair of its own. */
    private static final int MAX_PARTIAL_REPAIR_COUNT = 8;

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private final Map<Long, StreamCountSearch> searchesByVersionId = new HashMap<>();
    private boolean isCommitting;

    public RecordRecomputer(Endpoint endpoint, ReplicatedCatalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        committer = new DraftCommitter(catalog, endpoint.scheduler());
    }

    @Override
    public long requestRepair(QueryEntry version, Span lostSpan, StoredRecord stored) {
        if (isLostRepair(version, lostSpan)) {
            // The replicas of the record then request another one.
            deleteRepair(version);
            return lostSpan.from();
        }
        Span span = findRecomputableSpan(new CatalogDraft(catalog.getSnapshot()), version, lostSpan);
        if (span != null && !version.lacksStreamCounts()) {
            tryCommit(version, draft -> putRepair(draft, version, lostSpan));
            return span.from();
        }
        if (span != null) {
            StreamCountSearch search = findOrStartSearch(version, stored);
            if (!search.isFinished()) {
                return span.from();
            }
            List<Integer> streamCounts = search.getStreamCounts();
            for (Span determinedSpan : search.listDeterminedSpans(lostSpan)) {
                Span part = findRecomputableSpan(new CatalogDraft(catalog.getSnapshot()), version, determinedSpan);
                if (streamCounts != null && part != null) {
                    if (version.listRepairs(catalog.getSnapshot()).size() < MAX_PARTIAL_REPAIR_COUNT) {
                        tryCommit(
                                version,
                                draft -> putRepair(
                                        draft,
                                        version,
                                        determinedSpan,
                                        new QueryEntry.RepairStreams(streamCounts, false)));
                    }
                    return part.from();
                }
            }
        }
        // A later version serves the output after the boundary.
        return Math.clamp(version.span().to(), lostSpan.from(), lostSpan.to());
    }

    @Override
    public void deleteRepair(QueryEntry repair) {
        tryCommit(repair, draft -> VersionEntries.deleteVersion(draft.getSnapshot(), repair, draft::deleteEntry));
    }

    /**
     * Returns whether {@code entry} is a recomputation that had finished, and whose result overlaps {@code lostSpan}. One that ends at
     * {@code Timestamps.END} counts as finished, because {@link VersionTransitions} never ends it.
     */
    private static boolean isLostRepair(QueryEntry entry, Span lostSpan) {
        VersionState.Ended recordEnd = entry.findRecordEnd();
        return entry.isRepair()
                && !entry.continuesFailedVersion()
                && (recordEnd == null ? entry.span().to() == Timestamps.END : !recordEnd.endsAtFailure())
                && lostSpan.from() < entry.span().to()
                && lostSpan.to() > entry.span().from();
    }

    private StreamCountSearch findOrStartSearch(QueryEntry version, StoredRecord stored) {
        StreamCountSearch search = searchesByVersionId.get(version.id());
        if (search == null || !search.isValidFor(stored)) {
            if (search != null) {
                search.cancel();
            }
            search = new StreamCountSearch(endpoint, catalog, committer, version, stored);
            searchesByVersionId.put(version.id(), search);
            search.start();
        }
        return search;
    }

    private void tryCommit(QueryEntry entry, Consumer<CatalogDraft> editor) {
        if (isCommitting) {
            return;
        }
        isCommitting = true;
        Futures.addCallbacks(
                committer.commitDraft(draft -> {
                    editor.accept(draft);
                    return CompletableFuture.completedFuture(true);
                }),
                _ -> isCommitting = false,
                error -> {
                    isCommitting = false;
                    LOG.debug("Cannot change the repairs of query {}: {}", entry.name(), error.getMessage());
                });
    }

    static void putRepair(CatalogDraft draft, QueryEntry version, Span lostSpan) {
        putRepair(draft, version, lostSpan, null);
    }

    private static void putRepair(
            CatalogDraft draft,
            QueryEntry requestedVersion,
            Span lostSpan,
            QueryEntry.@Nullable RepairStreams streams) {
        QueryEntry version = draft.getSnapshot().find(QueryEntry.KIND, requestedVersion.name());
        if (version == null || version.id() != requestedVersion.id()) {
            return;
        }
        Span span = findRecomputableSpan(draft, version, lostSpan);
        if (span != null && (streams != null || !version.lacksStreamCounts())) {
            putRepairEntries(draft, version, span, streams);
            LOG.warn("Recomputing {} of query {}, of which no replica has an intact copy", span, version.name());
        }
    }

    /** Puts a repair of exactly {@code span} and returns it. Without {@code streams}, it reads those that the catalog has for {@code version}. */
    static QueryEntry putRepairEntries(
            CatalogDraft draft, QueryEntry version, Span span, QueryEntry.@Nullable RepairStreams streams) {
        version.plan().scans().forEach(scan -> draft.requireUnchanged(TrimLimitEntry.KIND, scan.table()));
        // A concurrent new stream can end the version, or start within the span.
        draft.requireUnchanged(QueryEntry.KIND, version.name());
        version.plan().scans().forEach(scan -> draft.requireUnchanged(TableEntry.KIND, scan.table()));

        // The nodes of a released version's earlier stages may have been removed.
        List<QueryEntry.StageAssignment> stages = version.holdsInput()
                ? version.stages()
                : version.stages().stream()
                        .map(stage -> new QueryEntry.StageAssignment(
                                stage.deadlineNanos(),
                                Collections.nCopies(stage.replicasByPartition().size(), version.listOutputNodes())))
                        .toList();
        QueryEntry repair = version.withStages(stages)
                .createRepair(
                        draft.allocateQueryId(),
                        version,
                        new VersionSpan(
                                "",
                                VersionPlanner.computeInputFrom(version.plan(), span.from()),
                                span.from(),
                                span.to(),
                                true),
                        streams);
        draft.putCompanionEntry(QueryEntry.KIND, repair.name(), repair);

        return repair;
    }

    /** Returns the time from which the retained input yields the record of {@code version}, or {@code Timestamps.END}. */
    static long findEarliestTime(CatalogSnapshot snapshot, QueryEntry version) {
        long earliestStart = Timestamps.add(
                InputTimes.findTrimLimit(snapshot, version.plan()),
                version.plan().startLookback());
        return earliestStart > version.start() && VersionPlanner.hasUnboundedLookback(version.plan())
                ? Timestamps.END
                : Math.max(
                        version.computeRecordStart(),
                        VersionPlanner.computeEarliestBoundary(version.start(), version.plan(), earliestStart));
    }

    /** Returns the first part of {@code lostSpan} that is in the record, has no repair yet and can be computed exactly. */
    private static @Nullable Span findRecomputableSpan(CatalogDraft draft, QueryEntry version, Span lostSpan) {
        if (version.isRepair() && !version.continuesFailedVersion()) {
            return null;
        }
        long from = Math.max(lostSpan.from(), findEarliestTime(draft.getSnapshot(), version));
        long to = Math.min(lostSpan.to(), version.span().to());
        if (from >= to) {
            return null;
        }
        SpanSet repairSpans = new SpanSet();
        version.listRepairs(draft.getSnapshot()).stream()
                .filter(repair -> !repair.isTrialRepair())
                .forEach(repair ->
                        repairSpans.add(repair.span().from(), repair.span().to()));
        return repairSpans.findGaps(from, to).stream().findFirst().orElse(null);
    }
}

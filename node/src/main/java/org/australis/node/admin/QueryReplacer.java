package org.australis.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;

/** Replaces a running query: it plans the new version, fences the old one, and records both in one draft. */
final class QueryReplacer {
    /**
     * The arguments of {@link VersionPlanner#putContinuation}. It names the entries, since a cancellation can still shorten their spans.
     *
     * @param requestedBoundary the earliest boundary that the statement's start allows, or {@code Timestamps.BEGINNING}
     */
    private record Continuation(
            String versionName, String failedName, QueryEntry candidate, long recordEnd, long requestedBoundary) {}

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;

    private final ExpiredInput expiredInput;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;

    /** {@code statusFetcher} returns the fragments of a node. */
    QueryReplacer(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.statusFetcher = statusFetcher;
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.expiredInput = new ExpiredInput(endpoint.scheduler(), catalog, new PartitionCaller(endpoint, catalog));
    }

    /** Returns the statement's message. Planning comes first, since a fence delays the stable output of all readers of its partitions. */
    CompletableFuture<String> replaceQuery(
            Statement.CreateQuery statement, QueryEntry oldVersion, CatalogDraft draft, Set<String> unreachableNodes) {

        QueryCreator creator = new QueryCreator(draft, endpoint.config(), unreachableNodes);
        return endpoint.scheduler()
                .offload(() -> creator.planReplacement(statement, oldVersion))
                .thenCompose(candidate -> putSuccessor(statement, oldVersion, candidate, draft));
    }

    private static boolean losesState(QueryEntry oldVersion, QueryEntry candidate) {
        return candidate.start() > oldVersion.start()
                && candidate.plan().hasStartDependentState()
                && !hasRequestedStart(candidate);
    }

    private CompletableFuture<String> putSuccessor(
            Statement.CreateQuery statement, QueryEntry oldVersion, QueryEntry candidate, CatalogDraft draft) {
        if (statement.options().boundary().isEmpty()) {
            requireNoRestoreHold(draft.getSnapshot(), statement, oldVersion);
        }
        return reserveStartAfterFailure(draft, oldVersion, candidate)
                .thenCompose(start -> replaceVersions(statement, oldVersion, candidate, start, draft))
                .thenApply(boundary -> {
                    // The old version runs again up to the boundary, which makes its record durable.
                    draft.deleteFailures(oldVersion);
                    return boundary == Timestamps.END
                            ? "continued the failed versions of query " + oldVersion.name()
                                    + "; its latest version is unchanged, since its input is at the end"
                            : "replaced query " + oldVersion.name() + " at " + Timestamps.format(boundary);
                });
    }

    static void requireNoRestoreHold(CatalogSnapshot snapshot, Statement statement, QueryEntry query) {
        if (snapshot.find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME) != null) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.CONFLICT,
                            "the cluster has been restored, so subscribers may have stable rows of query "
                                    + query.name()
                                    + " beyond its restored input; to repeat a replacement, give the boundary that its reply named;"
                                    + " otherwise run 'australis nodes release', and let the sources continue first");
        }
    }

    /** Replaces a query without a failed producer at a {@code fence} of its {@link #listFencedVersions}, and returns the boundary. */
    static long replaceRunningVersion(
            CatalogDraft draft,
            Statement.CreateQuery statement,
            QueryEntry latest,
            QueryEntry planned,
            QueryFence fence) {
        QueryEntry candidate =
                planned.withStart(resolveStart(statement, planned.plan(), resolveEarliestStart(draft, planned.plan())));
        requireRetainedHistory(draft, latest, candidate);
        return putVersionsAfterCancellation(
                draft,
                latest,
                candidate,
                fence,
                Timestamps.END,
                listFencedVersions(draft.getSnapshot(), latest).size() > 1,
                false);
    }

    static List<QueryEntry> listFencedVersions(CatalogSnapshot snapshot, QueryEntry latest) {
        return latest.listVersions(snapshot).stream()
                .filter(version -> version.id() == latest.id() || !version.dropped())
                .toList();
    }

    private CompletableFuture<Long> replaceVersions(
            Statement.CreateQuery statement,
            QueryEntry latest,
            QueryEntry planned,
            long startAfterFailure,
            CatalogDraft draft) {
        QueryEntry successor = planned.withStart(resolveStart(statement, planned.plan(), startAfterFailure));
        // The option boundary applies only to the latest version.
        QueryEntry continuationCandidate = successor.withSpan(
                new VersionSpan("", planned.span().inputFrom(), Timestamps.BEGINNING, Timestamps.END, false));
        return planContinuations(statement, latest, continuationCandidate, startAfterFailure, draft)
                .thenCompose(continuations -> replaceLatestVersion(
                                statement, latest, successor, !continuations.isEmpty(), draft)
                        .thenApply(boundary -> {
                            continuations.forEach(continuation -> putContinuation(draft, continuation));
                            return boundary;
                        }));
    }

    /** Returns the boundary, or {@code Timestamps.END} if only a continuation is left to compute. */
    private CompletableFuture<Long> replaceLatestVersion(
            Statement.CreateQuery statement,
            QueryEntry oldVersion,
            QueryEntry candidate,
            boolean hasContinuation,
            CatalogDraft draft) {
        return Futures.prefixError(
                findRecordEnd(statement, draft.getSnapshot(), oldVersion).thenCompose(recordEnd -> {
                    requireNoGap(statement, draft, oldVersion, candidate, recordEnd);
                    requireRetainedHistory(draft, oldVersion, candidate);
                    return putVersions(draft, oldVersion, candidate, recordEnd, hasContinuation);
                }),
                statement.position().toString());
    }

    /** Does nothing if the failed version has been cancelled, or if only the statement's start excludes the new SQL from its span. */
    private static void putContinuation(CatalogDraft draft, Continuation continuation) {
        QueryEntry version = draft.getSnapshot().get(QueryEntry.KIND, continuation.versionName());
        QueryEntry failed = draft.getSnapshot().get(QueryEntry.KIND, continuation.failedName());
        QueryEntry candidate = continuation.candidate();
        boolean isPostponed = continuation.requestedBoundary() >= failed.span().to()
                && VersionPlanner.computeEarliestBoundary(draft.getSnapshot(), version, candidate)
                        < failed.span().to();
        if (!failed.dropped() && !isPostponed) {
            VersionPlanner.putContinuation(draft, version, failed, candidate, continuation.recordEnd());
        }
    }

    /** Plans to give the rest of the span of each replaced version that has failed to the SQL of {@code candidate}. */
    private CompletableFuture<List<Continuation>> planContinuations(
            Statement.CreateQuery statement,
            QueryEntry latest,
            QueryEntry candidate,
            long earliestStart,
            CatalogDraft draft) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        return Futures.collectAll(latest.listVersions(snapshot).stream()
                        .filter(version -> version.id() != latest.id())
                        .flatMap(version -> Stream.concat(
                                        Stream.of(version), version.listUnfinishedContinuations(snapshot).stream())
                                .filter(entry -> hasFailed(snapshot, entry))
                                .map(failed ->
                                        planContinuation(statement, version, failed, candidate, earliestStart, draft)))
                        .toList())
                .thenApply(continuations ->
                        continuations.stream().flatMap(Optional::stream).toList());
    }

    /** Plans nothing if {@code failed} cannot tell how much it has delivered, since other SQL could then change stable rows. */
    private CompletableFuture<Optional<Continuation>> planContinuation(
            Statement.CreateQuery statement,
            QueryEntry version,
            QueryEntry failed,
            QueryEntry candidate,
            long earliestStart,
            CatalogDraft draft) {
        if (candidate.plan().schema().size() != version.plan().schema().size()) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.CONFLICT,
                            "an earlier version of query " + candidate.name() + " has failed, and only SQL with its "
                                    + version.plan().schema().size()
                                    + " columns could continue it; resume the query first");
        }
        QueryEntry extended = candidate.withStart(earliestStart);
        return RecordReplicas.fetchStatusesAfterSync(endpoint, failed, statusFetcher)
                .thenApply(outputs -> {
                    long recordEnd = computeRecordEnd(QueryFailures.read(draft.getSnapshot(), failed), outputs);
                    if (recordEnd == Timestamps.END) {
                        requireReachableBoundary(
                                QueryFailures.read(draft.getSnapshot(), failed),
                                candidate,
                                failed.span().to());
                        return Optional.empty();
                    }
                    if (!(statement.options().start() instanceof StartOption.At)) {
                        RecordReplicas.requireNoPendingOutput(failed, outputs, recordEnd);
                    }
                    requireNoGap(statement, draft, failed, extended, recordEnd);
                    requireRetainedHistory(draft, version, extended);
                    long requestedBoundary = statement.options().start() instanceof StartOption.At
                            ? VersionPlanner.computeEarliestBoundary(draft.getSnapshot(), version, candidate)
                            : Timestamps.BEGINNING;
                    return Optional.of(
                            new Continuation(version.name(), failed.name(), extended, recordEnd, requestedBoundary));
                });
    }

    /** Continues a version that has not failed with {@code plan}, which has the same scans and stages. Returns the boundary. */
    CompletableFuture<Long> replacePlan(QueryEntry oldVersion, QueryPlan plan, CatalogDraft draft) {
        QueryEntry candidate = QueryRecoverer.removeAddedReplicas(draft.getSnapshot(), oldVersion)
                .createSuccessor(draft.allocateQueryId(), plan)
                .withStart(resolveEarliestStart(draft, plan))
                .withScans(oldVersion.scans().stream()
                        .map(scan -> new QueryEntry.ScanAssignment(scan.deadlineNanos(), Long.MAX_VALUE))
                        .toList());
        for (DisplacementEntry entry : draft.getSnapshot().list(DisplacementEntry.KIND)) {
            if (entry.queryId() == oldVersion.id()) {
                DisplacementEntry inherited = new DisplacementEntry(
                        candidate.name(),
                        candidate.id(),
                        entry.stage(),
                        entry.partition(),
                        entry.node(),
                        entry.homeRegion());
                draft.putCompanionEntry(DisplacementEntry.KIND, inherited.toName(), inherited);
            }
        }
        return QueryFence.editAtFence(
                endpoint,
                catalog,
                draft,
                List.of(oldVersion),
                fence -> putVersionsAtFence(draft, oldVersion, candidate, fence));
    }

    /**
     * Returns the end of a failed version's record, or {@code Timestamps.END} if it is unknown. The last stage knows it best:
     * another fragment may be unable to reach the frontier of the failed one. With the option boundary, the statement asserts that
     * no unknown output follows.
     */
    private CompletableFuture<Long> findRecordEnd(
            Statement.CreateQuery statement, CatalogSnapshot snapshot, QueryEntry version) {
        QueryFailures failures = QueryFailures.read(snapshot, version);
        if (failures.findQueryFailure() == null) {
            return CompletableFuture.completedFuture(Timestamps.END);
        }
        return RecordReplicas.fetchStatuses(version, statusFetcher).thenApply(outputs -> {
            long recordEnd = computeRecordEnd(failures, outputs);
            if (recordEnd == Timestamps.END && statement.options().boundary().isPresent()) {
                recordEnd = computeReachedEnd(
                        outputs, Math.max(version.computeRecordStart(), failures.findFailedFrontier()));
            }
            if (recordEnd != Timestamps.END && !(statement.options().start() instanceof StartOption.At)) {
                RecordReplicas.requireDeliveredOutput(version, outputs, recordEnd);
            }
            return recordEnd;
        });
    }

    private static long computeRecordEnd(QueryFailures failures, List<FragmentStatus> outputs) {
        QueryEntry version = failures.query();
        long finalCount = outputs.stream()
                .filter(output -> output.hasStopped() && output.frontierFinal())
                .count();
        return finalCount == version.listOutputNodes().size()
                ? computeReachedEnd(outputs, version.computeRecordStart())
                : failures.findRecordEnd();
    }

    private static long computeReachedEnd(List<FragmentStatus> outputs, long minEnd) {
        return outputs.stream().mapToLong(FragmentStatus::stableFrontier).reduce(minEnd, Math::max);
    }

    /** Returns the earliest start of {@code candidate} as the successor of a failed version, which may be behind the trim limit. */
    private CompletableFuture<Long> reserveStartAfterFailure(
            CatalogDraft draft, QueryEntry latest, QueryEntry candidate) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        long start = resolveEarliestStart(draft, candidate.plan());
        return start > QueryIdentityEntry.resolveStart(snapshot, latest)
                        && Redeployment.hasFailedProducer(snapshot, latest)
                ? expiredInput
                        .reserveEarliestStart(draft, candidate)
                        .thenApply(reservedStart -> Math.min(start, reservedStart))
                : CompletableFuture.completedFuture(start);
    }

    /** A requested start may precede the trim limit if its input is reserved, which holds from {@code earliestStart} on. */
    private static long resolveStart(Statement.CreateQuery statement, QueryPlan plan, long earliestStart) {
        if (!(statement.options().start() instanceof StartOption.At option)) {
            return earliestStart;
        }
        long retainedFrom = Timestamps.add(earliestStart, -plan.startLookback());
        return statement
                .position()
                .locateErrors(() -> InputTimes.requireRetainedStart(option.timestamp(), earliestStart, retainedFrom));
    }

    private static long resolveEarliestStart(CatalogDraft draft, QueryPlan plan) {
        return new InputTimes().resolveStart(new StartOption.Earliest(), plan, draft);
    }

    private static boolean hasRequestedStart(QueryEntry candidate) {
        return candidate.span().inputFrom() != Timestamps.BEGINNING;
    }

    private static boolean hasFailed(CatalogSnapshot snapshot, QueryEntry version) {
        return QueryFailures.read(snapshot, version).findQueryFailure() != null;
    }

    /** A version that can be resumed is replaced after the end of its record only if the statement gives a start. */
    private static void requireNoGap(
            Statement.CreateQuery statement,
            CatalogDraft draft,
            QueryEntry oldVersion,
            QueryEntry candidate,
            long recordEnd) {
        FailureEntry failure =
                QueryFailures.read(draft.getSnapshot(), oldVersion).findQueryFailure();
        long boundary = VersionPlanner.computeEarliestBoundary(draft.getSnapshot(), oldVersion, candidate);
        if (boundary > recordEnd
                && failure != null
                && failure.cause() == FailureEntry.Cause.ERROR
                && !(statement.options().start() instanceof StartOption.At)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the record of query " + oldVersion.name() + " ends at " + Timestamps.format(recordEnd)
                            + ", but the retained input lets the new SQL begin only at " + Timestamps.format(boundary)
                            + "; repeat the statement if an ingest member is down or copying, resume the query first,"
                            + (oldVersion.start()
                                                    > Math.max(
                                                            candidate.start(),
                                                            QueryIdentityEntry.resolveStart(
                                                                    draft.getSnapshot(), oldVersion))
                                            && VersionPlanner.hasUnboundedLookback(candidate.plan())
                                    ? " give a start before the failed version's, "
                                            + Timestamps.format(oldVersion.start()) + ","
                                    : "")
                            + " or accept the gap with start = '"
                            + Timestamps.format(resolveEarliestStart(draft, candidate.plan())) + "'");
        }
    }

    /** State that depends on trimmed input is reset only if the statement gives a start, or if {@code oldVersion} has lost it. */
    private static void requireRetainedHistory(CatalogDraft draft, QueryEntry oldVersion, QueryEntry candidate) {
        FailureEntry failure =
                QueryFailures.read(draft.getSnapshot(), oldVersion).findQueryFailure();
        if (losesState(oldVersion, candidate) && (failure == null || failure.cause() == FailureEntry.Cause.ERROR)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the new SQL of query " + oldVersion.name()
                            + " has a SESSION, CLUSTER, THROTTLE, LAG or ROWS that needs all input since "
                            + Timestamps.format(oldVersion.start())
                            + ", of which some has expired; give a start of at least "
                            + Timestamps.format(candidate.start())
                            + " to accept that these operators ignore the rows before it");
        }
    }

    /** A failed version with a known {@code recordEnd} is continued without a gap. It needs a fence only to be cancelled. */
    private CompletableFuture<Long> putVersions(
            CatalogDraft draft, QueryEntry oldVersion, QueryEntry candidate, long recordEnd, boolean hasContinuation) {
        List<QueryEntry> fencedVersions = listFencedVersions(draft.getSnapshot(), oldVersion);
        boolean mayCancel = fencedVersions.size() > 1;
        if (recordEnd != Timestamps.END && (!mayCancel || recordEnd > oldVersion.computeRecordStart())) {
            return endpoint.scheduler()
                    .offload(() -> VersionPlanner.putVersions(draft, oldVersion, candidate, recordEnd));
        }
        return QueryFence.editAtFence(
                endpoint,
                catalog,
                draft,
                fencedVersions,
                fence -> putVersionsAfterCancellation(
                        draft, oldVersion, candidate, fence, recordEnd, mayCancel, hasContinuation));
    }

    private static long putVersionsAfterCancellation(
            CatalogDraft draft,
            QueryEntry oldVersion,
            QueryEntry candidate,
            QueryFence fence,
            long recordEnd,
            boolean cancelsScheduledVersions,
            boolean hasContinuation) {
        QueryEntry predecessor = cancelsScheduledVersions
                ? ScheduledVersions.cancelVersions(draft, oldVersion, candidate, fence)
                : oldVersion;
        // A cancellation brings back the start of an earlier version.
        requireRetainedHistory(draft, predecessor, candidate);
        long knownEnd = predecessor.dropped() ? predecessor.computeRecordStart() : recordEnd;
        if (knownEnd != Timestamps.END) {
            return VersionPlanner.putVersions(draft, predecessor, candidate, knownEnd);
        }
        if (hasContinuation && hasOnlyClosedStreams(draft.getSnapshot(), oldVersion, fence)) {
            return Timestamps.END;
        }
        QueryFailures failures = QueryFailures.read(draft.getSnapshot(), oldVersion);
        long boundary = putVersionsAtFence(draft, oldVersion, candidate, fence);
        requireReachableBoundary(failures, candidate, boundary);
        return boundary;
    }

    /** A failed version with an unknown record end gets a {@code boundary} after its failure only if the statement gives a start. */
    private static void requireReachableBoundary(QueryFailures failures, QueryEntry candidate, long boundary) {
        FailureEntry failure = failures.findQueryFailure();
        long failedFrontier = Math.max(failures.query().computeRecordStart(), failures.findFailedFrontier());
        if (failure != null
                && failure.cause() == FailureEntry.Cause.ERROR
                && boundary > failedFrontier
                && !hasRequestedStart(candidate)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "query " + failures.query().name() + " has failed at " + Timestamps.format(failedFrontier)
                            + ", but a replica that has since restarted or moved may have delivered later rows, so the new SQL can begin only at "
                            + Timestamps.format(boundary)
                            + "; resume the query with more memory first, give boundary = '"
                            + Timestamps.format(failedFrontier)
                            + "' if no subscriber has received stable output after that time, or give a start to accept the gap");
        }
    }

    static boolean hasOnlyClosedStreams(CatalogSnapshot snapshot, QueryEntry version, QueryFence fence) {
        return !QueryFence.hasEmptyScan(snapshot, version) && !fence.limitsQuery(snapshot, version);
    }

    private static long putVersionsAtFence(
            CatalogDraft draft, QueryEntry oldVersion, QueryEntry candidate, QueryFence fence) {
        boolean hasEmptyScan = QueryFence.hasEmptyScan(draft.getSnapshot(), oldVersion);
        if (hasOnlyClosedStreams(draft.getSnapshot(), oldVersion, fence)) {
            throw createRefusal(oldVersion, "all of its streams are closed, so its record has ended");
        }
        long recordStart = oldVersion.computeRecordStart();
        // A requested boundary may precede the latest input.
        long fenceTime = candidate.span().to() == Timestamps.END
                ? fence.computeBoundary(draft.getSnapshot(), oldVersion)
                : fence.findOutputLimit(draft.getSnapshot(), oldVersion).orElse(recordStart);
        long boundary = VersionPlanner.putVersions(
                draft, oldVersion, candidate, hasEmptyScan ? recordStart : Math.max(recordStart, fenceTime));
        if (hasEmptyScan && boundary > recordStart) {
            throw createRefusal(
                    oldVersion,
                    "one of its inputs has no stream, so its record cannot reach " + Timestamps.format(boundary));
        }

        return boundary;
    }

    private static AustralisException createRefusal(QueryEntry query, String cause) {
        return new AustralisException(
                AustralisException.Code.CONFLICT,
                "query " + query.name() + " cannot be replaced: " + cause + "; use another name, or DROP QUERY "
                        + query.name() + " PURGE");
    }
}

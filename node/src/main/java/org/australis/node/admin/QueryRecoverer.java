package org.australis.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReferenceSwitch;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.sql.statement.StartOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes a query of which one fragment has lost the state of all replicas. A new version with the same plan continues
 * from the end of the surviving record. Its output equals that of the old version, so it needs no fence. Where the input
 * has been trimmed, it begins later, and the gap is an error for subscribers. Also deletes obsolete failure entries.
 */
final class QueryRecoverer {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRecoverer.class);

    private final DraftCommitter committer;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;

    /** {@code statusFetcher} returns the fragments of a node. */
    QueryRecoverer(
            Scheduler scheduler,
            ReplicatedCatalog catalog,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {

        this.statusFetcher = statusFetcher;
        committer = new DraftCommitter(catalog, scheduler);
    }

    static boolean hasObsoleteFailures(CatalogSnapshot snapshot) {
        return !snapshot.list(FailureEntry.KIND).isEmpty()
                && !listObsoleteEntries(snapshot).isEmpty();
    }

    /** Recovers the first version that is lost in the leader's catalog. */
    CompletableFuture<Boolean> recoverVersion() {
        return committer.commitDraft(this::editDraft);
    }

    private CompletableFuture<Boolean> editDraft(CatalogDraft draft) {
        listObsoleteEntries(draft.getSnapshot()).forEach(entry -> draft.deleteEntry(FailureEntry.KIND, entry.toName()));
        List<QueryEntry> lostVersions =
                VersionTransitions.listDueVersions(VersionTransitions.Action.RECOVER, draft.getSnapshot());
        if (lostVersions.isEmpty()) {
            return CompletableFuture.completedFuture(true);
        }
        QueryEntry version = lostVersions.getFirst();
        if (version.span().to() != Timestamps.END || version.isRepair()) {
            putRecordEnd(draft, version, Timestamps.END);

            return CompletableFuture.completedFuture(true);
        }
        return RecordReplicas.fetchStatuses(version, statusFetcher).thenApply(outputs -> {
            recomputeQuery(
                    draft,
                    version,
                    outputs.stream()
                            .mapToLong(FragmentStatus::checkpointTime)
                            .reduce(version.computeRecordStart(), Math::max));
            return true;
        });
    }

    private static void recomputeQuery(CatalogDraft draft, QueryEntry version, long recordEnd) {
        List<FailureEntry> failures =
                QueryFailures.read(draft.getSnapshot(), version).listReplicaFailures();
        long retainedFrom =
                failures.stream().mapToLong(FailureEntry::retainedFrom).reduce(Timestamps.BEGINNING, Math::max);
        long earliestStart = Timestamps.add(
                Math.max(retainedFrom, findEarliestJoinTime(draft.getSnapshot(), version)),
                version.plan().startLookback());
        // The version has held its input below the trim limit. If a partition has less than retainedFrom, the successor
        // is recomputed too.
        if (retainedFrom == Timestamps.BEGINNING || VersionPlanner.hasUnboundedLookback(version.plan())) {
            earliestStart = Math.max(
                    earliestStart, new InputTimes().resolveStart(new StartOption.Earliest(), version.plan(), draft));
        }
        if (earliestStart > version.start() && VersionPlanner.hasUnboundedLookback(version.plan())) {
            String reason = "query " + version.name() + " failed: every replica of a stage has lost its state, which"
                    + " cannot be recomputed because input before " + Timestamps.format(earliestStart)
                    + " is trimmed; run CREATE OR REPLACE QUERY to continue from the present";
            failures.forEach(entry -> draft.putEntry(
                    FailureEntry.KIND,
                    entry.toName(),
                    entry.withCause(FailureEntry.Cause.STATE_UNRECOVERABLE, reason)));
            return;
        }
        long boundary =
                VersionPlanner.putVersions(draft, version, createSuccessor(draft, version, earliestStart), recordEnd);
        putRecordEnd(draft, version.markReplaced(boundary), boundary);
        LOG.warn(
                "Recomputing query {} from {}, after the loss of a stage's state",
                version.name(),
                Timestamps.format(boundary));
    }

    /** Returns the time from which the reference rows of {@code version} are stored. A reload deletes those below the trim limit. */
    private static long findEarliestJoinTime(CatalogSnapshot snapshot, QueryEntry version) {
        long earliestTime = Timestamps.BEGINNING;
        for (String table : version.plan().referenceTables()) {
            List<ReferenceSwitch> switches = version.listReferenceSwitches(table);
            for (int index = 1; index < switches.size(); index++) {
                long generation = switches.get(index - 1).generation();
                if (ReferenceTableEntry.findGeneration(snapshot, table, generation) == null) {
                    earliestTime = Math.max(earliestTime, switches.get(index).from());
                }
            }
        }
        return earliestTime;
    }

    static void putRecordEnd(CatalogDraft draft, QueryEntry version, long end) {
        draft.putState(
                version, version.createRecordEnd(draft.getSnapshot(), end).withEndAtFailure(version.isRepair()));
    }

    /** Returns a candidate for {@link VersionPlanner#putVersions} with the plan and placement of {@code version}. */
    private static QueryEntry createSuccessor(CatalogDraft draft, QueryEntry version, long earliestStart) {
        return removeAddedReplicas(draft.getSnapshot(), version)
                .createSuccessor(draft.allocateQueryId(), version.plan())
                .withStart(earliestStart)
                .withSpan(new VersionSpan("", Timestamps.BEGINNING, Timestamps.BEGINNING, Timestamps.END, true));
    }

    /** Returns the version without the extra replicas of its unfinished replacements. */
    static QueryEntry removeAddedReplicas(CatalogSnapshot snapshot, QueryEntry version) {
        QueryEntry result = version;
        for (ReplacementEntry entry : snapshot.list(ReplacementEntry.KIND)) {
            if (entry.queryId() == version.id()) {
                List<String> replicas = new ArrayList<>(version.listReplicas(entry.stage(), entry.partition()));
                replicas.remove(entry.newNode());
                result = result.replaceReplicas(entry.stage(), entry.partition(), replicas);
            }
        }
        return result;
    }

    /** An evicted node's entry stays while its fragment needs another node, so that it is not chosen again. */
    private static List<FailureEntry> listObsoleteEntries(CatalogSnapshot snapshot) {
        List<FailureEntry> obsolete = new ArrayList<>(snapshot.list(FailureEntry.KIND));
        for (QueryEntry version : snapshot.list(QueryEntry.KIND)) {
            for (FailureEntry failure : QueryFailures.read(snapshot, version).listReplicaFailures()) {
                obsolete.removeIf(entry -> !version.dropped()
                        && entry.queryId() == version.id()
                        && entry.isOfFragment(failure.stage(), failure.partition()));
            }
        }
        return obsolete;
    }
}

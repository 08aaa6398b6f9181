package org.australis.node.admin;

import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.RestoreEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.sql.QueryPlanner;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks each query that an earlier planner created, and replaces it at a boundary if its SQL now has another plan. If that is
 * impossible, the query fails at a fence. It handles one query per round. See journal/bugs/K14-stored-plans.md.
 */
final class PlanUpgrader {
    private static final Logger LOG = LoggerFactory.getLogger(PlanUpgrader.class);

    private final Endpoint endpoint;
    private final Scheduler scheduler;
    private final ReplicatedCatalog catalog;

    private final DraftCommitter committer;
    private final QueryReplacer replacer;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;
    private int roundCount;

    /** {@code statusFetcher} returns the fragments of a node. */
    PlanUpgrader(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.catalog = catalog;

        this.statusFetcher = statusFetcher;
        scheduler = endpoint.scheduler();
        committer = new DraftCommitter(catalog, scheduler);
        replacer = new QueryReplacer(endpoint, catalog, statusFetcher);
    }

    /** Takes one step for one of the pending {@code queries}, in turn. */
    CompletableFuture<Boolean> upgradeNextQuery(List<QueryEntry> queries) {
        QueryEntry query = queries.get(Math.floorMod(roundCount++, queries.size()));
        return Futures.prefixError(
                QueryNodes.fetchFragments(query, statusFetcher)
                        .thenCompose(nodes -> commitChange(query, draft -> upgradeQuery(draft, query, nodes)))
                        .exceptionallyCompose(error -> recordRefusal(query, Futures.unwrapError(error))),
                "query " + query.name());
    }

    /** Runs {@code editor} unless {@code query} has changed or is no longer pending. */
    private CompletableFuture<Boolean> commitChange(
            QueryEntry query, Function<CatalogDraft, CompletableFuture<Boolean>> editor) {
        return committer.commitDraft(draft -> {
            QueryEntry current = draft.getSnapshot().find(QueryEntry.KIND, query.name());
            return current != null
                            && current.id() == query.id()
                            && current.scans().equals(query.scans())
                            && current.stages().equals(query.stages())
                            && isPending(draft.getSnapshot(), current)
                    ? editor.apply(draft)
                    : CompletableFuture.completedFuture(false);
        });
    }

    private CompletableFuture<Boolean> recordRefusal(QueryEntry query, AustralisException error) {
        if (error.code() == AustralisException.Code.UNAVAILABLE) {
            throw error;
        }
        PlanComparison refusal = PlanComparison.requireStatement(String.valueOf(error.getMessage()));
        return commitChange(query, draft -> CompletableFuture.completedFuture(putCheck(draft, query, refusal)));
    }

    private CompletableFuture<Boolean> upgradeQuery(CatalogDraft draft, QueryEntry query, QueryNodes nodes) {
        if (!isChecked(draft.getSnapshot(), query)) {
            return scheduler.offload(() -> putVerdict(draft, nodes, checkPlan(draft, query, nodes)));
        }
        boolean needsStop = needsStop(draft.getSnapshot(), query);
        if (!needsStop && nodes.hasDuplicateState(draft.getSnapshot())) {
            return CompletableFuture.completedFuture(false);
        }
        return QueryFence.selectReachableVersions(endpoint, catalog, draft.getSnapshot(), List.of(query))
                .thenCompose(reachable -> {
                    if (reachable.isEmpty()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    return needsStop
                            ? QueryFence.editAtFence(
                                    endpoint, catalog, draft, List.of(query), fence -> putStop(draft, query, fence))
                            : scheduler
                                    .offload(() -> checkPlan(draft, query, nodes))
                                    .thenCompose(comparison -> replacePlan(draft, nodes, comparison));
                });
    }

    /** Records that every replica of the record has failed at {@code fence}, unless the query has ended. */
    private static boolean putStop(CatalogDraft draft, QueryEntry query, QueryFence fence) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        PlanCheckEntry check = Objects.requireNonNull(PlanCheckEntry.find(snapshot, query));
        OptionalLong limit = QueryFence.hasEmptyScan(snapshot, query)
                ? OptionalLong.of(Timestamps.BEGINNING)
                : fence.findOutputLimit(snapshot, query);
        draft.requireUnchanged(QueryEntry.KIND, query.name());
        draft.putCompanionEntry(PlanCheckEntry.KIND, PlanCheckEntry.formatName(query), check.markStopped());
        limit.ifPresent(time -> query.listOutputNodes().forEach(node -> {
            FailureEntry failure = new FailureEntry(
                    query.id(),
                    query.stages().size() - 1,
                    0,
                    node,
                    FailureEntry.Cause.ERROR,
                    "query " + query.name() + " has failed: " + check.problem(),
                    Math.max(query.computeRecordStart(), time),
                    true,
                    Timestamps.BEGINNING);
            draft.putCompanionEntry(FailureEntry.KIND, failure.toName(), failure);
        }));
        return true;
    }

    /** A restore may have undone a replacement, whose boundary only an operator knows. Any other one could change delivered rows. */
    private static PlanComparison checkPlan(CatalogDraft draft, QueryEntry query, QueryNodes nodes) {
        draft.requireUnchanged(RestoreEntry.KIND, RestoreEntry.NAME);
        PlanComparison comparison = PlanComparison.comparePlans(
                query,
                nodes.haveAllReplicasAnswered() && nodes.hasEndedStage(),
                draft.selectPlannedColumns(query.plan()));
        return comparison.replacement() != null
                        && draft.getSnapshot().find(RestoreEntry.KIND, RestoreEntry.NAME) != null
                ? PlanComparison.requireStatement(
                        "the cluster was restored, and may have lost the boundary of an earlier replacement")
                : comparison;
    }

    private CompletableFuture<Boolean> replacePlan(CatalogDraft draft, QueryNodes nodes, PlanComparison comparison) {
        QueryEntry query = nodes.query();
        QueryPlan plan = comparison.replacement();
        if (plan == null) {
            return CompletableFuture.completedFuture(putVerdict(draft, nodes, comparison));
        }
        return replacer.replacePlan(query, plan, draft).thenApply(boundary -> {
            LOG.info("Replacing the outdated plan of query {} at {}", query.name(), Timestamps.format(boundary));
            return true;
        });
    }

    /** A silent replica may have a stage that has ended alone, so only a problem is recorded without it. */
    private static boolean putVerdict(CatalogDraft draft, QueryNodes nodes, PlanComparison comparison) {
        return (nodes.haveAllReplicasAnswered() || !comparison.problem().isEmpty())
                && putCheck(draft, nodes.query(), comparison);
    }

    private static boolean putCheck(CatalogDraft draft, QueryEntry query, PlanComparison comparison) {
        if (!comparison.problem().isEmpty()) {
            LOG.warn("Query {} is outdated: {}", query.name(), comparison.problem());
        }
        draft.putCompanionEntry(PlanCheckEntry.KIND, PlanCheckEntry.formatName(query), comparison.toEntry());
        return true;
    }

    static boolean isPending(CatalogSnapshot snapshot, QueryEntry query) {
        if (query.dropped() || query.isRepair() || query.span().to() != Timestamps.END) {
            return false;
        }
        return !isChecked(snapshot, query)
                || needsStop(snapshot, query)
                || (Objects.requireNonNull(PlanCheckEntry.find(snapshot, query)).isReplaceable()
                        && QueryFailures.read(snapshot, query).findQueryFailure() == null);
    }

    private static boolean isChecked(CatalogSnapshot snapshot, QueryEntry query) {
        PlanCheckEntry check = PlanCheckEntry.find(snapshot, query);
        return check != null
                && check.plannerVersion() == QueryPlanner.VERSION
                && !(check.problem().isEmpty() && PlanComparison.hasEndedScan(query));
    }

    private static boolean needsStop(CatalogSnapshot snapshot, QueryEntry query) {
        PlanCheckEntry check = PlanCheckEntry.find(snapshot, query);
        return check != null
                && !check.problem().isEmpty()
                && !check.isReplaceable()
                && !check.isStopped()
                && QueryFailures.read(snapshot, query).findQueryFailure() == null;
    }
}

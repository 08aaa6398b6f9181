package org.australis.node.admin;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.QueryOwner;
import org.australis.catalog.metadata.QuerySettings;
import org.australis.catalog.metadata.ReferenceSwitch;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.catalog.placement.PlacementOptions;
import org.australis.catalog.placement.QueryPlacer;
import org.australis.catalog.placement.ScanStreams;
import org.australis.core.AustralisException;
import org.australis.core.AustralisException.Code;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.QueryPlanner;
import org.australis.sql.statement.QueryOptions;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.jspecify.annotations.Nullable;

/** Plans and places queries against a draft. It runs outside the event loop. */
final class QueryCreator {
    private final CatalogDraft draft;
    private final ClusterConfig config;
    private final Set<String> unreachableNodes;
    private @Nullable QueryPlacer placer;

    QueryCreator(CatalogDraft draft, ClusterConfig config, Set<String> unreachableNodes) {
        this.draft = draft;
        this.config = config;
        this.unreachableNodes = unreachableNodes;
    }

    /** Adds the query to the draft, and returns the statement's message. */
    String createQuery(Statement.CreateQuery statement, InputTimes inputTimes) {
        String name = statement.name();
        QueryEntry existing = draft.getSnapshot().find(QueryEntry.KIND, name);
        if (existing != null) {
            throw statement
                    .position()
                    .createError(
                            Code.CONFLICT,
                            existing.dropped()
                                    ? "the record of a dropped query named '" + name
                                            + "' is still kept; run DROP QUERY " + name + " PURGE first"
                                    : "a query named '" + name + "' already exists");
        }
        statement.position().locateErrors(() -> {
            ChangeConfirmer.requireConfirmedRelease(draft.getSnapshot(), QueryEntry.KIND, name);
            return name;
        });
        if (statement.options().boundary().isPresent()) {
            throw statement
                    .position()
                    .createError(
                            Code.CONFLICT,
                            "option boundary is given, but there is no query to replace under the name '" + name + "'");
        }
        QueryEntry query = planQuery(statement, statement.options().start(), inputTimes, null);
        statement.position().locateErrors(() -> {
            draft.putEntry(QueryEntry.KIND, name, query);
            draft.markPlanCurrent(query);
            List<KeyTolerance> tolerances =
                    statement.options().resolveKeyTolerances(query.plan().schema());
            if (!tolerances.isEmpty()) {
                draft.putEntry(
                        QueryIdentityEntry.KIND, name, new QueryIdentityEntry(query.id(), tolerances, query.start()));
            }
            return query;
        });
        return (query.plan().upsertLog() == null ? "created query " : "created materialized view ") + name
                + " with start " + Timestamps.format(query.start());
    }

    /** Plans the successor of {@code oldVersion}. Its start is the earliest that the trim limits allow, and its span has the option start and the range of allowed boundaries. */
    QueryEntry planReplacement(Statement.CreateQuery statement, QueryEntry oldVersion) {
        StartOption start = statement.options().start();
        QueryEntry query = planQuery(statement, new StartOption.Earliest(), new InputTimes(), oldVersion);
        return statement.position().locateErrors(() -> {
            VersionPlanner.requireCompatibleResult(oldVersion, query);
            if (!QueryIdentityEntry.resolveIdentity(draft.getSnapshot(), oldVersion)
                    .keyTolerances()
                    .equals(statement
                            .options()
                            .resolveKeyTolerances(query.plan().schema()))) {
                throw AustralisException.invalid("query " + oldVersion.name()
                        + " has other WITHIN tolerances in its key; its replacement needs the same option key");
            }
            long requestedStart = start instanceof StartOption.At(long timestamp) ? timestamp : Timestamps.BEGINNING;
            OptionalLong boundary = statement.options().boundary();
            return query.withSpan(new VersionSpan(
                    "", requestedStart, boundary.orElse(Timestamps.BEGINNING), boundary.orElse(Timestamps.END), false));
        });
    }

    private QueryEntry planQuery(
            Statement.CreateQuery statement,
            StartOption startOption,
            InputTimes inputTimes,
            @Nullable QueryEntry oldVersion) {
        QueryOptions options = statement.options();
        QueryPlan plan = QueryPlanner.plan(statement.select(), draft, options.plannerOptions());
        List<Integer> keyColumns = oldVersion == null
                ? options.resolveKeyColumns(plan)
                : VersionPlanner.resolveKeyColumns(oldVersion, options, plan.schema());
        return statement.position().locateErrors(() -> {
            QueryOwner owner = OwnedQueries.admitVersion(draft, statement.name(), plan);
            requireLoadedReferenceTables(plan);
            ReferenceMemory.checkQuery(plan, draft.getSnapshot());
            long start = inputTimes.resolveStart(startOption, plan, draft);
            QueryPlacer.Assignment assignment = placeQuery(plan, options);
            FeedLimit.checkQuery(statement.name(), plan, assignment.stages(), draft.getSnapshot());
            QueryEntry query = new QueryEntry(
                    draft.allocateQueryId(),
                    statement.name(),
                    statement.select().text(),
                    plan,
                    keyColumns,
                    start,
                    createSettings(options).withOwner(owner),
                    assignment.scans(),
                    assignment.stages());
            for (String table : plan.referenceTables()) {
                long generation =
                        draft.getSnapshot().get(ReferenceTableEntry.KIND, table).generation();
                query = generation == 0
                        ? query
                        : query.addReferenceSwitch(table, new ReferenceSwitch(Timestamps.BEGINNING, generation));
            }
            return query;
        });
    }

    static QuerySettings createSettings(QueryOptions options) {
        return new QuerySettings(
                options.maxDelayNanos(), options.retentionNanos(), options.fallback(), options.declaredOptions(), null);
    }

    /** Describes the query as it would be created now. */
    List<String> explainSelect(Statement.ExplainSelect statement) {
        QueryOptions options = statement.options();
        QueryPlan plan = QueryPlanner.plan(statement.select(), draft, options.plannerOptions());
        QueryPlacer.Assignment assignment = statement.position().locateErrors(() -> placeQuery(plan, options));
        return QueryExplainer.describePlacement(plan, assignment, options.maxDelayNanos(), draft.getSnapshot());
    }

    private QueryPlacer.Assignment placeQuery(QueryPlan plan, QueryOptions options) {
        if (placer == null) {
            placer = new QueryPlacer(config, draft.getSnapshot(), unreachableNodes);
        }
        return placer.placeQuery(
                plan,
                new PlacementOptions(
                        options.maxDelayNanos(),
                        options.replicaCount(),
                        options.regions(),
                        options.plannerOptions().placement()),
                plan.scans().stream()
                        .map(scan -> ScanStreams.resolve(scan, draft.getSnapshot()))
                        .toList());
    }

    private void requireLoadedReferenceTables(QueryPlan plan) {
        for (String table : plan.referenceTables()) {
            if (draft.getSnapshot().getEntryVersion(ReferenceTableEntry.KIND, table) == 0) {
                throw AustralisException.invalid("reference table '" + table
                        + "' is not loaded; load it with 'australis ingest " + table + " FILE' before a query uses it");
            }
        }
    }
}

package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.QuerySettings;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.QueryPlanner;
import org.australis.sql.statement.QueryOptions;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.Statement.OnExisting;
import org.australis.sql.statement.StatementFormatter;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the statements that leave an existing object as it is: IF NOT EXISTS, and a replacement by an equal definition. It runs
 * the planner, and so belongs outside the event loop.
 */
record Redeployment(CatalogDraft draft, ClusterConfig config) {
    /** Returns the message of {@code statement} if it needs no other effect, and otherwise null. */
    @Nullable
    String tryKeepObject(Statement statement) {
        return switch (statement) {
            case Statement.CreateTable table -> tryKeepTable(table);
            case Statement.CreateView view -> tryKeepView(view);
            case Statement.CreateQuery query -> tryKeepQuery(query);
            default -> null;
        };
    }

    private @Nullable String tryKeepTable(Statement.CreateTable statement) {
        TableDefinition existing = draft.findTable(statement.definition().name());
        if (existing == null || statement.onExisting() != OnExisting.SKIP) {
            return null;
        }
        return "table " + existing.name() + " already exists"
                + (StatementFormatter.formatTable(existing)
                                .equals(StatementFormatter.formatTable(statement.definition()))
                        ? ""
                        : " with another definition, which ALTER TABLE can change");
    }

    private @Nullable String tryKeepView(Statement.CreateView statement) {
        ViewEntry existing = draft.getSnapshot().find(ViewEntry.KIND, statement.name());
        if (existing == null || statement.onExisting() == OnExisting.FAIL) {
            return null;
        }
        if (statement.onExisting() == OnExisting.SKIP) {
            return "view " + existing.name() + " already exists";
        }
        if (!existing.sql().equals(statement.select().text())) {
            return null;
        }
        // The write makes ScriptGuard refuse an earlier replacement that is still delayed.
        draft.putEntry(ViewEntry.KIND, existing.name(), existing);
        return "view " + existing.name() + " is unchanged";
    }

    private @Nullable String tryKeepQuery(Statement.CreateQuery statement) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        QueryEntry existing = snapshot.find(QueryEntry.KIND, statement.name());
        if (existing == null || existing.dropped() || statement.onExisting() == OnExisting.FAIL) {
            return null;
        }
        if (statement.onExisting() == OnExisting.SKIP) {
            return "query " + existing.name() + " already exists";
        }
        if (hasFailedProducer(snapshot, existing) || !isUnchanged(statement, existing)) {
            return null;
        }
        QueryEntry updated = existing.withDefinition(
                statement.select().text(),
                QueryCreator.createSettings(statement.options())
                        .withOwner(existing.settings().owner()));
        if (!updated.equals(existing)) {
            draft.putEntry(QueryEntry.KIND, existing.name(), updated);
        }
        // As for a view. This entry is small, and no replica reads it.
        draft.putCompanionEntry(
                QueryIdentityEntry.KIND, existing.name(), QueryIdentityEntry.resolveIdentity(snapshot, existing));

        return "query " + existing.name() + " is unchanged";
    }

    static boolean hasFailedProducer(CatalogSnapshot snapshot, QueryEntry query) {
        return query.listProducers(snapshot).stream()
                .anyMatch(producer -> QueryFailures.read(snapshot, producer).findQueryFailure() != null);
    }

    /** Returns whether {@code statement} has the plan and the options of {@code query}. It is false if the planner refuses it. */
    boolean isUnchanged(Statement.CreateQuery statement, QueryEntry query) {
        QueryOptions options = statement.options();
        if (!PlanCheckEntry.findProblem(draft.getSnapshot(), query).isEmpty()
                || !hasSameSpan(options, query)
                || !hasSameSettings(options, query)
                || !hasSamePlacement(options, query)) {
            return false;
        }
        try {
            QueryPlan plan = QueryPlanner.plan(statement.select(), draft, options.plannerOptions());
            return isSamePlan(statement, query.plan(), plan)
                    && query.keyColumns().equals(VersionPlanner.resolveKeyColumns(query, options, plan.schema()))
                    && QueryIdentityEntry.resolveIdentity(draft.getSnapshot(), query)
                            .keyTolerances()
                            .equals(options.resolveKeyTolerances(plan.schema()));
        } catch (AustralisException _) {
            return false;
        }
    }

    /** A column that was added to a table changes the form of {@code plan}, but its rows only if the result has that column. */
    private boolean isSamePlan(Statement.CreateQuery statement, QueryPlan stored, QueryPlan plan) {
        return PlanComparison.arePlansEqual(stored, plan)
                || (stored.schema().equals(plan.schema())
                        && PlanComparison.arePlansEqual(
                                stored,
                                QueryPlanner.plan(
                                        statement.select(),
                                        draft.selectPlannedColumns(stored),
                                        statement.options().plannerOptions())));
    }

    /**
     * A new timestamp in the option start or boundary requests a new version, and a repeated one does not. So does the removal of one
     * that may still delay the version.
     */
    private boolean hasSameSpan(QueryOptions options, QueryEntry query) {
        Map<String, String> storedOptions =
                Objects.requireNonNullElse(query.settings().declaredOptions(), Map.of());
        Predicate<String> isRepeated = name -> Objects.equals(
                storedOptions.get(name), options.declaredOptions().get(name));
        if (isRepeated.test("start") && isRepeated.test("boundary")) {
            return true;
        }
        boolean hasTimestamp = storedOptions.containsKey("boundary")
                || !storedOptions.getOrDefault("start", "latest").matches("(?i)latest|earliest");
        return !(hasTimestamp
                        && QueryReplacer.listFencedVersions(draft.getSnapshot(), query)
                                        .size()
                                > 1)
                && options.boundary().isEmpty()
                && (!(options.start() instanceof StartOption.At(long start)) || start == query.start());
    }

    private static boolean hasSameSettings(QueryOptions options, QueryEntry query) {
        QuerySettings stored = query.settings();
        return QueryCreator.createSettings(options)
                .withDeclaredOptions(stored.declaredOptions())
                .withOwner(stored.owner())
                .equals(stored);
    }

    private boolean hasSamePlacement(QueryOptions options, QueryEntry query) {
        if (query.settings().declaredOptions() == null) {
            // An earlier release stored no such option, so the replicas stand for them.
            List<String> regions =
                    query.listReplicas(0, 0).stream().map(config::findRegion).toList();
            return regions.size()
                            == Math.min(options.replicaCount(), config.nodes().size())
                    && regions.containsAll(options.regions());
        }
        QueryOptions stored =
                StoredDefinitions.parseQuery(query, draft.getSnapshot()).options();
        return stored.replicaCount() == options.replicaCount()
                && Set.copyOf(stored.regions()).equals(Set.copyOf(options.regions()))
                && stored.plannerOptions().equals(options.plannerOptions());
    }
}

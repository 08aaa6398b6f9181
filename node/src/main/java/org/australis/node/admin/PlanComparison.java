package org.australis.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.QueryPlanner;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.syntax.SqlText;
import org.jspecify.annotations.Nullable;

/**
 * Compares a stored query with the plan that its SQL has now. It runs the planner, and so belongs outside the event loop.
 *
 * @param problem why the query is outdated, or empty if it is not
 * @param replacement a plan that can take over at any boundary, on the same nodes, without omitting or repeating a row
 */
record PlanComparison(String problem, @Nullable QueryPlan replacement) {
    private static final String OUTDATED = "its plan is from an earlier release, and can give wrong results; ";

    static PlanComparison comparePlans(QueryEntry query, boolean hasEndedStage, SqlCatalog catalog) {
        SqlText select = SqlText.of(query.sql());
        int parallelism = query.plan().stages().stream()
                .mapToInt(QueryPlan.Stage::partitionCount)
                .max()
                .orElseThrow();
        // The catalog does not store the option placement. SCATTERED has the plan of STAGED.
        List<QueryPlan> plans = new ArrayList<>();
        String refusal = "";
        for (Placement placement : List.of(Placement.FUSED, Placement.STAGED)) {
            try {
                plans.add(QueryPlanner.plan(
                        select, catalog, PlannerOptions.deriveFromPlan(query.plan(), placement, parallelism)));
            } catch (AustralisException exception) {
                refusal = String.valueOf(exception.getMessage());
            }
        }
        if (plans.isEmpty()) {
            return requireStatement("its SQL is now refused (" + refusal + ")");
        }

        boolean ignoresStreams = hasEndedStage || hasEndedScan(query);
        if (!ignoresStreams && plans.stream().anyMatch(plan -> arePlansEqual(query.plan(), plan))) {
            return new PlanComparison("", null);
        }
        boolean readsView = QueryPlanner.listDependencies(select, catalog).stream()
                .anyMatch(name -> catalog.findViewText(name) != null);
        return plans.stream()
                .filter(plan -> listTopology(plan).equals(listTopology(query.plan())))
                .findFirst()
                .map(plan -> checkReplacement(query.plan(), plan, readsView))
                .orElseGet(() -> requireStatement("its stages have changed"));
    }

    static boolean arePlansEqual(QueryPlan stored, QueryPlan plan) {
        return convertToTree(stored).equals(convertToTree(plan));
    }

    /** Returns the result for a query that only a statement can replace. */
    static PlanComparison requireStatement(String cause) {
        return new PlanComparison(OUTDATED + "it is not replaced automatically, because " + cause, null);
    }

    PlanCheckEntry toEntry() {
        return new PlanCheckEntry(QueryPlanner.VERSION, problem, replacement != null, false, false);
    }

    /** Returns whether a scan ignores new streams although the query has not ended, which only earlier releases caused. */
    static boolean hasEndedScan(QueryEntry query) {
        Predicate<QueryEntry.ScanAssignment> isEnded = scan -> scan.lastMembershipVersion() != Long.MAX_VALUE;
        return query.scans().stream().anyMatch(isEnded)
                && !query.scans().stream().allMatch(isEnded);
    }

    private static PlanComparison checkReplacement(QueryPlan stored, QueryPlan plan, boolean readsView) {
        if (!VersionPlanner.acceptsRowsOf(stored.schema(), plan.schema())) {
            return requireStatement("the type of a column has changed");
        }
        if (!listTimeParameters(stored).equals(listTimeParameters(plan))) {
            return requireStatement("its result times have changed");
        }
        if (VersionPlanner.hasUnboundedLookback(plan)) {
            return requireStatement("its lookback is unbounded");
        }
        if (readsView && !removeFunctionVersions(stored).equals(removeFunctionVersions(plan))) {
            return requireStatement("a view that it reads may have been created again with other SQL");
        }
        return new PlanComparison(OUTDATED + "it is being replaced", plan);
    }

    private static List<?> listTopology(QueryPlan plan) {
        return List.of(
                plan.scans().stream().map(QueryPlan.Scan::table).toList(),
                plan.stages().stream().map(QueryPlan.Stage::inputs).toList(),
                plan.stages().stream().map(QueryPlan.Stage::partitionCount).toList(),
                plan.referenceTables());
    }

    /** Returns everything that determines the result time of a row, operator by operator. */
    private static List<?> listTimeParameters(QueryPlan plan) {
        return Stream.<QueryPlan.Step>concat(plan.scans().stream(), plan.stages().stream())
                .flatMap(step -> streamTimeParameters(step.root()))
                .toList();
    }

    private static Stream<?> streamTimeParameters(PlanNode node) {
        Stream<?> parameters = switch (node) {
            case PlanNode.Input _,
                    PlanNode.Calc _,
                    PlanNode.Union _,
                    PlanNode.ReferenceJoin _,
                    PlanNode.StartFilter _,
                    PlanNode.UpdateIndex _,
                    PlanNode.RunningAggregate _,
                    PlanNode.RunningTopN _ -> Stream.empty();
            case PlanNode.WindowAssign window -> Stream.of(window.slide(), window.size());
            case PlanNode.WindowAggregate window -> Stream.of(window.slide(), window.size(), window.delay());
            case PlanNode.SessionAssign session -> Stream.of(session.time(), session.gap());
            case PlanNode.ClusterAssign cluster -> Stream.of(cluster.time(), cluster.gap(), cluster.maxDuration());
            case PlanNode.Throttle throttle -> Stream.of(throttle.time());
            case PlanNode.GroupAggregate aggregate -> Stream.of(aggregate.time());
            case PlanNode.TopN topN -> Stream.of(topN.time());
            case PlanNode.Over over -> Stream.of(over.time());
            case PlanNode.RunningOver over -> Stream.of(over.time());
            case PlanNode.OrderedOver over -> Stream.of(over.time());
            case PlanNode.IntervalJoin join -> Stream.of(join.leftTime(), join.rightTime(), join.lower(), join.upper());
            case PlanNode.TemporalJoin join -> Stream.of(join.leftTime());
        };
        return Stream.concat(parameters, node.inputs().stream().flatMap(PlanComparison::streamTimeParameters));
    }

    /** Omits what earlier releases did not store, and does not affect the output. */
    private static JsonNode convertToTree(QueryPlan plan) {
        ObjectNode tree = Json.MAPPER.valueToTree(plan);
        return tree.without("start_duration");
    }

    private static JsonNode removeFunctionVersions(QueryPlan plan) {
        JsonNode tree = convertToTree(plan);
        removeFunctionVersions(tree);
        return tree;
    }

    private static void removeFunctionVersions(JsonNode tree) {
        if (tree instanceof ObjectNode call && call.path("function").isTextual()) {
            call.put("function", call.get("function").asText().replaceFirst("_V\\d+$", ""));
        }
        tree.forEach(PlanComparison::removeFunctionVersions);
    }
}

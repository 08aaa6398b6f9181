package org.australis.node.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.ReferenceVersionEntry;
import org.australis.core.wire.Json;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;

/**
 * Names in a stored plan the version of each reference table that it reads. Plans over different rows are therefore unequal, and
 * share no state on a node.
 */
final class ReferenceBinding {
    private ReferenceBinding() {}

    static QueryPlan bindCurrentRows(QueryPlan plan, CatalogSnapshot snapshot) {
        return renameTables(
                plan, name -> ReferenceVersionEntry.findRowsName(snapshot, ReferenceVersionEntry.parseTableName(name)));
    }

    /** Returns {@code plan} as the planner has created it. */
    static QueryPlan unbindRows(QueryPlan plan) {
        return renameTables(plan, ReferenceVersionEntry::parseTableName);
    }

    static boolean readsTable(QueryPlan plan, String table) {
        return plan.referenceTables().stream()
                .map(ReferenceVersionEntry::parseTableName)
                .anyMatch(table::equals);
    }

    private static QueryPlan renameTables(QueryPlan plan, UnaryOperator<String> renamer) {
        List<String> names = plan.referenceTables().stream().map(renamer).toList();
        if (names.equals(plan.referenceTables())) {
            return plan;
        }
        ObjectNode tree = Json.MAPPER.valueToTree(plan);
        renameJoinedTables(tree, renamer);
        tree.set("reference_tables", Json.MAPPER.valueToTree(names));
        return Json.MAPPER.convertValue(tree, QueryPlan.class);
    }

    private static void renameJoinedTables(JsonNode tree, UnaryOperator<String> renamer) {
        if (tree instanceof ObjectNode node
                && node.path("node").asText().equals(PlanNode.ReferenceJoin.class.getSimpleName())) {
            node.put("table", renamer.apply(node.get("table").asText()));
        }
        tree.forEach(child -> renameJoinedTables(child, renamer));
    }
}

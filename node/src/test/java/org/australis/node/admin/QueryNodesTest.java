package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.catalog.CatalogState;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.junit.jupiter.api.Test;

class QueryNodesTest {
    private static final String SELECT = "SELECT site, COUNT(*) AS n"
            + " FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE site = # GROUP BY window_start, window_end, site";

    /** This release cannot end a stage alone, so the test reports the status that an earlier one leaves. */
    @Test
    void queryWithAStageThatEndedAloneIsReplaced() {
        verifyEndOfFirstStage(SELECT.replace("#", "1") + " UNION ALL " + SELECT.replace("#", "2"), true);
    }

    @Test
    void queryWhoseOnlyInputHasEndedIsNotReplaced() {
        verifyEndOfFirstStage(SELECT.replace("#", "1"), false);
    }

    private static void verifyEndOfFirstStage(String select, boolean expectsReplacement) {
        AdminFixture cluster = new AdminFixture(1, 3);
        cluster.executeSql(
                AdminFixture.CREATE_TABLE + "CREATE STREAM '1' INTO events WITH (region = 'r01', site = '1');"
                        + "CREATE STREAM '2' INTO events WITH (region = 'r01', site = '2');"
                        + "CREATE QUERY q WITH (parallelism = 2) AS " + select);
        cluster.world.runFor(2 * Timestamps.SECOND);
        CatalogDraft draft = new CatalogDraft(
                (CatalogState) cluster.getNode("r01-n01").getCatalog().getSnapshot());
        QueryEntry query = draft.getSnapshot().get(QueryEntry.KIND, "q");
        List<FragmentStatus> fragments = new ArrayList<>(cluster.await(cluster.client.getStatus("q"))
                .queries()
                .getFirst()
                .fragments());
        assertThat(findReplacement(new QueryNodes(query, fragments), draft)).isNull();

        fragments.sort(Comparator.comparingInt(FragmentStatus::stage));
        ObjectNode firstStage = Json.MAPPER.valueToTree(fragments.getFirst());
        fragments.set(
                0, Json.MAPPER.convertValue(firstStage.put("stable_frontier", Timestamps.END), FragmentStatus.class));

        assertThat(findReplacement(new QueryNodes(query, fragments), draft))
                .isEqualTo(expectsReplacement ? query.plan() : null);
    }

    private static QueryPlan findReplacement(QueryNodes nodes, CatalogDraft draft) {
        return PlanComparison.comparePlans(nodes.query(), nodes.hasEndedStage(), draft)
                .replacement();
    }
}

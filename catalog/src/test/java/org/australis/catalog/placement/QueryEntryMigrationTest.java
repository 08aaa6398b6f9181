package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogState;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QuerySettings;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.VersionState.Draining.Phase;
import org.australis.core.wire.Json;
import org.australis.engine.plan.FallbackMode;
import org.junit.jupiter.api.Test;

class QueryEntryMigrationTest {
    private static final QueryEntry QUERY = new QueryEntry(
            12,
            "q",
            "",
            PlacementFixture.createPlan(1, 1, null),
            List.of(),
            0,
            new QuerySettings(SECOND, END, FallbackMode.SPLIT, null, null),
            List.of(),
            List.of());

    @Test
    void runningQueryKeepsItsComponents() {
        assertThat(putOldQuery("q", false).get(QueryEntry.KIND, "q")).isEqualTo(QUERY);
    }

    @Test
    void stateFollowsEachTransactionOfAnEarlierRelease() {
        CatalogState released = putOldQuery("q", true);
        assertThat(getState(released)).isEqualTo(new VersionState.Released());

        CatalogState fencing =
                putJson(released, "drain", "{'query_id':12,'end':5,'is_end_final':false,'needs_fence':true}");
        CatalogState finished = putJson(
                fencing, "drain", "{'query_id':12,'end':7,'is_end_final':true,'needs_fence':false,'max_end':9}");
        Transaction deletion = Transaction.create();
        deletion.delete(new CatalogKind<>("drain", ObjectNode.class), "12");
        CatalogState ended = putJson(
                Objects.requireNonNull(finished.apply(deletion)),
                "record_end",
                "{'end':7,'max_end':8,'stream_counts':[3],'ends_at_failure':true}");

        assertThat(getState(ended)).isEqualTo(new VersionState.Ended(7, 8, List.of(3), true));
        assertThat(getState(finished)).isEqualTo(new VersionState.Draining(Phase.FINAL, 7, 9));
        assertThat(getState(fencing)).isEqualTo(new VersionState.Draining(Phase.FENCING, 5, END));
        assertThat(getState(fencing.applyDelta(ended.createDelta(fencing.getVersion()))))
                .isEqualTo(getState(ended));
    }

    @Test
    void currentEntryIgnoresObsoleteEntries() {
        CatalogState state = putJson(
                putOldQuery("q", true), "drain", "{'query_id':12,'end':5,'is_end_final':true,'needs_fence':false}");
        VersionState.Ended recordEnd = new VersionState.Ended(5, 5, List.of(1), false);
        Transaction transaction = Transaction.create();
        transaction.put(QueryEntry.KIND, "q", state.get(QueryEntry.KIND, "q").withState(recordEnd));

        assertThat(getState(Objects.requireNonNull(state.apply(transaction)))).isEqualTo(recordEnd);
    }

    @Test
    void repairTakesItsVersionFromItsName() {
        String name = "q@repair-7-12";
        CatalogState state = putOldQuery(name, false);

        assertThat(putOldQuery("q@7", false).get(QueryEntry.KIND, "q@7").repair())
                .isNull();
        assertThat(state.get(QueryEntry.KIND, name).repair()).isEqualTo(new QueryEntry.Repair(7, null));
        assertThat(putJson(state, "repair_streams", "{'stream_counts':[2],'is_trial':true}")
                        .get(QueryEntry.KIND, name)
                        .repair())
                .isEqualTo(new QueryEntry.Repair(7, new QueryEntry.RepairStreams(List.of(2), true)));
    }

    @Test
    void versionNeverReturnsToAnEarlierState() {
        QueryEntry draining = QUERY.withState(new VersionState.Draining(Phase.FINAL, 5, END));
        QueryEntry ended = draining.withState(new VersionState.Ended(5, 5, List.of(1), false));

        assertThatThrownBy(() -> draining.withState(new VersionState.Draining(Phase.FENCING, 5, END)))
                .isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> ended.withState(draining.state())).isInstanceOf(IllegalStateException.class);
        assertThatThrownBy(() -> ended.withState(QUERY.state())).isInstanceOf(IllegalStateException.class);
    }

    private static VersionState getState(CatalogState state) {
        return state.get(QueryEntry.KIND, "q").state();
    }

    private static CatalogState putOldQuery(String name, boolean isDropped) {
        ObjectNode stored = Json.decode(Json.encode(QUERY), ObjectNode.class);
        stored.remove(List.of("state", "settings"));
        stored.put("name", name)
                .put("dropped", isDropped)
                .put("max_delay_nanos", SECOND)
                .put("retention_nanos", END);
        return putTree(CatalogState.EMPTY, "query", name, stored);
    }

    private static CatalogState putJson(CatalogState state, String prefix, String json) {
        return putTree(
                state,
                prefix,
                "12",
                Json.decode(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), ObjectNode.class));
    }

    private static CatalogState putTree(CatalogState state, String prefix, String name, ObjectNode value) {
        Transaction transaction = Transaction.create();
        transaction.put(new CatalogKind<>(prefix, ObjectNode.class), name, value);
        return Objects.requireNonNull(state.apply(transaction));
    }
}

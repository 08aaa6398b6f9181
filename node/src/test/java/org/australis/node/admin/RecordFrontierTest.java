package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.feed.FeedState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordFrontierTest {
    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void stableSurvivorProvesTheEndOnlyAtTheConfirmedFrontier(long lagNanos, boolean isKnown) {
        AdminFixture cluster = new AdminFixture(1, 3);
        cluster.executeSql(AdminFixture.CREATE_TABLE
                + "CREATE STREAM '1' INTO events WITH (region = 'r01', site = '1', start = '2020-01-01T00:00:00Z');"
                + "CREATE QUERY q WITH (start = 'earliest') AS SELECT snr FROM events");
        cluster.world.runFor(5 * SECOND);
        CatalogSnapshot snapshot = cluster.getNode("r01-n01").getCatalog().getSnapshot();
        QueryEntry query = snapshot.get(QueryEntry.KIND, "q");
        String node = query.listOutputNodes().getFirst();
        ObjectNode status = Json.MAPPER.valueToTree(
                cluster.getNode(node).listFragmentStatuses().getFirst());
        status.set("state", Json.MAPPER.valueToTree(FeedState.STABLE));
        FragmentStatus survivor = Json.MAPPER.convertValue(status, FragmentStatus.class);

        RecordFrontier frontier = RecordFrontier.computeFrontier(
                snapshot,
                List.of(query),
                List.of(survivor),
                new ConfirmedFrontiers(Map.of(List.of("events", "r01", "1"), survivor.stableFrontier() + lagNanos)),
                Set.of(node));

        assertThat(frontier.isKnown()).isEqualTo(isKnown);
    }

    @ParameterizedTest
    @CsvSource({"22, 22", "50, 40"})
    void recordEndsWhereTheRepairOfAReplacedVersionLacksInput(long inputSecond, long expectedSecond) {
        AdminFixture cluster = new AdminFixture(1, 3);
        cluster.executeSql(AdminFixture.CREATE_TABLE
                + "CREATE STREAM '1' INTO events WITH (region = 'r01', site = '1', start = '1970-01-01T00:00:00Z');"
                + "CREATE QUERY q WITH (start = 'earliest') AS SELECT snr FROM events");
        cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (boundary = '1970-01-01T00:00:40Z') AS SELECT -snr AS snr FROM events");
        CatalogDraft draft =
                new CatalogDraft(((ReplicatedCatalog) cluster.getNode("r01-n01").getCatalog()).getReceivedState());
        QueryEntry query = draft.getSnapshot().get(QueryEntry.KIND, "q");
        QueryEntry lostVersion = query.listVersions(draft.getSnapshot()).getFirst();
        QueryRecoverer.putRecordEnd(draft, lostVersion, Timestamps.END);

        RecordRecomputer.putRepair(draft, lostVersion, new Span(0, 40 * SECOND));

        RecordFrontier frontier = RecordFrontier.computeFrontier(
                draft.getSnapshot(),
                query.listVersions(draft.getSnapshot()),
                List.of(),
                new ConfirmedFrontiers(Map.of(List.of("events", "r01", "1"), inputSecond * SECOND)),
                Set.of());

        assertThat(frontier.time()).isEqualTo(expectedSecond * SECOND);
    }

    /** A status computes this for each query, on the event loop. */
    @Test
    void frontiersOfManyQueriesWithASilentReplicaTakeOnePassOverTheStreams() {
        int streamCount = 200;
        int queryCount = 20;
        AdminFixture cluster = new AdminFixture(1, 3);
        cluster.executeSql(AdminFixture.CREATE_TABLE
                + IntStream.range(0, streamCount)
                        .mapToObj(index -> "CREATE STREAM '" + index + "' INTO events WITH (region = 'r01');")
                        .collect(Collectors.joining())
                + IntStream.range(0, queryCount)
                        .mapToObj(index -> "CREATE QUERY q" + index + " AS SELECT snr FROM events;")
                        .collect(Collectors.joining()));
        CatalogSnapshot snapshot = cluster.getNode("r01-n01").getCatalog().getSnapshot();
        AtomicInteger comparisonCount = new AtomicInteger();
        Map<List<String>, Long> confirmedFrontiers = new TreeMap<>((first, second) -> {
            comparisonCount.incrementAndGet();
            return first.getLast().compareTo(second.getLast());
        });
        IntStream.range(0, streamCount)
                .forEach(index -> confirmedFrontiers.put(List.of("events", "r01", String.valueOf(index)), 0L));
        int comparisonsPerPass = comparisonCount.getAndSet(0);
        ConfirmedFrontiers statusFrontiers = new ConfirmedFrontiers(confirmedFrontiers);

        for (QueryEntry query : snapshot.list(QueryEntry.KIND)) {
            var _ = RecordFrontier.computeFrontier(
                    snapshot, List.of(query), List.of(), statusFrontiers, Set.of("r01-n01"));
        }

        assertThat(comparisonCount).hasValueLessThan(3 * comparisonsPerPass);
    }
}

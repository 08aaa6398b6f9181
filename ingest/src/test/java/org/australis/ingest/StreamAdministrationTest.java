package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;
import static org.australis.ingest.IngestCluster.TABLE;
import static org.australis.ingest.IngestCluster.describeSite;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QuerySettings;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamAdministrationTest {
    private final IngestCluster cluster = new IngestCluster(31);
    private final SimulatedWorld world = cluster.world;

    @Test
    void createsThreeThousandStreamsInSecondsAndSpreadsTheirPartitions() {
        IngestCluster large = new IngestCluster(32, 12, 3, Map.of());
        List<NewStream> streams = IntStream.range(0, 3000)
                .mapToObj(index ->
                        new NewStream("" + index, "" + index / 50, "r%02d".formatted(index / 250 + 1), null, false))
                .toList();

        List<TableEntry.Stream> created = large.await(large.getAdministration().createStreams(TABLE, streams));

        assertThat(large.world.getTime()).isLessThan(3 * SECOND);
        assertThat(created).hasSize(3000).allMatch(stream -> stream.start() == BEGINNING);
        assertThat(large.catalog.getSnapshot().list(PartitionEntry.KIND).stream()
                        .flatMap(entry -> entry.members().stream()))
                .containsExactlyInAnyOrderElementsOf(large.listNodeNames());
        assertThat(large.await(large.getAdministration().findLatestTime(TABLE))).isEqualTo(BEGINNING);
    }

    @Test
    void allowsAnyStartWhileNoQueryReadsTheTable() {
        cluster.startSite();

        assertThat(create(describeSite(1, HOME, -SECOND, false))).allMatch(stream -> stream.start() == -SECOND);
        assertThat(create(describeSite(2, "r02", null, false))).allMatch(stream -> stream.start() > 2 * SECOND);
        assertThat(cluster.getTable().membershipVersion()).isZero();
    }

    @Test
    void createsBesideASiblingWhileAnotherRegionIsCutOff() {
        cluster.startSite();
        cluster.createSite(1, "r03");
        addQuery("all", null);
        addQuery("site0", 0);
        cluster.network.isolate("r03");
        long frontier = cluster.getCommittedFrontier("r01-n01");

        TableEntry.Stream created = create(List.of(new NewStream("100", "0", HOME, BEGINNING, false)))
                .getFirst();

        assertThat(created.start()).isGreaterThanOrEqualTo(frontier);
        assertThat(cluster.getTable().membershipVersion()).isEqualTo(1);
        assertThat(ViewReads.findFenceTime(cluster.findView("r01-n01"), 0)).isBetween(frontier, created.start());
        assertThat(cluster.getTable().streams()).contains(created);
        assertThat(cluster.findView("r01-n01").getStreams().getLast().getDefinition())
                .isEqualTo(created);
    }

    @Test
    void fencesNoPartitionThatNoMatchingQueryReads() {
        cluster.startSite();
        addQuery("site0", 0);
        long frontier = cluster.getCommittedFrontier("r01-n01");

        assertThat(create(describeSite(1, "r03", null, false))).allMatch(stream -> stream.start() >= frontier);

        assertThat(ViewReads.findFenceTime(cluster.findView("r01-n01"), 0)).isEqualTo(END);
    }

    @Test
    void fencesEveryReadPartitionForANewRegionOrAPrunedSite() {
        cluster.startSite();
        addQuery("all", null);
        addQuery("site2", 2);
        long frontier = cluster.getCommittedFrontier("r01-n01");

        long start = create(describeSite(1, "r03", BEGINNING, false)).getFirst().start();

        assertThat(cluster.getTable().membershipVersion()).isEqualTo(1);
        for (String member : cluster.getEntry().members()) {
            assertThat(ViewReads.findFenceTime(cluster.findView(member), 0)).isBetween(frontier, start);
            assertThat(ViewReads.findFenceTime(cluster.findView(member), 1)).isEqualTo(END);
        }
        assertThat(create(describeSite(2, HOME, null, false))).allMatch(stream -> stream.membershipVersion() == 2);
        assertThat(ViewReads.findFenceTime(cluster.findView("r01-n01"), 0))
                .isLessThan(ViewReads.findFenceTime(cluster.findView("r01-n01"), 1));
    }

    @Test
    void finishesScansWhoseStreamsAreAllClosed() {
        TestSite site = cluster.createSite(0, HOME);
        cluster.createSite(1, HOME);
        cluster.await(
                site.sender.send(IngestCluster.listStreamNames(0), BEGINNING, END, TestSite.buildRows(77, 0, 0, 1)));
        addQuery("all", null);
        addQuery("site0", 0);
        addQuery("site5", 5);

        List<TableEntry.Stream> created = create(List.of(new NewStream("100", "0", HOME, null, false)));

        assertThat(created.getFirst().start()).isEqualTo(78);
        assertThat(cluster.catalog.getSnapshot().list(QueryEntry.KIND))
                .extracting(query -> query.scans().getFirst().lastMembershipVersion())
                .containsExactly(Long.MAX_VALUE, 0L, Long.MAX_VALUE);
    }

    @Test
    void resolvesAFenceThatCannotCompleteWithoutNewStreams() {
        cluster.startSite();
        cluster.createSite(1, "r03");
        addQuery("all", null);

        assertThatThrownBy(() -> create(describeSite(2, "r02", SECOND, false))).hasMessageContaining("cannot start at");
        world.runFor(SECOND);
        assertThat(cluster.getTable().membershipVersion()).isEqualTo(1);

        cluster.network.isolate("r03");
        assertThatThrownBy(() -> create(describeSite(2, "r02", null, false)))
                .hasMessageContaining("events/r03 is unavailable");
        assertThat(ViewReads.findFenceTime(cluster.findView("r01-n01"), 1)).isEqualTo(END);

        cluster.network.heal();
        world.runFor(20 * SECOND);
        CompletableFuture<?> probed =
                cluster.getAdministration().createStreams(TABLE, describeSite(2, "r02", null, false));
        world.runUntil(() -> ViewReads.findFenceTime(cluster.findView("r01-n01"), 1) != END, 5 * SECOND);
        cluster.network.isolate("r03");
        assertThatThrownBy(() -> cluster.await(probed)).hasMessageContaining("is unavailable");
        world.runFor(SECOND);
        assertThat(cluster.getTable().membershipVersion()).isEqualTo(2);
        assertThat(cluster.getTable().streams()).hasSize(6);
    }

    @Test
    void primaryFinishesWhatAKilledStatementHasLeft() {
        cluster.startSite();
        addQuery("all", null);
        SimulatedProcess caller = world.getProcess(cluster.listNodeNames().getLast());

        CompletableFuture<?> fenced =
                cluster.getAdministration().createStreams(TABLE, describeSite(1, "r03", null, false));
        world.runUntil(() -> ViewReads.findFenceTime(cluster.findView("r01-n01"), 0) != END, 5 * SECOND);
        caller.restart();
        world.runUntil(() -> cluster.getTable().membershipVersion() == 1, 20 * SECOND);
        world.runFor(SECOND);

        CompletableFuture<?> logged =
                cluster.getAdministration().createStreams(TABLE, describeSite(1, HOME, null, false));
        world.runUntil(() -> cluster.findView("r01-n01").getStreams().size() == 6, 5 * SECOND);
        caller.restart();
        world.runUntil(() -> cluster.getTable().streams().size() == 6, 20 * SECOND);

        assertThat(List.of(fenced, logged)).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void pausedStreamsFollowTheActiveOnesOfOtherRegions() {
        TestSite site = cluster.startSite();
        create(describeSite(1, "r03", BEGINNING, true));
        create(describeSite(2, "r02", BEGINNING, true));
        create(describeSite(3, "r04", BEGINNING, true));
        world.runFor(3 * SECOND);
        PartitionId id = new PartitionId(TABLE, "r03");
        String member = cluster.catalog
                .getSnapshot()
                .get(PartitionEntry.KIND, id.toString())
                .members()
                .getLast();
        PartitionView.StreamView paused =
                cluster.findView(member, id).getStreams().getFirst();

        assertThat(paused.getCommittedFrontier()).isBetween(site.getBoundary() - 400 * MILLISECOND, site.getBoundary());
        site.finish();
        world.runFor(3 * SECOND);
        assertThat(paused.getCommittedFrontier()).isEqualTo(site.getBoundary());
        assertThat(paused.isSourceResponsive()).isTrue();

        long lastRowTime = site.getBoundary() + 5;
        cluster.await(site.sender.send(
                IngestCluster.listStreamNames(0), site.getBoundary(), END, TestSite.buildRows(lastRowTime, 0, 0, 1)));
        world.runFor(SECOND);
        assertThat(paused.getCommittedFrontier()).isEqualTo(lastRowTime + 1);
    }

    @Test
    void reportsTheStreamsOfAnUnreachablePartitionAsUnknown() {
        cluster.startSite();
        cluster.network.isolate("r01", "r02");

        assertThat(cluster.await(cluster.getAdministration().fetchTableStatus(TABLE))
                        .streams())
                .extracting(ClusterStatus.StreamStatus::state)
                .containsExactly("unknown", "unknown", "unknown");
    }

    @Test
    void refusesInvalidDefinitions() {
        cluster.createSite(0, HOME);
        Map<String, NewStream> streamsByError = Map.of(
                "stream '1' already exists",
                new NewStream("01", "0", HOME, null, false),
                "column 'stream_id'",
                new NewStream("beam", "0", HOME, null, false),
                "unknown region",
                new NewStream("9", "9", "mars", null, false),
                "its site '0' is in region r01",
                new NewStream("9", "0", "r02", null, false),
                "same value as the site '0'",
                new NewStream("9", "00", "r02", null, false),
                "needs a site",
                new NewStream("9", "", HOME, null, false));

        streamsByError.forEach((text, stream) ->
                assertThatThrownBy(() -> create(List.of(stream))).hasMessageContaining(text));
        assertThat(cluster.getTable().streams()).hasSize(3);
    }

    private List<TableEntry.Stream> create(List<NewStream> streams) {
        return cluster.await(cluster.getAdministration().createStreams(TABLE, streams));
    }

    /** Adds a query with one scan, of one site or of all. */
    private void addQuery(String name, Integer site) {
        Expression predicate = site == null
                ? null
                : new Expression.Call(
                        ScalarFunction.EQUAL,
                        List.of(
                                new Expression.ColumnReference(2, DataType.INT),
                                new Expression.Literal(site.toString(), DataType.INT)),
                        DataType.BOOLEAN);
        QueryPlan.Scan scan =
                new QueryPlan.Scan(TABLE, predicate, new PlanNode.Input(0, IngestCluster.SCHEMA), 0, List.of());
        QueryPlan plan = new QueryPlan(IngestCluster.SCHEMA, List.of(scan), List.of(), List.of(), 0, 0);
        List<QueryEntry.ScanAssignment> scans = List.of(new QueryEntry.ScanAssignment(SECOND, Long.MAX_VALUE));
        cluster.catalog.put(
                QueryEntry.KIND,
                name,
                new QueryEntry(
                        1, name, "", plan, List.of(), BEGINNING, QuerySettings.ofMaxDelay(SECOND), scans, List.of()));
        world.runFor(200 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void memberThatIsLostBeforeTheFirstCommitIsReplaced(int memberIndex) {
        CompletableFuture<?> creation = cluster.getAdministration()
                .createStreams(TABLE, IngestCluster.describeSite(0, IngestCluster.HOME, BEGINNING, false));
        cluster.world.runUntil(
                () -> !cluster.catalog.getSnapshot().list(PartitionEntry.KIND).isEmpty(), 5 * SECOND);

        cluster.getMember(memberIndex).crash();

        cluster.await(creation);
        TestSite site = new TestSite(cluster, 0, IngestCluster.HOME, 0);
        site.start();
        cluster.world.runFor(2 * SECOND);
        site.finishAndVerify();
    }
}

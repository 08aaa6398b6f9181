package org.australis.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockerDiagnosisTest {
    /** A search of the list of sites for each stream, or a pass over all streams for each query, takes over 20 s of CPU time, and a lookup under 1 s. */
    @ParameterizedTest
    @CsvSource({"65536, 1", "60, 4000"})
    void diagnosisOfManyAbsentStreamsTakesLinearTime(int siteCount, int queryCount) {
        AdminFixture cluster = new AdminFixture(1, 2);
        cluster.executeSql(AdminFixture.CREATE_TABLE
                + "CREATE STREAM '1' INTO events WITH (region = 'r01'); CREATE QUERY q AS SELECT * FROM events");
        CatalogSnapshot snapshot = cluster.getNode("r01-n01").getCatalog().getSnapshot();
        List<String> names =
                IntStream.range(100_000, 165_536).mapToObj(String::valueOf).toList();
        List<StreamStatus> streams = names.stream()
                .map(name -> new StreamStatus(
                        "events",
                        name,
                        names.get(Integer.parseInt(name) % siteCount),
                        "r01",
                        "active",
                        0,
                        0,
                        List.of(),
                        List.of(),
                        0,
                        false,
                        0,
                        60 * Timestamps.SECOND,
                        Timestamps.BEGINNING,
                        0,
                        Timestamps.BEGINNING))
                .toList();
        BlockerDiagnosis diagnosis = new BlockerDiagnosis(
                snapshot, cluster.await(cluster.client.getStatus("q")).nodes(), streams, List.of(), Map.of());
        MissingInput input =
                new MissingInput(MissingInput.Cause.ABSENT, "events", "r01", names.subList(0, siteCount), "", 0);

        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        List<Blocker> blockers = IntStream.range(0, queryCount)
                .mapToObj(_ -> diagnosis.listBlockers(
                        snapshot.get(QueryEntry.KIND, "q"), List.of(input), 60 * Timestamps.SECOND))
                .toList()
                .getLast();

        assertThat(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
                .isLessThan(5 * Timestamps.SECOND);
        assertThat(blockers).singleElement().matches(blocker -> blocker.cause() == Blocker.Cause.SOURCE_DOWN);
    }

    @Test
    void diagnosesOfManyQueriesPassOverTheFragmentsOnce() {
        AdminFixture cluster = new AdminFixture(1, 2);
        cluster.executeSql(AdminFixture.CREATE_TABLE
                + "CREATE STREAM '1' INTO events WITH (region = 'r01'); CREATE QUERY q AS SELECT * FROM events");
        CatalogSnapshot snapshot = cluster.getNode("r01-n01").getCatalog().getSnapshot();
        ClusterStatus status = cluster.await(cluster.client.getStatus("q"));
        AtomicInteger readCount = new AtomicInteger();
        List<ClusterStatus.FragmentStatus> fragments = new AbstractList<>() {
            @Override
            public ClusterStatus.FragmentStatus get(int index) {
                readCount.incrementAndGet();
                return status.queries().getFirst().fragments().getFirst();
            }

            @Override
            public int size() {
                return 100;
            }
        };
        BlockerDiagnosis diagnosis = new BlockerDiagnosis(snapshot, status.nodes(), List.of(), fragments, Map.of());
        MissingInput input = MissingInput.ofFragment(MissingInput.Cause.BACKLOG, "q", 0, 0, 0);

        for (int index = 0; index < 10; index++) {
            assertThat(diagnosis.listBlockers(snapshot.get(QueryEntry.KIND, "q"), List.of(input), 0))
                    .singleElement()
                    .matches(blocker -> blocker.cause() == Blocker.Cause.RECOVERY);
        }

        assertThat(readCount).hasValue(fragments.size());
    }
}

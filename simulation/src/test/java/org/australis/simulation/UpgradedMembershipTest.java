package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.MARKERS;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PlanCheckEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.wire.Json;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** The catalog has entries that only an earlier release writes. */
class UpgradedMembershipTest {
    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(4, 2, 1));

    @Test
    void staleConsumerStopsAtTheStartOfAStreamWithoutItsOwnFence() {
        for (int stream = 1; stream <= 2; stream++) {
            script.cluster.executeSql("CREATE STREAM '" + stream + "' INTO readings WITH (region = 'r4')");
            script.startSource(READINGS, stream);
        }
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r4,r1'", "SELECT stream_id FROM readings");
        script.commitSegment(1, 0, 10);
        script.commitSegment(2, 0, 10);
        SimulatedProcess replica = script.world.getProcess(
                script.cluster.listReplicas("stream_ids", -1).getFirst());
        replica.kill();
        script.world.runFor(10 * SECOND);
        TableEntry table = script.cluster.getCatalog().get(TableEntry.KIND, READINGS);
        List<TableEntry.Stream> streams = new ArrayList<>(table.streams());
        streams.add(new TableEntry.Stream("3", "", "r4", 10 * SECOND, 1));
        Transaction transaction = Transaction.create();
        transaction.put(TableEntry.KIND, READINGS, new TableEntry(table.definition(), 1, streams));
        commitTransaction(transaction);
        script.commitSegment(1, 10, 30);
        script.commitSegment(2, 10, 30);
        script.world.runFor(SECOND);

        script.world.getNetwork().isolate("r4");
        replica.restart();
        script.world.runFor(10 * SECOND);
        script.world.getNetwork().heal();
        script.world.runFor(5 * SECOND);
        script.startSource(READINGS, 3);
        script.commitSegment(3, 0, 30, new Reading(10, 0));
        script.waitUntilStable(reader, 30);

        assertThat(reader.formatStableValues()).containsExactly("[3]");
    }

    @Test
    void scanThatWasEndedAloneReadsItsNextStream() {
        script.createStream(READINGS, 1);
        script.createStream(MARKERS, 2);
        RecordReader reader = script.createQuery(
                "stream_ids", "replicas = 2", "SELECT stream_id FROM readings UNION ALL SELECT stream_id FROM markers");
        script.commitSegment(1, 0, 10);
        script.cluster.executeSql("ALTER STREAM '2' INTO markers CLOSE");
        QueryEntry query = script.cluster.getCatalog().get(QueryEntry.KIND, "stream_ids");
        Transaction transaction = Transaction.create();
        transaction.put(
                QueryEntry.KIND,
                query.name(),
                query.withScans(List.of(
                        query.scans().getFirst(),
                        new QueryEntry.ScanAssignment(query.scans().getLast().deadlineNanos(), 0))));
        transaction.delete(PlanCheckEntry.KIND, PlanCheckEntry.formatName(query));
        commitTransaction(transaction);

        script.createStream(MARKERS, 3);
        script.commitSegment(3, 0, 20, new Reading(15, 0));
        script.commitSegment(1, 10, 20);
        script.waitUntilStable(reader, 20);

        assertThat(reader.formatStableValues()).containsExactly("[3]");
    }

    @Test
    void queriesWithLargeStateAreReplacedOneAtATime() {
        script.createStream(READINGS, 1);
        script.createStream(READINGS, 2);
        Transaction transaction = Transaction.create();
        for (String name : List.of("first", "second", "third")) {
            script.createQuery(
                    name + "_pairs",
                    "regions = 'r1,r2'",
                    "SELECT HEALPIX(8, a.amount, b.amount) AS cell FROM readings a JOIN readings b"
                            + " ON a.amount = -b.amount AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '1' MINUTE");
            putFormerPlan(transaction, name + "_pairs");
        }
        script.commitSegment(
                1,
                0,
                20,
                IntStream.rangeClosed(1, 60_000)
                        .mapToObj(amount -> new Reading(1, amount))
                        .toArray(Reading[]::new));
        script.commitSegment(2, 0, 10);
        script.world.runFor(5 * SECOND);

        commitTransaction(transaction);
        script.world.runFor(20 * SECOND);
        assertThat(script.showQueries())
                .map(row -> row.get(1))
                .containsExactlyInAnyOrder("finishing", "outdated", "outdated", "outdated");

        script.commitSegment(2, 10, 20);
        script.world.runFor(60 * SECOND);
        assertThat(script.showQueries())
                .map(row -> row.get(1))
                .containsOnly("running", "replaced")
                .hasSize(6);
    }

    @Test
    void planWithALongLookbackIsReplacedAtTheLatestInput() {
        script.createStream(READINGS, 1);
        RecordReader reader = script.createQuery(
                "cells",
                "replicas = 2",
                "SELECT COUNT(HEALPIX(8, amount, amount)) OVER (ORDER BY ts RANGE INTERVAL '1' HOUR PRECEDING) AS cell_count FROM readings");
        script.commitSegment(1, 0, 7200, new Reading(5000, 1), new Reading(6900, 1));
        Transaction transaction = Transaction.create();
        putFormerPlan(transaction, "cells");
        commitTransaction(transaction);
        script.world.runFor(10 * SECOND);

        assertThat(script.cluster
                        .getCatalog()
                        .get(QueryEntry.KIND, "cells")
                        .span()
                        .from())
                .isEqualTo(7200 * SECOND);

        script.commitSegment(1, 7200, 11_000, new Reading(8000, 1), new Reading(10_500, 1), new Reading(10_900, 1));
        script.world.runFor(20 * SECOND);

        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]", "[3]", "[3]", "[3]");
        assertThat(script.showQueries()).map(row -> row.get(1)).containsExactly("running", "replaced");
    }

    @Test
    void planThatCannotBeReplacedHasNoLaterOutputAndIsContinuedWithoutAGap() {
        script.createStream(READINGS, 1);
        String select = "SELECT COUNT(HEALPIX(8, amount, amount)) AS cell_count"
                + " FROM TABLE(SESSION(TABLE readings, DESCRIPTOR(ts), INTERVAL '3' SECOND)) GROUP BY window_start, window_end";
        RecordReader reader = script.createQuery("cells", "replicas = 2", select);
        script.commitSegment(1, 0, 10, new Reading(1, 1), new Reading(9, 1));
        Transaction transaction = Transaction.create();
        putFormerPlan(transaction, "cells");
        commitTransaction(transaction);
        script.world.runFor(5 * SECOND);

        script.commitSegment(1, 10, 20, new Reading(11, 1));
        script.world.runFor(10 * SECOND);
        assertThat(reader.getFrontier()).isEqualTo(10 * SECOND);
        assertThat(reader.getFailure()).contains("its plan is from an earlier release");

        script.cluster.executeSql("CREATE OR REPLACE QUERY cells AS " + select);
        RecordReader laterReader = script.subscribe("cells", 0);
        script.waitUntilStable(laterReader, 20);
        assertThat(laterReader.formatStableValues()).containsExactly("[1]", "[2]");
    }

    private void putFormerPlan(Transaction transaction, String name) {
        QueryEntry query = script.cluster.getCatalog().get(QueryEntry.KIND, name);
        String json = new String(Json.encode(query), StandardCharsets.UTF_8).replace("HEALPIX_V2", "HEALPIX");
        transaction.put(
                QueryEntry.KIND, query.name(), Json.decode(json.getBytes(StandardCharsets.UTF_8), QueryEntry.class));
        transaction.delete(PlanCheckEntry.KIND, PlanCheckEntry.formatName(query));
    }

    private void commitTransaction(Transaction transaction) {
        script.cluster.await(script.cluster.getNode("r2-n1").getCatalog().submit(transaction));
        script.world.runFor(2 * SECOND);
    }
}

package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.HOPPING_WINDOWS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.core.time.Span;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** What subscribers get while some input is late, unreachable or lost for good. */
class PartialInputTest {
    private static final String STREAM_IDS = "SELECT stream_id FROM readings";

    @Test
    void briefOutageAndLaggingSiteAreDeliveredDuringALongOutage() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 4);
        RecordReader rows = script.createQuery("stream_ids", "regions = 'r1,r4'", STREAM_IDS);
        RecordReader counts =
                script.createQuery("counts", "regions = 'r1,r4'", "SELECT COUNT(*) AS row_count" + HOPPING_WINDOWS);
        SimulatedNetwork network = script.world.getNetwork();
        network.isolate("r2");
        script.world.schedule(120 * SECOND, () -> {
            SimulatedNetwork.Split split = network.isolate("r3");
            script.world.schedule(5 * SECOND, () -> network.heal(split));
        });
        for (int second = 0; second < 180; second++) {
            for (int stream = 1; stream <= 3; stream++) {
                script.sendSecond(stream, second);
            }
            if (second >= 5) {
                script.sendSecond(4, second - 5);
            }
            script.world.runFor(SECOND);
            if (second >= 15) {
                // The lagging site sent this second one max_delay ago.
                assertThat(listTentativeValues(rows, second - 7, second - 6))
                        .as("at %d s", second)
                        .contains(1, 4);
            }
        }
        assertThat(listTentativeValues(rows, 120, 125)).hasSize(15).containsOnly(1, 3, 4);
        assertThat(listTentativeValues(counts, 20, 170)).hasSize(30).containsOnly(30L);
        network.heal();
        script.waitUntilStable(rows, 175);
        assertThat(rows.getStableRows()).hasSize(4 * 175).doesNotHaveDuplicates();
    }

    @Test
    void pauseOfAStreamWithAHoleMakesQueriesStable() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 2);
        RecordReader reader = script.createQuery("stream_ids", "replicas = 2", STREAM_IDS);
        script.commitSegment(1, 0, 620, new Reading(1, 0));
        script.commitSegment(2, 600, 610, new Reading(605, 0));
        script.world.runFor(10 * SECOND);
        assertThat(reader.getStableRows()).isEmpty();
        script.cluster.executeSql("ALTER STREAM '2' INTO readings PAUSE");
        Supplier<List<Span>> abandonedSpans =
                () -> script.cluster.await(script.cluster.getAdmin().getStatus("")).streams().stream()
                        .flatMap(stream -> stream.abandonedSpans().stream())
                        .toList();
        Span hole = new Span(BEGINNING, 600 * SECOND);
        // The statement fills the hole, and the primary's next poll fills the pause.
        assertThat(abandonedSpans.get()).startsWith(hole);
        script.waitUntilStable(reader, 620);
        assertThat(abandonedSpans.get()).containsExactly(hole, new Span(610 * SECOND, 620 * SECOND));
        assertThatThrownBy(() -> script.commitSegment(2, 0, 600, new Reading(5, 0)))
                .hasMessageContaining("abandoned");
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]");
    }

    @Test
    void closingTheStreamsOfADestroyedRegionMakesQueriesStable() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(4, 2);
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r1,r2'", STREAM_IDS);
        script.commitSegment(2, 0, 10, new Reading(5, 0));
        listProcesses(script, 2, 2)
                .forEach(name -> script.world.getProcess(name).eraseDisk());
        script.commitSegment(1, 0, 20, new Reading(15, 0));
        script.world.runFor(20 * SECOND);
        assertThat(listTentativeValues(reader, 10, 20)).containsExactly(1);
        script.cluster.executeSql("ALTER STREAM '2' INTO readings CLOSE");
        script.waitUntilStable(reader, 20);
        assertThat(reader.formatStableValues()).containsExactly("[2]", "[1]");
        assertThat(reader.getTentativeRows()).isEmpty();
    }

    /** No node reaches both halves, so nothing can be relayed. */
    @Test
    void subscriberThatAloneReachesBothHalvesGetsAllTwelveRegions() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(2, 12);
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r1,r7'", STREAM_IDS);
        for (int second = 0; second < 25; second++) {
            if (second == 5) {
                script.world.getNetwork().split(listProcesses(script, 1, 6), listProcesses(script, 7, 12));
            }
            for (int stream = 1; stream <= 12; stream++) {
                script.sendSecond(stream, second);
            }
            script.world.runFor(SECOND);
            if (second >= 8) {
                long time = (second - 2) * SECOND;
                assertThat(Stream.concat(reader.getStableRows().stream(), reader.getTentativeRows().stream())
                                .filter(row -> row.time() == time))
                        .as("at %d s", second)
                        .hasSize(12)
                        .doesNotHaveDuplicates();
            }
        }
        script.world.getNetwork().heal();
        script.waitUntilStable(reader, 25);
        assertThat(reader.getStableRows()).hasSize(12 * 25).doesNotHaveDuplicates();
    }

    /** Returns the nodes and sources of a range of regions. */
    private static List<String> listProcesses(ScriptedCluster script, int firstRegion, int lastRegion) {
        List<String> names = new ArrayList<>();
        for (int region = firstRegion; region <= lastRegion; region++) {
            names.addAll(script.cluster.getConfig().listNodeNames("r" + region));
            names.add(Topology.getSourceName(region));
        }
        return names;
    }

    private static List<Object> listTentativeValues(RecordReader reader, long fromSecond, long toSecond) {
        return reader.getTentativeRows().stream()
                .filter(row -> row.time() >= fromSecond * SECOND && row.time() < toSecond * SECOND)
                .map(row -> Objects.requireNonNull(row.values().getFirst()))
                .toList();
    }
}

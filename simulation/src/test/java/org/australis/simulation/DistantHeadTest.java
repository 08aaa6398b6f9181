package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partial splits that put two nodes between a head and what it needs. The first rows after them must have that input. */
class DistantHeadTest {
    private static final String QUERY = "counts";
    private static final String COUNT =
            "SELECT amount, COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, amount";

    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(5, 6, 1));

    DistantHeadTest() {
        script.createStream(ScriptedCluster.READINGS, 1);
        script.createStream(ScriptedCluster.READINGS, 2);
        script.createStream(ScriptedCluster.MARKERS, 3);
    }

    /** The members of the markers reach only the second stage, which reaches the first directly or through a relay. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outputHasATableThatOnlyALaterStageReaches(boolean isSecondStageRelayed) {
        RecordReader reader = script.createQuery(
                QUERY,
                "placement = 'scattered'",
                COUNT.formatted(ScriptedCluster.READINGS) + " UNION ALL " + COUNT.formatted(ScriptedCluster.MARKERS));
        List<String> members = listMembers(ScriptedCluster.MARKERS);
        List<String> secondStage = listReplicas(1, 0);
        sendSeconds(0, 5, true);

        script.world.getNetwork().split(members, listOtherNodes(members, secondStage));
        if (isSecondStageRelayed) {
            script.world.getNetwork().split(listReplicas(0, 0), secondStage);
        }
        sendSeconds(5, 8, true);
        assertThat(reader.getFrontier()).isGreaterThanOrEqualTo(6 * SECOND);
        sendSeconds(8, 13, true);

        assertThat(listAbsentInput(reader)).isEmpty();
    }

    @Test
    void stableOutputHasPartitionsThatDoNotReachEachOther() {
        assertThat(runWithDistantPartition(false).getFrontier()).isGreaterThan(10 * SECOND);
    }

    @Test
    void tentativeOutputHasPartitionsThatDoNotReachEachOther() {
        assertThat(listAbsentInput(runWithDistantPartition(true))).containsExactly("2");
    }

    /** The second partition reaches only the last stage, which reaches the first through a relay. */
    private RecordReader runWithDistantPartition(boolean isStream2Silent) {
        RecordReader reader = script.createQuery(
                QUERY, "placement = 'scattered', parallelism = 2", COUNT.formatted(ScriptedCluster.READINGS));
        List<String> second = listReplicas(0, 1);
        List<String> last = listReplicas(1, 0);
        sendSeconds(0, 5, true);
        script.world.getNetwork().split(listReplicas(0, 0), last);
        script.world.getNetwork().split(second, listOtherNodes(second, last));
        sendSeconds(5, 8, !isStream2Silent);
        assertThat(Stream.concat(reader.getStableRows().stream(), reader.getTentativeRows().stream()))
                .anyMatch(row -> row.time() > 5 * SECOND);
        assertThat(listAbsentInput(reader)).isSubsetOf("2");
        sendSeconds(8, 13, !isStream2Silent);
        return reader;
    }

    private static List<String> listAbsentInput(RecordReader reader) {
        return reader.getLastLabel().stream()
                .filter(input -> input.cause() == MissingInput.Cause.ABSENT)
                .flatMap(input -> input.fragment().isEmpty() ? input.sites().stream() : Stream.of(input.fragment()))
                .toList();
    }

    private void sendSeconds(int from, int to, boolean includesStream2) {
        for (int second = from; second < to; second++) {
            for (int stream : includesStream2 ? List.of(1, 2, 3) : List.of(1, 3)) {
                script.sendSecond(stream, second);
            }
            script.world.runFor(SECOND);
        }
    }

    private List<String> listReplicas(int stage, int partition) {
        return script.cluster.getCatalog().get(QueryEntry.KIND, QUERY).listReplicas(stage, partition);
    }

    private List<String> listMembers(String table) {
        return script.cluster.getCatalog().list(PartitionEntry.KIND).stream()
                .filter(partition -> partition.id().table().equals(table))
                .flatMap(partition -> partition.members().stream())
                .toList();
    }

    private List<String> listOtherNodes(List<String> first, List<String> second) {
        return script.listNodeNames().stream()
                .filter(node -> !first.contains(node) && !second.contains(node))
                .toList();
    }
}

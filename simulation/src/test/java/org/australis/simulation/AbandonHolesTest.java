package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonHolesTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 0);

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"STREAM '1' INTO readings, stream '1'", "SITE 'a', site 'a'"})
    void outputBecomesStableAndTheStreamStaysActive(String target, String subject) {
        script.cluster.executeSql("CREATE STREAM '1' INTO readings WITH (region = 'r1', site = 'a')");
        script.startSource(READINGS, 1);
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM readings");
        List.of(0, 2, 5).forEach(second -> script.sendSecond(1, second));
        script.world.runFor(2 * SECOND);
        List<Span> holes = List.of(new Span(SECOND, 2 * SECOND), new Span(3 * SECOND, 5 * SECOND));
        assertThat(getStreamStatus().listHoles()).isEqualTo(holes);

        assertThat(abandonHoles(target))
                .isEqualTo("abandoned 2 holes of " + subject + " between " + Timestamps.format(SECOND) + " and "
                        + Timestamps.format(5 * SECOND));

        script.sendSecond(1, 6);
        script.waitUntilStable(reader, 7);
        assertThat(reader.formatStableValues()).containsExactly("[0.0]", "[2.0]", "[5.0]", "[6.0]");
        assertThat(getStreamStatus().abandonedSpans()).isEqualTo(holes);
        assertThat(getStreamStatus().listHoles()).isEmpty();
        assertThat(abandonHoles(target)).isEqualTo(subject + " has no hole");
        assertThatThrownBy(() -> script.commitSegment(1, 1, 2, new Reading(1, 0)))
                .hasMessageContaining("abandoned");
    }

    @Test
    void backlogThatASourceIsStillSendingIsNotAbandoned() {
        script.createStream(READINGS, 1);
        RecordReader reader = script.createQuery("q", "start = 'earliest'", "SELECT amount FROM readings");
        script.sendSecond(1, 0);
        script.world.runFor(SECOND);
        SimulatedNetwork.Split split = script.world.getNetwork().isolate(Topology.getSourceName(1));
        int backlogEnd = 50_000;
        IntStream.range(1, backlogEnd).forEach(second -> script.sendSecond(1, second));
        script.world.runFor(5 * SECOND);
        script.world.getNetwork().heal(split);
        script.world.runUntil(() -> getStreamStatus().sourceConnected(), 10 * SECOND);
        script.sendSecond(1, backlogEnd);
        script.world.runUntil(() -> !getStreamStatus().listHoles().isEmpty(), 10 * SECOND);

        assertThatThrownBy(() -> abandonHoles("STREAM '1' INTO readings")).hasMessageContaining("still sending");

        script.waitUntilStable(reader, backlogEnd + 1);
        assertThat(reader.getStableRows()).hasSize(backlogEnd + 1);
    }

    private String abandonHoles(String target) {
        return script.cluster
                .executeSql("ALTER " + target + " ABANDON HOLES")
                .results()
                .getFirst()
                .message();
    }

    private ClusterStatus.StreamStatus getStreamStatus() {
        return script.cluster
                .await(script.cluster.getAdmin().getStatus(""))
                .streams()
                .getFirst();
    }
}

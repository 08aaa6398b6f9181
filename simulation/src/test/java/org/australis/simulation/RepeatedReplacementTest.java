package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, replacements are repeated before their input, with their original boundaries. */
class RepeatedReplacementTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT %d * COUNT(*) AS product" + ScriptedCluster.TUMBLING_WINDOWS,
                "SELECT %d * LAG(amount) OVER (ORDER BY ts) AS product FROM readings"
            })
    void boundaryOptionReproducesTheRecord(String selectFormat) {
        ScriptedCluster original = ScriptedCluster.startWithStreams(1, 1);
        ScriptedCluster restored = ScriptedCluster.startWithStreams(1, 1);
        RecordReader originalReader = original.createQuery("q", "replicas = 2", selectFormat.formatted(1));
        RecordReader restoredReader = restored.createQuery("q", "replicas = 2", selectFormat.formatted(1));
        commitSeconds(restored, 0, 5);
        for (int second : List.of(13, 26)) {
            commitSeconds(original, second - 13, second);
            original.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + selectFormat.formatted(second));
            restored.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (boundary = '1970-01-01 00:00:" + second
                    + "') AS " + selectFormat.formatted(second));
        }
        commitSeconds(original, 26, 50);
        commitSeconds(restored, 5, 50);

        original.waitUntilStable(originalReader, 50);
        restored.waitUntilStable(restoredReader, 50);
        assertThat(restoredReader.getStableRows()).isNotEmpty().isEqualTo(originalReader.getStableRows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"1970-01-01 00:00:03", "beginning"})
    void boundaryThatTheInputHasPassedIsRefused(String boundary) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        String statement =
                "CREATE OR REPLACE QUERY q WITH (boundary = '" + boundary + "') AS SELECT amount FROM readings";
        assertThatThrownBy(() -> script.cluster.executeSql(statement)).hasMessageContaining("no query to replace");
        script.createQuery("q", "replicas = 2", "SELECT amount FROM readings");
        commitSeconds(script, 0, 5);

        assertThatThrownBy(() -> script.cluster.executeSql(statement))
                .hasMessageContaining("the earliest boundary is 1970-01-01T00:00:05Z");
        assertThat(script.showQueries()).hasSize(1);
    }

    @Test
    void boundaryMayPrecedeTheLatestInputButNotTheStableOutput() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(ScriptedCluster.READINGS, 2);
        RecordReader reader = script.createQuery("q", "replicas = 2", "SELECT amount FROM readings");
        commitSeconds(script, 0, 8);
        script.commitSegment(2, 0, 3);
        script.world.runFor(10 * Timestamps.SECOND);
        String statementFormat =
                "CREATE OR REPLACE QUERY q WITH (boundary = '1970-01-01 00:00:0%d') AS SELECT -amount AS amount FROM readings";

        assertThatThrownBy(() -> script.cluster.executeSql(statementFormat.formatted(2)))
                .hasMessageContaining("the earliest boundary is 1970-01-01T00:00:03Z");
        script.cluster.executeSql(statementFormat.formatted(5));
        script.commitSegment(2, 3, 8);

        script.waitUntilStable(reader, 8);
        assertThat(reader.formatStableValues())
                .containsExactly("[0.0]", "[1.0]", "[2.0]", "[3.0]", "[4.0]", "[-5.0]", "[-6.0]", "[-7.0]");
    }

    @Test
    void boundaryOfAReplacementBeforeAnyInputIsAccepted() {
        ScriptedCluster original = ScriptedCluster.startWithStreams(1, 1);
        ScriptedCluster restored = ScriptedCluster.startWithStreams(1, 1);
        original.createQuery("q", "replicas = 2", "SELECT amount FROM readings");
        restored.createQuery("q", "replicas = 2", "SELECT amount FROM readings");
        String select = "SELECT -amount AS amount FROM readings";
        String boundary = original.cluster
                .executeSql("CREATE OR REPLACE QUERY q AS " + select)
                .results()
                .getFirst()
                .message()
                .replace("replaced query q at ", "");

        assertThatCode(() -> restored.cluster.executeSql(
                        "CREATE OR REPLACE QUERY q WITH (boundary = '" + boundary + "') AS " + select))
                .doesNotThrowAnyException();
    }

    private static void commitSeconds(ScriptedCluster script, int fromSecond, int toSecond) {
        script.commitSegment(
                1,
                fromSecond,
                toSecond,
                IntStream.range(fromSecond, toSecond)
                        .mapToObj(second -> new Reading(second, second))
                        .toArray(Reading[]::new));
    }
}

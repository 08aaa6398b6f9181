package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.MARKERS;

import java.util.List;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each input row fails one expression of a scan, and must count once. In a staged query, two stages have scans. */
class ScanErrorFaultTest {
    private static final String FAILING_EXPRESSION = "1 / (stream_id - stream_id)";

    enum Plan {
        ONE_STAGE("replicas = 2"),
        STAGED("replicas = 2, parallelism = 2");

        private final String options;

        Plan(String options) {
            this.options = options;
        }
    }

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private int nextSecond;

    @ParameterizedTest
    @EnumSource
    void countSurvivesARestartOfAllNodes(Plan plan) {
        RecordReader reader = createQuery(plan);
        sendSeconds(25);

        script.restartNodes();
        sendSeconds(15);

        assertCountsEachRow(reader);
    }

    @ParameterizedTest
    @EnumSource
    void rowsOfConfirmedOutputCountOnce(Plan plan) {
        RecordReader reader = createQuery(plan);
        sendSeconds(15);

        script.world.listProcesses().forEach(process -> process.getDisk().hangSyncs());
        sendSeconds(15);
        script.world.listProcesses().forEach(process -> process.getDisk().releaseSyncs());
        sendSeconds(10);

        assertCountsEachRow(reader);
    }

    @ParameterizedTest
    @EnumSource
    void countSurvivesTheLossOfEachReplicaInTurn(Plan plan) {
        RecordReader reader = createQuery(plan);
        sendSeconds(25);

        for (String node : List.copyOf(script.cluster.listReplicas("q", -1))) {
            SimulatedProcess process = script.world.getProcess(node);
            process.getEnvironment().storage().delete("fragments");
            process.restart();
            sendSeconds(15);
        }

        assertCountsEachRow(reader);
    }

    private RecordReader createQuery(Plan plan) {
        script.createStream(MARKERS, 2);
        return script.createQuery(
                "q",
                plan.options,
                "SELECT LAG(quotient) OVER (PARTITION BY stream_id ORDER BY ts) AS previous_quotient FROM (SELECT ts, stream_id, "
                        + FAILING_EXPRESSION + " AS quotient FROM readings) UNION ALL SELECT " + FAILING_EXPRESSION
                        + " FROM markers");
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond);
            script.sendSecond(2, nextSecond++);
            script.world.runFor(SECOND);
        }
    }

    private void assertCountsEachRow(RecordReader reader) {
        script.waitUntilStable(reader, nextSecond);
        script.world.runFor(10 * SECOND);
        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("q"))
                        .queries()
                        .getFirst()
                        .scanErrorCount())
                .isEqualTo(2L * nextSecond);
    }
}

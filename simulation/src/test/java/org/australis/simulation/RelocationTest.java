package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code regions = 'all'} and {@code ALTER QUERY ... SET}. */
class RelocationTest extends FailingQueryFixture {
    private static final String STAGED_PAIRS =
            "SELECT a.amount FROM readings a JOIN readings b ON a.ts = b.ts AND a.amount = b.amount"
                    + " JOIN readings c ON a.ts = c.ts AND a.stream_id = c.stream_id";

    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "placement = 'staged'", "parallelism = 2"})
    void recordMovesWholeAfterItsInputHasExpired(String options) {
        RecordReader reader = script.createQuery("q", "regions = 'r2', replicas = 1, " + options, STAGED_PAIRS);
        outlastRetention();

        alterQuery("regions = 'r1,r3'");
        assertThat(explainQuery()).contains("is joining", "is leaving");
        sendSeconds(90);

        assertThat(explainQuery()).doesNotContain("joining", "leaving", "r2-");
        assertThat(listRegions()).containsExactly("r1", "r3");
        assertThat(readCompleteRecord()).hasSize(nextSecond).isEqualTo(reader.getStableRows());
    }

    @ParameterizedTest
    @ValueSource(strings = {"fused", "staged"})
    void cutOffRegionKeepsItsRowsWithAChainInAllRegions(String placement) {
        RecordReader reader =
                script.createQuery("q", "regions = 'r2,r3', placement = '" + placement + "'", STAGED_PAIRS);
        sendSeconds(5);
        List<String> earlierReplicas = listReplicas();
        alterQuery("regions = 'ALL'");
        sendSeconds(20);
        assertThat(listReplicas()).hasSize(3).containsAll(earlierReplicas);

        script.world.getNetwork().isolate("r1");
        sendSeconds(10);
        script.world.runFor(3 * SECOND);

        assertThat(reader.getTentativeRows()).hasSize(10);
    }

    @Test
    void replicasStayUntilTheirSuccessorHasTheRecord() {
        createQuery(PAIRS);
        outlastRetention();
        List<String> earlierReplicas = listReplicas();
        earlierReplicas.forEach(node -> script.world.getProcess(node).crash());
        alterQuery("regions = 'r1', replicas = 1");
        sendSeconds(150);
        assertThat(listReplicas()).containsAll(earlierReplicas);

        script.world.getProcess(earlierReplicas.getFirst()).restart();
        sendSeconds(120);

        assertThat(listRegions()).containsExactly("r1");
        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @Test
    void lostJoiningReplicaIsReplaced() {
        createQuery(PAIRS);
        outlastRetention();
        alterQuery("regions = 'r1', replicas = 1");
        String lostNode = listReplicas().getFirst();
        script.world.getProcess(lostNode).crash();
        sendSeconds(220);

        assertThat(listRegions()).containsExactly("r1");
        assertThat(listReplicas()).doesNotContain(lostNode);
        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @ParameterizedTest
    @ValueSource(strings = {REPLACEMENT, "ALTER QUERY q SET (regions = 'r2')"})
    void statementDuringARelocationKeepsTheRecord(String statement) {
        createQuery(PAIRS);
        outlastRetention();
        alterQuery("regions = 'r1', replicas = 1");
        script.cluster.executeSql(statement);
        sendSeconds(90);
        script.restartNodes();
        sendSeconds(10);

        assertThat(explainQuery()).doesNotContain("joining", "leaving");
        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @Test
    void omittedOptionKeepsItsValueInAQueryWithoutInput() {
        script.createQuery("q", "regions = 'r3'", PAIRS);
        alterQuery("replicas = 1");
        script.world.runFor(60 * SECOND);
        assertThat(listRegions()).containsExactly("r3");

        alterQuery("regions = 'r2'");
        script.world.runFor(60 * SECOND);
        assertThat(listRegions()).containsExactly("r2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "regions = 'r9' | names 'r9'",
                "replicas = 1 | lists 2 regions",
                "regions = 'all', replicas = 2 | cannot be combined",
                "max_delay = '5s' | unknown option"
            })
    void invalidOptionChangesNothing(String options, String expectedMessage) {
        createQuery(PAIRS);
        String expectedPlan = explainQuery();

        assertThatThrownBy(() -> alterQuery(options)).hasMessageContaining(expectedMessage);
        assertThat(explainQuery()).isEqualTo(expectedPlan);
    }

    @Test
    void failedQueryIsNotAltered() {
        failQuery();

        assertThatThrownBy(() -> alterQuery("regions = 'all'")).hasMessageContaining("failed replica");
    }

    private void alterQuery(String options) {
        script.cluster.executeSql("ALTER QUERY q SET (" + options + ")");
    }

    private String explainQuery() {
        return script.cluster
                .executeSql("EXPLAIN q")
                .results()
                .getFirst()
                .rows()
                .toString();
    }

    private List<String> listRegions() {
        return listReplicas().stream()
                .map(script.cluster.getConfig()::findRegion)
                .toList();
    }
}

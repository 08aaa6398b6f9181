package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.junit.jupiter.api.Test;

class RoutineStatementTest {
    private static final String SCALE =
            "CREATE OR REPLACE FUNCTION scale_amount(x DOUBLE) RETURNS DOUBLE RETURN %d * x";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    @Test
    void functionOutlivesARestartAndCannotChangeWhileAQueryUsesIt() {
        assertThat(executeSql(SCALE.formatted(3)).message()).isEqualTo("created function scale_amount");
        assertThat(executeSql(SCALE.formatted(2)).message()).isEqualTo("replaced function scale_amount");
        RecordReader reader =
                script.createQuery("q", "start = 'earliest'", "SELECT Scale_Amount(amount) FROM readings");
        script.restartNodes();
        script.commitSegment(1, 0, 2, new ScriptedCluster.Reading(1, 21));
        script.waitUntilStable(reader, 2);

        assertThat(reader.formatStableValues()).containsExactly("[42.0]");
        assertThat(executeSql("SHOW FUNCTIONS").rows())
                .containsExactly(List.of("scale_amount", "x DOUBLE", "DOUBLE", "2 * x"));
        assertThat(executeSql(SCALE.formatted(2)).message()).endsWith("is unchanged");
        for (String change : List.of(SCALE.formatted(3), "DROP FUNCTION scale_amount")) {
            assertThatThrownBy(() -> executeSql(change)).hasMessageContaining("query 'q' uses function 'scale_amount'");
        }
        executeSql("DROP QUERY q; DROP FUNCTION scale_amount");
        assertThat(executeSql("SHOW FUNCTIONS").rows()).isEmpty();
    }

    @Test
    void functionThatAViewOrAFunctionUsesCannotBeDropped() {
        executeSql(
                SCALE.formatted(2)
                        + "; CREATE FUNCTION f(x DOUBLE) RETURNS DOUBLE RETURN scale_amount(x); CREATE VIEW v AS SELECT f(amount) FROM readings");

        assertThatThrownBy(() -> executeSql("DROP FUNCTION scale_amount")).hasMessageContaining("function 'f' uses");
        assertThatThrownBy(() -> executeSql("DROP FUNCTION f")).hasMessageContaining("view 'v' uses");
        assertThatThrownBy(() -> executeSql("DROP MODEL f")).hasMessageContaining("there is no model named 'f'");
    }

    private StatementResult executeSql(String statement) {
        return script.cluster.executeSql(statement).results().getFirst();
    }
}

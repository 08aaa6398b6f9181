package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;

class CancelledVersionStatusTest {
    private static final String SELECT = "SELECT amount FROM readings";

    @Test
    void liveFrontierIgnoresACancelledVersion() {
        QuotaFixture fixture = new QuotaFixture();
        ScriptedCluster script = fixture.script;
        script.createQuery("q", "start = 'earliest'", SELECT);
        fixture.sendLiveRows(0, 2, 1, false);
        for (String time : List.of("01:00:00", "00:30:00")) {
            script.cluster.executeSql(
                    "CREATE OR REPLACE QUERY q WITH (boundary = '1970-01-01 " + time + "') AS " + SELECT);
        }
        fixture.sendLiveRows(2, 7, 1, false);

        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("q"))
                        .queries()
                        .getFirst()
                        .liveFrontier())
                .isLessThanOrEqualTo(7 * SECOND);
    }
}

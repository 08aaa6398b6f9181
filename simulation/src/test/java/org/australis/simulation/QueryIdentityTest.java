package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.math.BigDecimal;
import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.schema.KeyTolerance;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;

class QueryIdentityTest {
    @Test
    void firstIdAndTolerancesOutliveTheFirstVersionButNotAPurge() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(4, 1);
        putQuery(script, "amount WITHIN 0.5");
        long firstId = describeQuery(script).id();
        assertThatThrownBy(() -> putQuery(script, "amount WITHIN 1")).hasMessageContaining("same option key");
        script.commitSegment(1, 0, 10, new Reading(5, 1));
        putQuery(script, "amount within 0.50", 3001);
        script.commitSegment(1, 10, 20);
        putQuery(script, "amount WITHIN 0.5");
        script.commitSegment(1, 20, 60);
        // A reader of the old versions may renew its lease for 60 s.
        script.world.runFor(60 * SECOND);
        script.world.runUntil(
                () -> script.cluster.getCatalog().list(QueryEntry.KIND).size() == 1, 30 * SECOND);
        script.restartNodes();

        QueryDescription replaced = describeQuery(script);
        assertThat(replaced.id()).isEqualTo(firstId + 2);
        assertThat(replaced.firstId()).isEqualTo(firstId);
        assertThat(replaced.keyTolerances()).containsExactly(new KeyTolerance(List.of(0), new BigDecimal("0.5")));

        script.cluster.executeSql("DROP QUERY amounts PURGE");
        putQuery(script, "amount");
        QueryDescription recreated = describeQuery(script);
        assertThat(recreated.firstId()).isEqualTo(recreated.id()).isGreaterThan(replaced.id());
        assertThat(recreated.keyTolerances()).isEmpty();
    }

    private static void putQuery(ScriptedCluster script, String key) {
        putQuery(script, key, 3000);
    }

    private static void putQuery(ScriptedCluster script, String key, int maxDelayMillis) {
        script.cluster.executeSql("CREATE OR REPLACE QUERY amounts WITH (retention = '20s', max_delay = '"
                + maxDelayMillis + "ms', key = '" + key + "') AS SELECT amount FROM readings");
    }

    private static QueryDescription describeQuery(ScriptedCluster script) {
        return script.cluster.await(script.cluster.getAdmin().describeQuery("amounts"));
    }
}

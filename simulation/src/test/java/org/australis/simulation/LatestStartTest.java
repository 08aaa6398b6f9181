package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatestStartTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void latestIsRefusedWhileTheOnlyActivePartitionDoesNotAnswer(boolean hasClosedStream) {
        ScriptedCluster script = new ScriptedCluster(1, new Topology(5, 2, 1));
        script.createStream(READINGS, 5);
        if (hasClosedStream) {
            script.createStream(READINGS, 2);
            script.commitSegment(2, 0, 1);
            script.cluster.executeSql("ALTER STREAM '2' INTO readings CLOSE");
        }
        script.commitSegment(5, 0, 10);
        List<String> members = script.cluster.listMembers(READINGS, "r5");
        members.forEach(member -> script.world.getProcess(member).pause());
        script.world.runFor(10 * SECOND);

        String sql = "CREATE QUERY q AS SELECT amount FROM readings";
        assertThatThrownBy(() -> script.cluster.executeSql(sql))
                .hasMessageContaining("cannot resolve start in table 'readings'");

        members.forEach(member -> script.world.getProcess(member).resume());
        script.world.runFor(10 * SECOND);
        script.cluster.executeSql(sql);
        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "q").start())
                .isEqualTo(10 * SECOND);
    }

    @Test
    void queryWhoseLookbackExceedsTheRetainedInputStartsOneLookbackAfterTheTrimLimit() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.commitSegment(1, 0, 100);
        Transaction transaction = Transaction.create();
        transaction.put(TrimLimitEntry.KIND, READINGS, new TrimLimitEntry(90 * SECOND));
        script.cluster.await(script.cluster.getNode("r1-n1").getCatalog().submit(transaction));

        script.createQuery(
                "sums",
                "start = 'latest'",
                "SELECT SUM(amount) OVER (ORDER BY ts RANGE INTERVAL '60' SECOND PRECEDING) AS amount_sum FROM readings");

        assertThat(script.cluster.getCatalog().get(QueryEntry.KIND, "sums").start())
                .isEqualTo((90 + 60) * SECOND);
    }
}

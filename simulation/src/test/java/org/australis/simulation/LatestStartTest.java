package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LatestStartTest {
    @Test
    @ExpectedToFail(value = "N224", withExceptions = AssertionError.class)
    void queryWhoseLookbackExceedsTheRetainedInputStartsAtTheLatestTime() {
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
                .isEqualTo(100 * SECOND);
    }
}

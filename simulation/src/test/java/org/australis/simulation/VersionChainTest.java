package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.junit.jupiter.api.Test;

/** The versions of a query form one readable record. */
class VersionChainTest extends FailingQueryFixture {
    private static final String SELECT = "SELECT amount FROM readings";

    @Test
    void replacementCancelsVersionsWithAFutureBoundary() {
        RecordReader reader = createQuery("SELECT 1 AS number FROM readings");
        sendSeconds(2);
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (start = '1970-01-01 00:00:08') AS SELECT 2 AS number FROM readings");
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (start = '1970-01-31 00:00:00') AS SELECT 3 AS number FROM readings");
        sendSeconds(2);

        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS SELECT 4 AS number FROM readings");
        sendSeconds(6);

        assertThat(readCompleteRecord()).isEqualTo(reader.getStableRows());
        assertThat(String.join("", reader.formatStableValues())).isEqualTo("[1]".repeat(4) + "[4]".repeat(6));
    }

    @Test
    void trimmedMiddleVersionExpiresItsPredecessor() {
        script.createStream(READINGS, 2);
        String statement = "CREATE OR REPLACE QUERY q WITH (retention = '20s', max_delay = '%dms') AS " + SELECT;
        script.cluster.executeSql(statement.formatted(3000));
        sendSeconds(5);
        script.cluster.executeSql(statement.formatted(3001));
        sendSeconds(60);
        script.cluster.executeSql(statement.formatted(3002));
        sendSeconds(5);
        script.commitSegment(2, 0, nextSecond);
        script.world.runFor(90 * SECOND);

        assertThat(readCompleteRecord()).hasSizeBetween(20, nextSecond - 6);
    }
}

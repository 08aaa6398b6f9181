package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stable frontier of a dropped query, at which an export ends, includes the versions after a failed one. */
class DroppedGapFrontierTest extends FailingQueryFixture {
    @ParameterizedTest
    @CsvSource({"25, 25", "10, 3"})
    void frontierPassesAGapOnlyIfOutputFollowsIt(int inputEndSecond, long expectedFrontierSecond) {
        createQuery(PAIRS);
        script.commitSegment(1, 0, 3);
        script.cluster.executeSql(REPLACEMENT.replace(" AS SELECT", " WITH (start = '1970-01-01 00:00:20') AS SELECT"));
        nextSecond = 3;
        commitBurst();
        script.commitSegment(1, 4, inputEndSecond);
        script.world.runFor(5 * SECOND);
        assertThat(script.showQueries()).anyMatch(row -> row.contains("failed"));

        script.cluster.executeSql("DROP QUERY q");

        for (long delayNanos : new long[] {SECOND, 30 * SECOND}) {
            script.world.runFor(delayNanos);
            QueryStatus status = script.cluster
                    .await(script.cluster.getAdmin().getStatus("q"))
                    .queries()
                    .getFirst();
            assertThat(status.stableFrontier()).isEqualTo(expectedFrontierSecond * SECOND);
        }
    }
}

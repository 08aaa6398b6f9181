package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.client.lifecycle.AlertChange.Type.CONFIRMED;
import static org.australis.client.lifecycle.AlertChange.Type.NEW;
import static org.australis.client.lifecycle.AlertChange.Type.WITHDRAWN;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertLifecycle;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session has one row while stream 2 is absent. The correction adds rows to it. */
class SessionAlertTest {
    private static final String SESSIONS =
            " FROM TABLE(SESSION(TABLE readings PARTITION BY amount, DESCRIPTOR(ts), INTERVAL '2' SECOND))";
    private static final String GROUPS = " GROUP BY window_start, window_end, amount";
    private static final String ODD_SESSIONS = "SELECT amount" + SESSIONS + GROUPS + " HAVING MOD(COUNT(*), 2) = 1";

    /** The condition keeps the sessions and the aggregation in separate operators. */
    private static final String UNFUSED_ODD_SESSIONS =
            "SELECT amount" + SESSIONS + " WHERE window_end > ts" + GROUPS + " HAVING MOD(COUNT(*), 2) = 1";

    private static final String ODD_SESSIONS_OF_SESSIONS =
            "WITH s AS (SELECT amount, window_end AS end_time, COUNT(*) AS n" + SESSIONS + GROUPS + ")"
                    + " SELECT amount FROM TABLE(SESSION(TABLE s PARTITION BY amount, DESCRIPTOR(end_time), INTERVAL '5' SECOND))"
                    + GROUPS + " HAVING MOD(SUM(n), 2) = 1";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
    private final List<AlertChange.Type> changes = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {ODD_SESSIONS, UNFUSED_ODD_SESSIONS, ODD_SESSIONS_OF_SESSIONS})
    void falseAlertIsWithdrawnOnceEverySessionHasEnded(String select) {
        RecordReader reader = raiseAlert("replicas = 2", select);

        script.commitSegment(2, 0, 3600, new Reading(2, 7));
        script.commitSegment(1, 10, 3600);
        script.waitUntilStable(reader, 3600);
        script.world.runFor(5 * SECOND);

        assertThat(changes).containsExactly(NEW, WITHDRAWN);
    }

    @ParameterizedTest
    @ValueSource(strings = {ODD_SESSIONS, UNFUSED_ODD_SESSIONS, ODD_SESSIONS_OF_SESSIONS})
    void alertWhoseSessionIsExtendedIsNotWithdrawn(String select) {
        raiseAlert("parallelism = 3", select);

        extendSession(10, 24);
        script.restartNodes();
        script.world.runFor(10 * SECOND);
        extendSession(24, 40);
        sendEmptySeconds(40, 70);

        assertThat(changes).containsExactly(NEW, CONFIRMED);
    }

    @ParameterizedTest
    @ValueSource(strings = {ODD_SESSIONS, UNFUSED_ODD_SESSIONS, ODD_SESSIONS_OF_SESSIONS})
    void falseAlertIsWithdrawnOnlyAfterItsExtendedSession(String select) {
        raiseAlert("parallelism = 3", select);

        extendSession(10, 41);
        assertThat(changes).containsExactly(NEW);
        sendEmptySeconds(41, 70);

        assertThat(changes).containsExactly(NEW, WITHDRAWN);
    }

    /** The inner sessions have one row each and end in turn, while the outer one stays open. */
    @Test
    void alertIsNotWithdrawnWhileAnOuterSessionIsOpen() {
        raiseAlert("replicas = 2", ODD_SESSIONS_OF_SESSIONS);

        script.commitSegment(2, 0, 10, new Reading(4, 7), new Reading(7, 7));
        for (long second = 10; second < 46; second += 3) {
            script.commitSegment(1, second, second + 3);
            script.commitSegment(2, second, second + 3, new Reading(second, 7));
            script.world.runFor(3 * SECOND);
        }
        sendEmptySeconds(46, 70);

        assertThat(changes).containsExactly(NEW, CONFIRMED);
    }

    /** Adds one row per second. The first call also adds the 8 rows that stream 2 has withheld. */
    private void extendSession(long fromSecond, long toSecond) {
        if (fromSecond == 10) {
            script.commitSegment(
                    2,
                    0,
                    10,
                    LongStream.range(2, 10)
                            .mapToObj(second -> new Reading(second, 7))
                            .toArray(Reading[]::new));
        }
        for (long second = fromSecond; second < toSecond; second++) {
            script.commitSegment(1, second, second + 1);
            script.commitSegment(2, second, second + 1, new Reading(second, 7));
            script.world.runFor(SECOND);
        }
    }

    private void sendEmptySeconds(long fromSecond, long toSecond) {
        for (long second = fromSecond; second < toSecond; second++) {
            script.commitSegment(1, second, second + 1);
            script.commitSegment(2, second, second + 1);
            script.world.runFor(SECOND);
        }
    }

    private RecordReader raiseAlert(String options, String select) {
        RecordReader reader = script.createQuery("q", options, select);
        QueryDescription query = script.cluster.await(script.cluster.getAdmin().describeQuery("q"));
        AlertLifecycle lifecycle = new AlertLifecycle(query, BEGINNING);
        new QuerySubscription(script.cluster.createClient("alerts", "r1"), "q", BEGINNING, new QueryListener() {
            @Override
            public void onEvent(QueryEvent event) {
                applyEvent(event, query.alertTiming().withdrawalDelayNanos());
            }

            @Override
            public boolean needsWithdrawalDelay() {
                return true;
            }

            @Override
            public void onWithdrawalDelay(long frontier, long delayNanos) {
                applyEvent(new QueryEvent.Stable(frontier, frontier, Batch.EMPTY), delayNanos);
            }

            @Override
            public void onFailure(AustralisException failure) {
                throw failure;
            }

            private void applyEvent(QueryEvent event, long delayNanos) {
                lifecycle.applyEvent(event, delayNanos).forEach(change -> changes.add(change.type()));
            }
        });
        script.commitSegment(1, 0, 10, new Reading(1, 7));
        script.world.runFor(5 * SECOND);
        assertThat(changes).containsExactly(NEW);
        return reader;
    }
}

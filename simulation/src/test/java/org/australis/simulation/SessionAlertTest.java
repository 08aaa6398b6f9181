package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.client.lifecycle.AlertChange;
import org.australis.client.lifecycle.AlertLifecycle;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session has one row while stream 2 is absent, and two after the correction. No further row follows. */
class SessionAlertTest {
    private static final String SINGLE_ROW_SESSIONS = """
            SELECT amount FROM TABLE(SESSION(TABLE readings PARTITION BY amount, DESCRIPTOR(ts), INTERVAL '2' SECOND))
            GROUP BY window_start, window_end, amount HAVING COUNT(*) = 1""";

    @Test
    void falseAlertIsNew() {
        assertThat(runCorrection()).startsWith(AlertChange.Type.NEW).doesNotContain(AlertChange.Type.CONFIRMED);
    }

    @Test
    @ExpectedToFail(value = "U25", withExceptions = AssertionError.class)
    void falseAlertIsWithdrawnOnceEverySessionHasEnded() {
        assertThat(runCorrection()).contains(AlertChange.Type.WITHDRAWN);
    }

    private static List<AlertChange.Type> runCorrection() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        RecordReader reader = script.createQuery("q", "replicas = 2", SINGLE_ROW_SESSIONS);
        QueryDescription query = script.cluster.await(script.cluster.getAdmin().describeQuery("q"));
        AlertLifecycle lifecycle = new AlertLifecycle(query, BEGINNING);
        List<AlertChange.Type> changes = new ArrayList<>();
        new QuerySubscription(script.cluster.createClient("alerts", "r1"), "q", BEGINNING, new QueryListener() {
            @Override
            public void onEvent(QueryEvent event) {
                lifecycle
                        .applyEvent(event, query.alertTiming().withdrawalDelayNanos())
                        .forEach(change -> changes.add(change.type()));
            }

            @Override
            public void onFailure(AustralisException failure) {
                throw failure;
            }
        });
        script.commitSegment(1, 0, 10, new ScriptedCluster.Reading(1, 7));
        script.world.runFor(5 * SECOND);
        script.commitSegment(2, 0, 3600, new ScriptedCluster.Reading(2, 7));
        script.commitSegment(1, 10, 3600);
        script.waitUntilStable(reader, 3600);
        script.world.runFor(5 * SECOND);
        return changes;
    }
}

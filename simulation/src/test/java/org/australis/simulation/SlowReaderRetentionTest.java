package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collections;
import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's retention waits for its subscribers, but not for one whose process has ended. */
class SlowReaderRetentionTest {
    private static final String SELECT = "SELECT amount FROM readings";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private final RecordReader reader = script.createQuery("q", "retention = '10s'", SELECT);
    private int nextSecond;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subscriberThatIsBehindByMoreThanTheRetentionGetsEveryRow(boolean isReplaced) {
        sendSeconds(5);
        reader.getSubscription().pause();
        sendSeconds(5);
        if (isReplaced) {
            script.cluster.executeSql(
                    "CREATE OR REPLACE QUERY q WITH (retention = '10s', max_delay = '3001ms') AS " + SELECT);
        }
        sendSeconds(90);
        reader.getSubscription().resume();
        script.waitUntilStable(reader, nextSecond);

        assertThat(reader.getStableRows()).hasSize(nextSecond);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorResumesAtTheProcessedPosition(boolean isCrashed) {
        QuerySubscription subscription = subscribeWithoutProcessing("consumer");
        sendSeconds(90);
        if (isCrashed) {
            script.world.getProcess("consumer").crash();
        } else {
            subscription.close();
        }
        sendSeconds(40);

        assertWholeRecordIsRetained();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newOrRestartedReplicasKeepTheLeaseOfACrashedConsumer(boolean isRestarted) {
        subscribeWithoutProcessing("consumer");
        sendSeconds(40);
        script.world.getProcess("consumer").crash();
        List<String> replicas = script.cluster.listReplicas("q", -1);
        for (String node : replicas) {
            if (isRestarted) {
                script.world.getProcess(node).crash();
                script.world.getProcess(node).restart();
            } else {
                script.cluster.await(script.cluster.getAdmin().setNodeState(node, NodeState.DRAINING));
            }
        }
        sendSeconds(55);

        assertThat(Collections.disjoint(script.cluster.listReplicas("q", -1), replicas))
                .isEqualTo(!isRestarted);
        assertWholeRecordIsRetained();
    }

    @Test
    void expiredStartIsRefusedBeforeAnyEvent() {
        sendSeconds(40);
        RecordReader expiredReader = script.subscribe("q", SECOND);
        for (int index = 0; index < 100; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND / 100);
        }

        assertThat(expiredReader.getFailure()).contains("is retained from");
        assertThat(expiredReader.getTentativeEventCount()).isZero();
        assertThat(expiredReader.listStates()).isEmpty();
    }

    @Test
    void leaseOfACrashedSubscriberExpires() {
        sendSeconds(5);
        script.world.getProcess("q").crash();
        sendSeconds(90);
        RecordReader laterReader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(laterReader, nextSecond);

        assertThat(laterReader.getStableRows()).hasSizeBetween(10, 40);
    }

    @Test
    void retentionWaitsForAnEarlierVersionThatIsStillFinishing() {
        script.createStream(ScriptedCluster.READINGS, 2);
        reader.getSubscription().close();
        sendSeconds(5);
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (retention = '10s') AS " + SELECT + " WHERE stream_id = 1");
        sendSeconds(60);
        RecordReader resumedReader = script.subscribe("q", 0);
        script.commitSegment(2, 0, nextSecond);
        script.waitUntilStable(resumedReader, nextSecond);

        assertThat(resumedReader.getStableRows()).hasSize(nextSecond);
    }

    private QuerySubscription subscribeWithoutProcessing(String processName) {
        return new QuerySubscription(script.cluster.createClient(processName, "r1"), "q", 0, new QueryListener() {
            @Override
            public void onEvent(QueryEvent event) {}

            @Override
            public long getProcessedPosition() {
                return 0;
            }

            @Override
            public boolean keepsLeaseAfterClose() {
                return true;
            }

            @Override
            public void onFailure(AustralisException error) {
                script.world.fail(error);
            }
        });
    }

    private void assertWholeRecordIsRetained() {
        RecordReader successor = script.subscribe("q", 0);
        script.waitUntilStable(successor, nextSecond);
        assertThat(successor.getStableRows()).hasSize(nextSecond);
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}

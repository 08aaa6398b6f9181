package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.stream.LongStream;
import org.australis.client.admin.AdminClient;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Labels and states in the cases where a head lacks the list of streams, or the time at which input was first sent. */
class UnknownInputTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
    private final RecordReader reader =
            script.createQuery("amounts", "regions = 'r1,r3'", "SELECT ts, amount FROM readings");

    @Test
    void cutOffReplicaDeclaresThatItsListOfSitesMayBeIncomplete() {
        sendLiveSeconds(0, 3, 1, 2);
        script.world.getNetwork().isolate("r1");
        script.world.runFor(10 * SECOND);
        script.cluster.await(new AdminClient(script.cluster.createClient("operator", "r2"))
                .executeSql("CREATE STREAM '7' INTO readings WITH (region = 'r2', site = '7')"));
        sendLiveSeconds(3, 8, 1, 2);

        assertThat(reader.getLastLabel())
                .filteredOn(input -> input.cause() == MissingInput.Cause.ABSENT)
                .singleElement()
                .satisfies(input -> {
                    assertThat(input.region()).isEqualTo("r2");
                    assertThat(input.sites()).containsExactly("2");
                    assertThat(input.includesUnknownSites()).isTrue();
                });
    }

    @Test
    void resentInputBeforeTheBacklogOfAnotherStreamIsNotCurrent() {
        sendLiveSeconds(0, 3, 1, 2);
        List<String> nodes = script.listNodeNames();
        nodes.forEach(node -> script.world.getProcess(node).powerOff());
        LongStream.range(3, 20).forEach(second -> script.sendSecond(2, second));
        script.world.runFor(17 * SECOND);
        nodes.forEach(node -> script.world.getProcess(node).restart());
        script.world.runFor(10 * SECOND);

        script.sendSecond(2, 20);
        script.world.runFor(SECOND / 2);
        RecordReader newReader = script.subscribe("amounts", 0);
        script.sendSecond(1, 3);
        script.waitUntilStable(newReader, 4);
        script.world.runFor(3 * SECOND);
        assertThat(newReader.listStates()).isNotEmpty().doesNotContain(FeedState.STABLE);

        LongStream.range(4, 21).forEach(second -> script.sendSecond(1, second));
        sendLiveSeconds(21, 26, 1, 2);
        assertThat(newReader.getState()).isEqualTo(FeedState.STABLE);
    }

    @Test
    @ExpectedToFail(value = "N930", withExceptions = AssertionError.class)
    void oldInputThatAllSourcesSubmitAtTheLivePaceIsNotCurrent() {
        sendLiveSeconds(0, 3, 1, 2);
        script.world.runFor(17 * SECOND);

        sendLiveSeconds(3, 8, 1, 2);

        assertThat(reader.getState()).isNotEqualTo(FeedState.STABLE);
    }

    @Test
    void newSubscriptionWithoutAReplicaIsStalledBeforeALongBound() {
        RecordReader newReader = subscribeWithoutReplica("off");

        script.world.runFor(4 * SECOND);

        assertThat(newReader.getState()).isEqualTo(FeedState.STALLED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"off", "split"})
    void newSubscriptionWithoutAReplicaIsNeverStable(String fallback) {
        RecordReader newReader = subscribeWithoutReplica(fallback);

        script.world.runFor(4 * SECOND);

        assertThat(newReader.listStates()).isNotEmpty().doesNotContain(FeedState.STABLE);
    }

    @Test
    void newSubscriptionWhoseOnlyReachableReplicaIsStalledIsNeverStable() {
        script.createQuery("slow", "regions = 'r1,r3', max_delay = '10s'", "SELECT amount FROM readings");
        sendLiveSeconds(0, 3, 1, 2);
        script.world.getNetwork().isolate("r3");
        script.world.runFor(20 * SECOND);
        RecordReader newReader = script.subscribe("slow", 0);

        script.world.runFor(4 * SECOND);

        assertThat(newReader.listStates()).doesNotContain(FeedState.STABLE).endsWith(FeedState.STALLED);
    }

    private RecordReader subscribeWithoutReplica(String fallback) {
        script.createQuery(
                "slow",
                "regions = 'r3', replicas = 1, max_delay = '10s', fallback = '" + fallback + "'",
                "SELECT amount FROM readings");
        sendLiveSeconds(0, 3, 1, 2);
        script.world.getNetwork().isolate("r3");
        sendLiveSeconds(3, 8, 1, 2);
        return script.subscribe("slow", 0);
    }

    private void sendLiveSeconds(long fromSecond, long toSecond, int... streams) {
        for (long second = fromSecond; second < toSecond; second++) {
            for (int stream : streams) {
                script.sendSecond(stream, second);
            }
            script.world.runFor(SECOND);
        }
    }
}

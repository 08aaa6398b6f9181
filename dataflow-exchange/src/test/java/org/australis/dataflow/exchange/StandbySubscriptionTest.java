package org.australis.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.Segment;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.Test;

/** A subscription starts a scan, whose warm-up delays the live work of its node. */
class StandbySubscriptionTest {
    private static final List<String> REPLICA_NAMES = List.of("a", "b", "d");

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final List<String> subscribedReplicas = new ArrayList<>();

    @Test
    void onlyTheFirstReplicaGetsASubscriptionAfterHealing() {
        isolateConsumer();

        world.getNetwork().heal();
        world.runFor(5 * SECOND);

        assertThat(subscribedReplicas).containsOnly("a");
    }

    @Test
    void standbyGetsASubscriptionIfTheFirstReplicaStaysUnreachable() {
        isolateConsumer();

        world.getNetwork().heal();
        world.getNetwork().isolate("a");
        world.runFor(3 * SECOND / 2);

        assertThat(subscribedReplicas).contains("b");
    }

    private void isolateConsumer() {
        REPLICA_NAMES.forEach(this::startReplica);
        Endpoint consumer = network.startNode("c");
        FeedReceiver receiver = new FeedReceiver(
                consumer,
                new FeedId.Stage(1, 0, 0, 0),
                new Feed(consumer.storage(), "feed", 0),
                FeedReceiver.Mode.FIRST_HEALTHY,
                new FeedReceiver.Listener() {
                    @Override
                    public void onSegment(Segment segment, List<Span> changedSpans, long originNanos, boolean isLive) {}

                    @Override
                    public void onConfirmation() {}

                    @Override
                    public void onStorageFailure(RuntimeException error) {
                        world.fail(error);
                    }
                });
        receiver.setReplicas(REPLICA_NAMES);
        consumer.scheduler().scheduleRepeatedly(consumer.timeouts().heartbeatIntervalNanos(), receiver::poll);
        world.runFor(SECOND);
        world.getNetwork().isolate("c");
        world.runFor(10 * SECOND);
        subscribedReplicas.clear();
    }

    private void startReplica(String nodeName) {
        Endpoint endpoint = network.startNode(nodeName);
        LiveBroadcaster broadcaster = new LiveBroadcaster(endpoint, 0);
        endpoint.scheduler()
                .scheduleRepeatedly(
                        SECOND / 10, () -> broadcaster.publishEmptySpan(broadcaster.getStableFrontier() + 1));
        endpoint.messenger().listen(Service.FEED, _ -> new SessionHandler() {
            @Override
            public void onMessage(Session session, WireReader message) {
                if (FeedRequest.read(message) instanceof FeedRequest.Subscribe subscription) {
                    subscribedReplicas.add(nodeName);
                    broadcaster.addSubscriber(session, subscription.from());
                }
            }

            @Override
            public void onClose(Session session) {
                broadcaster.removeSubscriber(session);
            }
        });
    }
}

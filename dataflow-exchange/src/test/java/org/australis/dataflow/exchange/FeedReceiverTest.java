package org.australis.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.Test;

/** A consumer on node c, and replicas on nodes a and b that publish what the test tells them to. */
class FeedReceiverTest {
    private static final Schema SCHEMA = Schema.of(new Field("value", DataType.BIGINT));

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    /** The replicas that are asked for segments. */
    private final Set<LiveBroadcaster> activeReplicas = new HashSet<>();

    private final LiveBroadcaster second = serveFeed(network.startNode("b"));
    private final Endpoint consumer = network.startNode("c");
    private final Feed feed = new Feed(consumer.storage(), "feed", 0);
    private LiveBroadcaster first = serveFeed(network.startNode("a"));

    @Test
    void rejectedVersionReplacesThatOfAReplicaWhichGoesSilent() {
        publishIncomparableVersions();
        world.getNetwork().isolate("a");
        world.runFor(SECOND);
        assertThat(readValue()).isEqualTo(2);
    }

    @Test
    void rejectedVersionOfASilentReplicaIsDiscarded() {
        publishIncomparableVersions();
        world.getNetwork().isolate("b");
        world.runFor(SECOND);
        assertThat(readValue()).isEqualTo(1);
    }

    @Test
    void secondReplicaStaysActiveUntilARestartedReplicaDelivers() {
        startReceiver(FeedReceiver.Mode.FIRST_HEALTHY);
        assertThat(activeReplicas).containsExactly(first);
        world.getProcess("a").crash();
        activeReplicas.remove(first);
        world.runFor(SECOND);
        first = serveFeed(network.restartNode("a"));
        world.runFor(5 * SECOND);
        assertThat(activeReplicas).containsExactlyInAnyOrder(first, second);
        publishVersion(first, 1, List.of("1"));
        assertThat(readValue()).isEqualTo(1);
        world.runFor(2 * SECOND);
        assertThat(activeReplicas).containsExactly(first);
    }

    @Test
    void busyReplicaIsWaitedForAndStartsNoOther() {
        FeedReceiver receiver = startReceiver(FeedReceiver.Mode.FIRST_HEALTHY);
        first.setBusy(true);
        world.runFor(SECOND);
        publishVersion(first, 1, List.of("1"));

        assertThat(receiver.isProducerBusy()).isTrue();
        assertThat(second.hasSubscribers()).isFalse();
    }

    @Test
    void comparisonEndsIfTheOtherReplicaLacksAsMuch() {
        startReceiver(FeedReceiver.Mode.FIRST_HEALTHY);
        publishVersion(second, 2, List.of("1"));
        publishVersion(first, 1, List.of("1"));
        assertThat(second.hasSubscribers()).isTrue();

        world.runFor(2 * SECOND);

        assertThat(second.hasSubscribers()).isFalse();
        assertThat(readValue()).isEqualTo(1);
    }

    @Test
    void busyReplicaIsNotWaitedForOnceItIsUnreachable() {
        FeedReceiver receiver = startReceiver(FeedReceiver.Mode.ALL_REPLICAS);
        first.setBusy(true);
        world.runFor(SECOND);
        assertThat(receiver.isProducerBusy()).isTrue();

        world.getNetwork().isolate("a");
        world.runFor(SECOND);

        assertThat(receiver.isProducerBusy()).isFalse();
    }

    @Test
    void switchesToAStandbyThatLacksLessInput() {
        startReceiver(FeedReceiver.Mode.FIRST_HEALTHY);
        publishVersion(second, 2, List.of("1"));
        publishVersion(first, 1, List.of("1", "2"));

        assertThat(activeReplicas).containsExactly(second);
        assertThat(readValue()).isEqualTo(2);
    }

    private void publishIncomparableVersions() {
        startReceiver(FeedReceiver.Mode.ALL_REPLICAS);
        publishVersion(first, 1, List.of("1"));
        publishVersion(second, 2, List.of("2", "3"));
        assertThat(readValue()).isEqualTo(1);
    }

    private void publishVersion(LiveBroadcaster replica, long value, List<String> absentSites) {
        BatchBuilder rows = new BatchBuilder(SCHEMA, 1);
        rows.getColumn(0).appendLong(value);
        rows.endRow(5);
        MissingInput missing = new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", absentSites, "", 0);
        replica.publish(Segment.create(0, 10, rows.build(), List.of(missing)), OriginTimeline.NO_ORIGIN, false);
        world.runFor(SECOND / 2);
    }

    private long readValue() {
        assertThat(network.failures).isEmpty();
        return feed.read(0, 10).getFirst().decodeRows().getLongs(0)[0];
    }

    private FeedReceiver startReceiver(FeedReceiver.Mode mode) {
        FeedReceiver receiver =
                new FeedReceiver(consumer, new FeedId.Stage(1, 0, 0, 0), feed, mode, new FeedReceiver.Listener() {
                    @Override
                    public void onSegment(Segment segment, List<Span> changedSpans, long originNanos, boolean isLive) {}

                    @Override
                    public void onConfirmation() {}

                    @Override
                    public void onStorageFailure(RuntimeException error) {
                        world.fail(error);
                    }
                });
        receiver.setReplicas(List.of("a", "b"));
        consumer.scheduler().scheduleRepeatedly(SECOND / 20, receiver::poll);
        world.runFor(SECOND);
        return receiver;
    }

    private LiveBroadcaster serveFeed(Endpoint endpoint) {
        LiveBroadcaster broadcaster = new LiveBroadcaster(endpoint, 0);
        endpoint.messenger().listen(Service.FEED, _ -> new SessionHandler() {
            @Override
            public void onMessage(Session session, WireReader message) {
                if (FeedRequest.read(message) instanceof FeedRequest.Subscribe request) {
                    broadcaster.addSubscriber(session, request.from());
                    if (request.from() == Timestamps.END) {
                        activeReplicas.remove(broadcaster);
                    } else {
                        activeReplicas.add(broadcaster);
                    }
                }
            }

            @Override
            public void onClose(Session session) {
                broadcaster.removeSubscriber(session);
                activeReplicas.remove(broadcaster);
            }
        });
        return broadcaster;
    }
}

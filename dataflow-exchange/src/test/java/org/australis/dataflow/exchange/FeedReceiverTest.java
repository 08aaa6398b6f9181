package org.australis.dataflow.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.feed.StopReason;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TestNetwork;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Any replica may be the only one that holds some stable output. */
class FeedReceiverTest {
    private static final long STABLE_FRONTIER = 10;

    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final TestReplica first = new TestReplica("a");
    private final TestReplica second = new TestReplica("b");
    private final TestReplica third = new TestReplica("d");
    private final Endpoint consumer = network.startNode("c");
    private final Feed feed = new Feed(consumer.storage(), "feed", 0);
    private final FeedReceiver receiver =
            new FeedReceiver(consumer, new FeedId(1, 0, 0, 0), feed, new FeedReceiver.Listener() {
                @Override
                public void onSegment(Segment segment, List<Span> changedSpans, long originNanos) {}

                @Override
                public void onConfirmation() {}

                @Override
                public void onStorageFailure(RuntimeException error) {
                    world.fail(error);
                }
            });

    /** Answers each fetch with {@code refusal}, or with an empty stable segment if that is null. */
    private final class TestReplica implements SessionHandler {
        final LiveBroadcaster broadcaster;
        FeedMessage.@Nullable Trimmed refusal;

        TestReplica(String nodeName) {
            Endpoint endpoint = network.startNode(nodeName);
            broadcaster = new LiveBroadcaster(endpoint, 0, 0);
            endpoint.messenger().listen(Service.FEED, _ -> this);
        }

        @Override
        public void onMessage(Session session, WireReader message) {
            FeedRequest request = FeedRequest.read(message);
            if (request instanceof FeedRequest.Subscribe subscription) {
                broadcaster.addSubscriber(session, subscription.from());
            } else if (refusal != null) {
                session.send(refusal::write);
            } else if (request instanceof FeedRequest.Fetch fetch) {
                Segment segment = Segment.create(fetch.from(), fetch.to(), Batch.EMPTY, List.of());
                session.send(new FeedMessage.Data(segment, OriginTimeline.NO_ORIGIN)::write);
                session.send(new FeedMessage.FetchDone()::write);
            }
        }

        @Override
        public void onClose(Session session) {
            broadcaster.removeSubscriber(session);
        }
    }

    @Test
    void replicaThatHasRefusedIsAskedAgainAndDeliversItsCopiedHistory() {
        refuseFetchesWhileTheThirdCopiesHistory();

        third.refusal = null;
        world.runFor(5 * SECOND);

        assertThat(feed.getStableFrontier()).isEqualTo(STABLE_FRONTIER);
    }

    @Test
    void refusalOfAReplicaBecomesFinal() {
        refuseFetchesWhileTheThirdCopiesHistory();

        third.refusal = new FeedMessage.Trimmed(STABLE_FRONTIER, true);
        world.runFor(5 * SECOND);

        assertThat(receiver.isTrimmedEverywhere()).isTrue();
    }

    @Test
    void failureIsReportedAfterTheStableOutputOfTheReplicaThatFailedLast() {
        startReceiver();

        second.broadcaster.announceStableFrontier(STABLE_FRONTIER);
        List.of(first, second, third)
                .forEach(replica -> replica.broadcaster.announceFailure(StopReason.createFailure("overflow")));
        world.runFor(5 * SECOND);

        assertThat(feed.getStableFrontier()).isEqualTo(STABLE_FRONTIER);
        assertThat(receiver.findFailure()).isEqualTo(StopReason.createFailure("overflow"));
    }

    @Test
    void stalledReplicaDeliversItsStableOutputWhileTheFirstIsUnreachable() {
        MissingInput absence = new MissingInput(MissingInput.Cause.ABSENT, "t", "r01", List.of("1"), "", 0);
        for (TestReplica replica : List.of(second, third)) {
            replica.broadcaster.setStalledOn(List.of(absence));
        }
        startReceiver();
        world.getNetwork().isolate("a");
        world.runFor(5 * SECOND);

        second.broadcaster.announceStableFrontier(STABLE_FRONTIER);
        world.runFor(5 * SECOND);

        assertThat(feed.getStableFrontier()).isEqualTo(STABLE_FRONTIER);
    }

    private void refuseFetchesWhileTheThirdCopiesHistory() {
        for (TestReplica replica : List.of(first, second, third)) {
            replica.broadcaster.announceStableFrontier(STABLE_FRONTIER);
            replica.refusal = new FeedMessage.Trimmed(STABLE_FRONTIER, !replica.equals(third));
        }
        startReceiver();
        world.runFor(5 * SECOND);
        assertThat(receiver.findRetainedFrom()).isEqualTo(STABLE_FRONTIER);
        assertThat(receiver.isTrimmedEverywhere()).isFalse();
    }

    private void startReceiver() {
        receiver.setReplicas(List.of("a", "b", "d"));
        consumer.scheduler().scheduleRepeatedly(consumer.timeouts().retryIntervalNanos(), receiver::poll);
        world.runFor(SECOND);
    }
}

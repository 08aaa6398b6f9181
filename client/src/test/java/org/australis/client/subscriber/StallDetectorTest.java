package org.australis.client.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private static final long MAX_DELAY_NANOS = 3 * Timestamps.SECOND;

    @Test
    void announcementOfDeliveredInputDoesNotPostponeAStall() {
        TestNetwork network = new TestNetwork();
        Endpoint replica = network.startNode("a");
        LiveBroadcaster broadcaster = new LiveBroadcaster(replica, 0, 0);
        replica.messenger().listen(Service.FEED, _ -> (session, _) -> broadcaster.addSubscriber(session, 0));
        Endpoint subscriber = network.startNode("b");
        FeedReceiver receiver = new FeedReceiver(
                subscriber,
                new FeedId(1, 0, 0, 0),
                new Feed(subscriber.storage(), "feed", 0),
                new FeedReceiver.Listener() {
                    @Override
                    public void onSegment(Segment segment, List<Span> changedSpans, long originNanos) {}

                    @Override
                    public void onConfirmation() {}

                    @Override
                    public void onStorageFailure(RuntimeException error) {
                        network.world.fail(error);
                    }
                });
        receiver.setReplicas(List.of("a"));
        StallDetector detector = new StallDetector(subscriber.environment().clock(), 0);
        MissingInput absence = new MissingInput(MissingInput.Cause.ABSENT, "", "", List.of(), "query/stage-1", 0);
        detector.recordSegment(
                Segment.create(0, 1, Batch.EMPTY, Label.STABLE), subscriber.monotonicNanos(), MAX_DELAY_NANOS);
        long inputOriginNanos = replica.monotonicNanos() + Timestamps.SECOND / 10;
        network.world.runFor(2 * Timestamps.SECOND);

        broadcaster.announceInput(inputOriginNanos, MAX_DELAY_NANOS);
        network.world.runFor(Timestamps.SECOND / 2);
        assertThat(detector.updateStallCause(receiver, MAX_DELAY_NANOS, () -> absence))
                .isEmpty();
        network.world.runFor(Timestamps.SECOND);

        assertThat(detector.updateStallCause(receiver, MAX_DELAY_NANOS, () -> absence))
                .containsExactly(absence);
    }

    @Test
    void recentOutputEndsABacklogOnlyWhenItIsDelivered() {
        SimulatedWorld world = new SimulatedWorld(1);
        Clock clock = world.addProcess("client", "r01").start().clock();
        StallDetector detector = new StallDetector(clock, 0);
        world.runFor(40 * Timestamps.SECOND);

        detector.recordSegment(
                Segment.create(40, 41, Batch.EMPTY, Label.STABLE), clock.monotonicNanos(), MAX_DELAY_NANOS);
        assertThat(detector.checkBehind(false, () -> true, MAX_DELAY_NANOS)).isTrue();

        detector.recordDeliveredOrigin(clock.monotonicNanos());
        assertThat(detector.checkBehind(false, () -> false, MAX_DELAY_NANOS)).isFalse();
    }
}

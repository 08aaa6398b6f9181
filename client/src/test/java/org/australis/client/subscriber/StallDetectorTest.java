package org.australis.client.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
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
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private static final long MAX_DELAY_NANOS = 3 * Timestamps.SECOND;

    private final TestNetwork network = new TestNetwork();
    private final MissingInput absence =
            new MissingInput(MissingInput.Cause.ABSENT, "", "", List.of(), "query/stage-1", 0);
    private Endpoint replica;
    private Endpoint subscriber;
    private LiveBroadcaster broadcaster;
    private FeedReceiver receiver;
    private StallDetector detector;

    @BeforeEach
    void subscribe() {
        network.world.setCapacities(new Capacities(16_384, 2 << 10, 64 << 10, 32 << 20, 4 << 20, 256 << 20));
        replica = network.startNode("a");
        broadcaster = new LiveBroadcaster(replica, 0, 0);
        replica.messenger().listen(Service.FEED, _ -> new SessionHandler() {
            @Override
            public void onMessage(Session session, WireReader message) {
                broadcaster.addSubscriber(session, 0);
            }

            @Override
            public void onWritable(Session session) {
                broadcaster.onWritable(session);
            }
        });
        subscriber = network.startNode("b");
        detector = new StallDetector(subscriber.environment().clock(), 0);
        receiver = new FeedReceiver(
                subscriber,
                new FeedId(1, 0, 0, 0),
                new Feed(subscriber.storage(), "feed", 0),
                new FeedReceiver.Listener() {
                    @Override
                    public void onSegment(Segment segment, List<Span> changedSpans, long originNanos) {
                        detector.recordSegment(segment, !changedSpans.isEmpty(), originNanos, MAX_DELAY_NANOS);
                    }

                    @Override
                    public void onConfirmation() {}

                    @Override
                    public void onStorageFailure(RuntimeException error) {
                        network.world.fail(error);
                    }
                });
        receiver.setReplicas(List.of("a"));
    }

    @Test
    void replicaThatReturnsWithoutNewInputEndsNoStall() {
        network.world.runFor(5 * Timestamps.SECOND);
        broadcaster.pushSegment(
                Segment.create(0, 1, Batch.EMPTY, Label.STABLE), replica.monotonicNanos() - 2 * Timestamps.SECOND);
        network.world.runFor(3 * Timestamps.SECOND / 2);
        broadcaster.setStalledOn(List.of(absence));
        network.world.runFor(Timestamps.SECOND / 10);
        assertThat(detector.updateStallCause(receiver, MAX_DELAY_NANOS, () -> absence))
                .containsExactly(absence);

        broadcaster.setStalledOn(List.of());
        network.world.runFor(Timestamps.SECOND / 10);

        assertThat(detector.updateStallCause(receiver, MAX_DELAY_NANOS, () -> absence))
                .containsExactly(absence);
    }

    @Test
    void repeatedOutputWithANewOriginDoesNotPostponeAStall() {
        Segment segment = Segment.create(0, 1, Batch.EMPTY, new Label(List.of(absence), List.of(), 0));
        network.world.runFor(5 * Timestamps.SECOND);
        broadcaster.pushSegment(segment, replica.monotonicNanos());
        network.world.runFor(2 * Timestamps.SECOND);

        broadcaster.pushSegment(segment, replica.monotonicNanos());
        broadcaster.setStalledOn(List.of(absence));
        network.world.runFor(3 * Timestamps.SECOND / 2);

        assertThat(detector.updateStallCause(receiver, MAX_DELAY_NANOS, () -> absence))
                .containsExactly(absence);
    }

    /** The output is 2 s old when it is published, and the link carries about half of it. */
    @Test
    void saturatedLinkIsNoStall() {
        network.world.getNetwork().setRoundTrip("region-a", "region-b", 300 * Timestamps.MILLISECOND);
        network.world.runFor(5 * Timestamps.SECOND);
        Label label = new Label(List.of(absence), List.of(), 0);
        for (int index = 0; index < 1000; index++) {
            broadcaster.pushSegment(
                    Segment.create(index, index + 1, Batch.EMPTY, label),
                    replica.monotonicNanos() - 2 * Timestamps.SECOND);
            network.world.runFor(3 * Timestamps.MILLISECOND);
            assertThat(detector.updateStallCause(receiver, MAX_DELAY_NANOS, () -> absence))
                    .isEmpty();
        }
    }

    @Test
    void announcementOfDeliveredInputDoesNotPostponeAStall() {
        detector.recordSegment(
                Segment.create(0, 1, Batch.EMPTY, Label.STABLE), true, subscriber.monotonicNanos(), MAX_DELAY_NANOS);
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
        detector = new StallDetector(clock, 0);
        world.runFor(40 * Timestamps.SECOND);

        detector.recordSegment(
                Segment.create(40, 41, Batch.EMPTY, Label.STABLE), true, clock.monotonicNanos(), MAX_DELAY_NANOS);
        assertThat(detector.checkBehind(false, true, true, MAX_DELAY_NANOS)).isTrue();

        detector.recordDeliveredOrigin(clock.monotonicNanos());
        assertThat(detector.checkBehind(false, true, false, MAX_DELAY_NANOS)).isFalse();
    }
}

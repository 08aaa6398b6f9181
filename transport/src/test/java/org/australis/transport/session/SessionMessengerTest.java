package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.transport.session.RecordingHandler.sendBytes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.core.wire.WireReader;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;

class SessionMessengerTest {
    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final Endpoint client = network.startNode("a");
    private final Endpoint server = network.startNode("b");
    private final RecordingHandler clientEvents = new RecordingHandler();
    private final RecordingHandler serverEvents = RecordingHandler.listen(server);

    @Test
    void messagesOfOneTurnShareAFrameWithTwoBytesOfOverheadEach() {
        List<Session> sessions = List.of(openSession(TrafficClass.BULK), openSession(TrafficClass.BULK));
        long frameCount = world.getNetwork().getFrameCount();
        long byteCount = world.getNetwork().getByteCount();
        for (int index = 0; index < 200; index++) {
            sendBytes(sessions.get(index % 2), new byte[] {(byte) index});
        }
        world.runUntil(() -> serverEvents.messages.size() == 200, 25 * MILLISECOND);
        assertThat(world.getNetwork().getFrameCount() - frameCount).isEqualTo(1);
        assertThat(world.getNetwork().getByteCount() - byteCount).isEqualTo(FrameWriter.HEADER_BYTES + 200 * 3);
        assertThat(world.getNetwork().getConnectCount()).isEqualTo(1);
        assertThat(serverEvents.messages.get(199)).containsExactly((byte) 199);
    }

    @Test
    void messagesOfEverySizeArriveIntactAndInOrder() {
        Session session = openSession(TrafficClass.BULK);
        List<byte[]> expected = new ArrayList<>();
        for (int size : new int[] {0, 1, 128 << 10, (128 << 10) + 1, 7, 512 << 10, 9_000_001, 3}) {
            byte[] message = new byte[size];
            world.createRandom().nextBytes(message);
            expected.add(message);
            sendBytes(session, message);
        }
        session.close();
        world.runUntil(() -> serverEvents.closeCount == 1, SECOND);
        assertThat(Arrays.deepEquals(serverEvents.messages.toArray(), expected.toArray()))
                .isTrue();
        assertThat(clientEvents.closeCount).isZero();
    }

    @Test
    void creditBoundsBytesInFlightAndIsSharedFairly() {
        int[] sentCounts = new int[3];
        for (int index = 0; index < sentCounts.length; index++) {
            client.messenger().connect("b", Service.FEED, TrafficClass.BULK, new GreedySender(sentCounts, index));
        }
        world.getProcess("b").pause();
        world.runFor(2 * SECOND);
        assertThat(Arrays.stream(sentCounts).sum())
                .isEqualTo(Capacities.DEFAULT.creditBytes() / GreedySender.MESSAGE_BYTES);
        world.getProcess("b").resume();
        world.runUntil(() -> serverEvents.messages.size() > 1500, 5 * SECOND);
        assertThat(Arrays.stream(sentCounts).min().orElseThrow()).isGreaterThan(400);
    }

    @Test
    void idleLiveConnectionHasFastHeartbeatsInOneDirection() {
        Session session = openSession(TrafficClass.LIVE);
        long frameCount = world.getNetwork().getFrameCount();
        assertThat(world.tryRunUntil(() -> session.getSilenceNanos() > 105 * MILLISECOND, 7 * SECOND))
                .isFalse();
        assertThat(world.getNetwork().getFrameCount() - frameCount).isBetween(78L, 82L);
        assertThat(client.messenger().isResponsive("b")).isTrue();
        assertThat(server.messenger().isResponsive("a")).isTrue();
    }

    @Test
    void nodeReadsMoreOfALiveLinkPerPollThanOfABulkLink() {
        openSession(TrafficClass.BULK);
        assertThat(world.getNetwork().getReadLimit("a", "b")).isZero();

        openSession(TrafficClass.LIVE);

        assertThat(world.getNetwork().getReadLimit("a", "b")).isEqualTo(1 << 20);
    }

    @Test
    void periodicDataReplacesTheHeartbeatsUntilItStops() {
        Session session = openSession(TrafficClass.LIVE);
        long frameCount = world.getNetwork().getFrameCount();
        for (int index = 0; index < 70; index++) {
            sendBytes(serverEvents.acceptedSessions.getFirst(), new byte[1]);
            world.runFor((index % 2 == 0 ? 93 : 108) * MILLISECOND);
        }

        assertThat(world.getNetwork().getFrameCount() - frameCount).isBetween(78L, 82L);
        assertThat(world.tryRunUntil(() -> session.getSilenceNanos() > 120 * MILLISECOND, SECOND))
                .isFalse();
    }

    @Test
    void silentSplitClosesBothEndsAndHealingReopensQuickly() {
        Session session = openSession(TrafficClass.LIVE);
        for (int round = 1; round <= 20; round++) {
            world.getNetwork().isolate("b");
            world.runFor(3100 * MILLISECOND);
            assertThat(session.isOpen()).isFalse();
            assertThat(client.messenger().isResponsive("b")).isFalse();
            assertThat(serverEvents.closeCount).isEqualTo(round);
            world.runFor(777 * MILLISECOND * round);
            world.getNetwork().heal();
            world.runUntil(session::isOpen, (250 + 45) * MILLISECOND);
            world.runFor(SECOND);
            assertThat(clientEvents.openCount).isEqualTo(round + 1);
        }
    }

    @Test
    void shortSplitDoesNotWaitForRetransmission() {
        Session session = openSession(TrafficClass.LIVE);
        world.schedule(
                0,
                () -> client.scheduler().scheduleRepeatedly(50 * MILLISECOND, () -> sendBytes(session, new byte[1])));
        long worstRecoveryNanos = 0;
        for (int round = 0; round < 50; round++) {
            world.getNetwork().isolate("b");
            world.runFor((500 + 40L * round) * MILLISECOND);
            world.getNetwork().heal();
            long healTime = world.getTime();
            int messageCount = serverEvents.messages.size();
            world.runUntil(
                    () -> serverEvents.messages.size() > messageCount && session.getSilenceNanos() < 100 * MILLISECOND,
                    5 * SECOND);
            worstRecoveryNanos = Math.max(worstRecoveryNanos, world.getTime() - healTime);
            world.runFor(5 * SECOND);
        }
        // One direction can recover first, so that the stall of the other one is detected anew.
        assertThat(worstRecoveryNanos).isLessThan(SECOND);
    }

    @Test
    void shortPauseOfThePeerResetsNothing() {
        openSession(TrafficClass.LIVE);
        for (int round = 0; round < 20; round++) {
            world.getProcess("b").pause();
            world.runFor((500 + 107L * round) * MILLISECOND);
            world.getProcess("b").resume();
            world.runFor(SECOND);
        }
        assertThat(clientEvents.closeCount).isZero();
        assertThat(world.getNetwork().getConnectCount()).isLessThanOrEqualTo(21);
    }

    @Test
    void localPauseDoesNotTriggerTheSilenceTimeout() {
        openSession(TrafficClass.LIVE);
        world.getProcess("a").pause();
        world.getProcess("b").pause();
        world.runFor(10 * SECOND);
        world.getProcess("a").resume();
        world.getProcess("b").resume();
        world.runFor(5 * SECOND);
        assertThat(clientEvents.closeCount + serverEvents.closeCount).isZero();
    }

    @Test
    void sessionReopensAfterARestartOfThePeer() {
        Session session = openSession(TrafficClass.LIVE);
        world.getProcess("b").crash();
        world.runFor(10 * SECOND);
        assertThat(world.getNetwork().getConnectCount()).isBetween(35L, 45L);
        RecordingHandler.listen(network.restartNode("b"));
        world.runUntil(session::isOpen, 300 * MILLISECOND);
    }

    @Test
    void verySlowLinkConnects() {
        world.getNetwork().setDefaultRoundTrips(0, 2200 * MILLISECOND);
        Session session = client.messenger().connect("b", Service.FEED, TrafficClass.LIVE, clientEvents);
        world.runFor(20 * SECOND);
        assertThat(session.isOpen()).isTrue();
        assertThat(clientEvents.openCount).isEqualTo(1);
    }

    @Test
    void bothEndsMeasureRoundTripAndClockOffset() {
        Session session = openSession(TrafficClass.LIVE);
        Session accepted = serverEvents.acceptedSessions.getFirst();
        assertThat(session.getRoundTripNanos()).isBetween(40 * MILLISECOND, 44 * MILLISECOND);
        assertThat(accepted.getRoundTripNanos()).isBetween(40 * MILLISECOND, 44 * MILLISECOND);
        assertThat(session.toLocalNanos(server.monotonicNanos()))
                .isCloseTo(client.monotonicNanos(), within(MILLISECOND));
        assertThat(accepted.toLocalNanos(client.monotonicNanos()))
                .isCloseTo(server.monotonicNanos(), within(MILLISECOND));
    }

    @Test
    void closeByTheAcceptorReopensOnTheSameConnection() {
        openSession(TrafficClass.LIVE);
        serverEvents.acceptedSessions.getFirst().close();
        world.runUntil(() -> serverEvents.acceptedSessions.size() == 2, 250 * MILLISECOND);
        assertThat(clientEvents.closeCount).isEqualTo(1);
        assertThat(world.getNetwork().getConnectCount()).isEqualTo(1);
    }

    @Test
    void handlerExceptionResetsOnlyItsSession() {
        openSession(TrafficClass.LIVE);
        server.messenger().listen(Service.SOURCE, accepted -> (session, message) -> message.readLong());
        RecordingHandler failingEvents = new RecordingHandler();
        Session failing = client.messenger().connect("b", Service.SOURCE, TrafficClass.LIVE, failingEvents);
        world.runUntil(failing::isOpen, 0);
        sendBytes(failing, new byte[1]);
        world.runUntil(() -> failingEvents.openCount == 2, SECOND);
        assertThat(network.failures).singleElement().isInstanceOf(AustralisException.class);
        assertThat(clientEvents.closeCount).isZero();
    }

    private Session openSession(TrafficClass trafficClass) {
        Session session = client.messenger().connect("b", Service.FEED, trafficClass, clientEvents);
        world.runUntil(session::isOpen, 45 * MILLISECOND);
        world.runFor(100 * MILLISECOND);
        return session;
    }

    private record GreedySender(int[] sentCounts, int index) implements SessionHandler {
        static final int MESSAGE_BYTES = 64 << 10;

        @Override
        public void onOpen(Session session) {
            onWritable(session);
        }

        @Override
        public void onMessage(Session session, WireReader message) {}

        @Override
        public void onWritable(Session session) {
            while (session.isWritable()) {
                sendBytes(session, new byte[MESSAGE_BYTES]);
                sentCounts[index]++;
            }
        }
    }
}

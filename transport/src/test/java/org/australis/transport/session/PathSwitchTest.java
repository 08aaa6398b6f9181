package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.SplittableRandom;
import org.australis.core.io.Timeouts;
import org.australis.core.wire.WireReader;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes a and b send each other a numbered message every 10 ms, on a session that keeps standby relays. */
class PathSwitchTest {
    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final SimulatedNetwork links = world.getNetwork();
    private final Endpoint dialer = network.startNode("a");
    private final Endpoint acceptor = network.startNode("b");
    private final SequenceChecker dialerEnd = new SequenceChecker();
    private final SequenceChecker acceptorEnd = new SequenceChecker();
    private final Session session = dialer.messenger().connect("b", Service.FEED, TrafficClass.LIVE, dialerEnd);

    private final class SequenceChecker implements SessionHandler {
        private long sentCount;
        private long receivedCount;
        private long maxLatencyNanos;
        private long lastLatencyNanos;
        private int closeCount;

        void startSending(Endpoint endpoint, Session target) {
            endpoint.scheduler()
                    .scheduleRepeatedly(
                            10 * MILLISECOND,
                            () -> target.send(writer -> {
                                writer.writeLong(sentCount++);
                                writer.writeLong(world.getTime());
                                writer.writeBytes(new byte[sentCount % 50 == 0 ? 300_000 : 10]);
                            }));
        }

        @Override
        public void onMessage(Session source, WireReader message) {
            assertThat(message.readLong()).isEqualTo(receivedCount++);
            lastLatencyNanos = world.getTime() - message.readLong();
            maxLatencyNanos = Math.max(maxLatencyNanos, lastLatencyNanos);
        }

        @Override
        public void onClose(Session closed) {
            closeCount++;
        }
    }

    @BeforeEach
    void startTraffic() {
        network.startNode("c");
        network.startNode("d");
        acceptor.messenger().listen(Service.FEED, accepted -> {
            if (acceptorEnd.sentCount == 0) {
                acceptorEnd.startSending(acceptor, accepted);
            }
            return acceptorEnd;
        });
        session.keepStandbyRelays();
        dialerEnd.startSending(dialer, session);
        world.runFor(2 * SECOND);
    }

    @Test
    void partialSplitDelaysMessagesByLessThanTheFailureTimeout() {
        links.split(List.of("a"), List.of("b", "c"));
        world.runFor(10 * SECOND);
        assertThat(dialerEnd.maxLatencyNanos).isLessThan(Timeouts.DEFAULT.failureTimeoutNanos());
        assertThat(dialerEnd.lastLatencyNanos).isBetween(40 * MILLISECOND, 50 * MILLISECOND);

        links.heal();
        world.runFor(1200 * MILLISECOND);
        assertThat(dialerEnd.lastLatencyNanos).isLessThan(30 * MILLISECOND);
        assertAllMessagesArrive();
    }

    @ParameterizedTest
    @CsvSource({"a, b", "b, a"})
    void sessionSurvivesAOneWaySplit(String sender, String receiver) {
        links.splitOneWay(List.of(sender), List.of(receiver));
        world.runFor(10 * SECOND);
        assertThat(Math.max(dialerEnd.maxLatencyNanos, acceptorEnd.maxLatencyNanos))
                .isLessThan(SECOND / 2);
        assertAllMessagesArrive();
    }

    @ParameterizedTest
    @CsvSource({"c", "d"})
    void sessionSurvivesThePowerLossOfEitherRelay(String relayName) {
        links.split("a", "b");
        world.runFor(3 * SECOND);
        world.getProcess(relayName).powerOff();
        world.runFor(10 * SECOND);
        assertThat(dialerEnd.maxLatencyNanos).isLessThan(SECOND / 2);
        assertAllMessagesArrive();
    }

    @Test
    void noMessageIsLostOrRepeatedWhileLinksFlap() {
        SplittableRandom random = world.createRandom();
        for (int round = 0; round < 100; round++) {
            List<String> side = List.of(random.nextBoolean() ? "a" : "b");
            List<String> others = List.of("a", "b", random.nextBoolean() ? "c" : "d").stream()
                    .filter(name -> !side.contains(name))
                    .toList();
            if (random.nextBoolean()) {
                links.split(side, others);
            } else {
                links.splitOneWay(side, others);
            }
            world.runFor(random.nextInt(20, 1000) * MILLISECOND);
            links.heal();
            world.runFor(random.nextInt(20, 1500) * MILLISECOND);
        }
        assertAllMessagesArrive();
    }

    @Test
    void pausedPeerCostsOneConnectionAndNoRelayedTraffic() {
        long connectCount = links.getConnectCount();
        world.getProcess("b").pause();
        world.runFor(2 * SECOND);
        world.getProcess("b").resume();
        world.runFor(100 * MILLISECOND);
        dialerEnd.maxLatencyNanos = 0;
        world.runFor(5 * SECOND);
        assertThat(links.getConnectCount() - connectCount).isEqualTo(1);
        assertThat(dialerEnd.maxLatencyNanos).isLessThan(30 * MILLISECOND);
        assertAllMessagesArrive();
    }

    @Test
    void peerWithLongTasksSendsNoDataThroughARelay() {
        long byteCount = links.getByteCount();
        long sentCount = acceptorEnd.sentCount + dialerEnd.sentCount;
        SplittableRandom random = world.createRandom();
        for (int round = 0; round < 200; round++) {
            world.getProcess("b").pause();
            world.runFor(random.nextInt(150, 300) * MILLISECOND);
            world.getProcess("b").resume();
            world.runFor(random.nextInt(5, 100) * MILLISECOND);
        }

        long largeMessageCount = (acceptorEnd.sentCount + dialerEnd.sentCount - sentCount) / 50;
        assertThat(links.getByteCount() - byteCount).isLessThan(largeMessageCount * 330_000);
        assertAllMessagesArrive();
    }

    @Test
    void dialerThatIsBehindInReadingGetsNoCopiesThroughARelay() {
        SimulatedHost host = world.createHost(1);
        world.getProcess("a").assignHost(host);
        long byteCount = links.getByteCount();
        long sentCount = acceptorEnd.sentCount + dialerEnd.sentCount;
        host.setSlowdown(1000);
        world.runFor(20 * SECOND);
        host.setSlowdown(1);

        long largeMessageCount = (acceptorEnd.sentCount + dialerEnd.sentCount - sentCount) / 50;
        assertThat(links.getByteCount() - byteCount).isLessThan(largeMessageCount * 330_000);
        assertAllMessagesArrive();
    }

    @Test
    void furtherSessionsAddNoConnection() {
        long connectCount = links.getConnectCount();
        for (int index = 0; index < 100; index++) {
            dialer.messenger()
                    .connect("b", Service.FEED, TrafficClass.LIVE, (_, _) -> {})
                    .keepStandbyRelays();
        }
        world.runFor(30 * SECOND);
        assertThat(links.getConnectCount()).isEqualTo(connectCount);
    }

    @Test
    void otherTrafficClassesFollowToTheRelay() {
        RecordingHandler received = new RecordingHandler();
        acceptor.messenger().listen(Service.SOURCE, _ -> received);
        RecordingHandler events = new RecordingHandler();
        Session control = dialer.messenger().connect("b", Service.SOURCE, TrafficClass.CONTROL, events);
        world.runFor(SECOND);
        links.split("a", "b");
        RecordingHandler.sendBytes(control, new byte[1]);
        world.runUntil(() -> received.messages.size() == 1, 1500 * MILLISECOND);
        world.runFor(10 * SECOND);
        assertThat(events.closeCount).isZero();
    }

    @Test
    void rebootedPeerResetsTheSessionBeforeItsTimeout() {
        world.getProcess("b").powerOff();
        world.runFor(SECOND);
        RecordingHandler events = new RecordingHandler();
        network.restartNode("b").messenger().listen(Service.FEED, _ -> events);
        world.runUntil(() -> !events.messages.isEmpty(), 600 * MILLISECOND);
        assertThat(dialerEnd.closeCount).isEqualTo(1);
    }

    private void assertAllMessagesArrive() {
        long dialerCount = dialerEnd.sentCount;
        long acceptorCount = acceptorEnd.sentCount;
        world.runUntil(
                () -> acceptorEnd.receivedCount >= dialerCount && dialerEnd.receivedCount >= acceptorCount, SECOND);
        assertThat(dialerEnd.closeCount + acceptorEnd.closeCount).isZero();
        assertThat(network.failures).isEmpty();
    }
}

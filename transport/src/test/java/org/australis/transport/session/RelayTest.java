package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RelayTest {
    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final Endpoint client = network.startNode("a");
    private final RecordingHandler serverEvents = RecordingHandler.listen(network.startNode("b"));
    private final RecordingHandler clientEvents = new RecordingHandler();
    private final Session session = client.messenger().connect("b", Service.FEED, TrafficClass.LIVE, clientEvents);
    private List<Endpoint> relays;

    @BeforeEach
    void startRelays() {
        relays = List.of(network.startNode("c"), network.startNode("d"));
        world.runFor(SECOND);
    }

    @Test
    void partialSplitIsBypassedUntilItHeals() {
        world.getNetwork().split("a", "b");
        awaitDelivery(2500 * MILLISECOND);
        serverEvents.messages.clear();
        RecordingHandler.sendBytes(session, new byte[3_000_000]);
        world.runFor(30 * SECOND);
        assertThat(serverEvents.messages)
                .singleElement()
                .extracting(bytes -> bytes.length)
                .isEqualTo(3_000_000);
        assertThat(serverEvents.acceptedSessions.getLast().getPeerName()).isEqualTo("a");
        assertThat(session.getRoundTripNanos()).isBetween(80 * MILLISECOND, 90 * MILLISECOND);
        assertThat(clientEvents.openCount).isEqualTo(1);

        world.getNetwork().heal();
        assertThat(world.tryRunUntil(() -> !session.isOpen(), 1400 * MILLISECOND))
                .isFalse();
        assertThat(session.getRoundTripNanos()).isBetween(40 * MILLISECOND, 45 * MILLISECOND);
        world.runFor(10 * SECOND);
        assertThat(client.messenger().isResponsive("c")).isFalse();
    }

    @Test
    void oneWaySplitIsBypassed() {
        world.getNetwork().splitOneWay(List.of("b"), List.of("a"));
        awaitDelivery(5 * SECOND);
    }

    @Test
    void relayThatCannotReachTheTargetIsSkipped() {
        world.getNetwork().split(List.of("a", "c"), List.of("b"));
        awaitDelivery(9 * SECOND);
    }

    @Test
    void targetBehindTwoRelaysIsReached() {
        removePathsWithOneRelay();
        awaitDelivery(60 * SECOND);
        assertThat(serverEvents.acceptedSessions.getLast().getPeerName()).isEqualTo("a");
        RecordingHandler.sendBytes(session, new byte[3_000_000]);
        world.runFor(30 * SECOND);
        assertThat(serverEvents.messages.getLast()).hasSize(3_000_000);

        world.getNetwork().heal();
        world.runFor(20 * SECOND);
        assertThat(session.getRoundTripNanos()).isBetween(40 * MILLISECOND, 45 * MILLISECOND);
        assertThat(client.messenger().getStatistics().relayedLinkCount()).isZero();
        assertThat(network.failures).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "K28", withExceptions = AssertionError.class)
    void targetBehindTwoRelaysIsReachedWithinTheDefaultBound() {
        removePathsWithOneRelay();
        awaitDelivery(3 * SECOND);
    }

    /** The search begins with c, and waits for it for 3 s. */
    @Test
    void peerThatHearsFromTheTargetIsUsedAtOnce() {
        connectPeers();
        world.getNetwork().split(List.of("a", "c"), List.of("b"));
        awaitDelivery(1500 * MILLISECOND);
    }

    @Test
    void relayedPeerThatHearsFromTheTargetIsTheSecondRelay() {
        connectPeers();
        removePathsWithOneRelay();
        awaitDelivery(3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 4100, 4200, 4300, 4400, 4500, 4600, 4700, 4800, 4900})
    void healingCausesNoRequestedTunnel(int outageMillis) {
        connectPeers();
        world.getNetwork().isolate("a");
        world.runFor(outageMillis * MILLISECOND);
        world.getNetwork().heal();

        assertThat(world.tryRunUntil(() -> findOfferedRelay() != null, 3 * SECOND))
                .isFalse();
        assertThat(session.isOpen()).isTrue();
    }

    private @Nullable String findOfferedRelay() {
        return ((SessionMessenger) client.messenger()).getRelayRequester().findOfferedRelay("b", Long.MIN_VALUE);
    }

    /** Links a to c and d, and d to b. */
    private void connectPeers() {
        for (Endpoint relay : relays) {
            RecordingHandler.listen(relay);
            client.messenger().connect(relay.name(), Service.FEED, TrafficClass.LIVE, new RecordingHandler());
        }
        relays.getLast().messenger().connect("b", Service.RELAY, TrafficClass.LIVE, (_, _) -> {});
        world.runFor(2 * SECOND);
    }

    private void removePathsWithOneRelay() {
        world.getNetwork().split(List.of("a", "c"), List.of("b"));
        world.getNetwork().split("a", "d");
    }

    @Test
    void crashedRelayIsReplaced() {
        world.getNetwork().split("a", "b");
        awaitDelivery(5 * SECOND);
        world.getProcess("c").crash();
        awaitDelivery(8 * SECOND);
        assertThat(network.failures).isEmpty();
    }

    @Test
    void searchAddsFewAttemptsWhileTheTargetIsCutOff() {
        world.getNetwork().isolate("b");
        world.runFor(60 * SECOND);
        long connectCount = world.getNetwork().getConnectCount();
        world.runFor(100 * SECOND);
        long directAttemptCount = 400;
        assertThat(world.getNetwork().getConnectCount() - connectCount).isLessThan(directAttemptCount * 11 / 10);
    }

    /** Waits until a message has passed in each direction. One that a reset of the session discards is sent again. */
    private void awaitDelivery(long timeoutNanos) {
        int serverCount = serverEvents.messages.size();
        int clientCount = clientEvents.messages.size();
        int[] sentOpenCount = {0};
        world.runUntil(
                () -> {
                    if (sentOpenCount[0] < serverEvents.acceptedSessions.size()) {
                        sentOpenCount[0] = serverEvents.acceptedSessions.size();
                        RecordingHandler.sendBytes(session, new byte[1]);
                        RecordingHandler.sendBytes(serverEvents.acceptedSessions.getLast(), new byte[1]);
                    }
                    return serverEvents.messages.size() > serverCount && clientEvents.messages.size() > clientCount;
                },
                timeoutNanos);
    }
}

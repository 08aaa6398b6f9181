package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.transport.session.RecordingHandler.sendBytes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.io.Capacities;
import org.australis.core.io.HeapBudget;
import org.australis.core.wire.WireReader;
import org.australis.protocol.security.BearerToken;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LargeMessageTest {
    private final TestNetwork network = new TestNetwork();
    private final Endpoint client = network.startNode("a");
    private final RecordingHandler serverEvents = RecordingHandler.listen(network.startNode("b"));
    private final RecordingHandler clientEvents = new RecordingHandler();
    private final byte[] largeMessage = new byte[Session.MAX_MESSAGE_BYTES + 1];

    @Test
    void largeAnswerPrecedesTheRestOfItsSessionButNotOtherSessions() {
        network.world.createRandom().nextBytes(largeMessage);
        openSession();
        openSession();

        sendBytes(serverEvents.acceptedSessions.getFirst(), largeMessage);
        sendBytes(serverEvents.acceptedSessions.getFirst(), new byte[] {1});
        serverEvents.acceptedSessions.getFirst().close();
        network.world.runFor(SECOND / 10);
        sendBytes(serverEvents.acceptedSessions.getLast(), new byte[] {2});
        network.world.runUntil(() -> clientEvents.closeCount == 1, 5 * SECOND);

        assertThat(Arrays.deepEquals(clientEvents.messages.toArray(), new byte[][] {{2}, largeMessage, {1}}))
                .isTrue();
    }

    @Test
    void closeByTheReceiverEndsTheTransfer() {
        Session session = openSession();

        sendBytes(serverEvents.acceptedSessions.getFirst(), largeMessage);
        session.close();
        network.world.runFor(3 * SECOND);

        assertThat(network.world.getNetwork().getByteCount()).isLessThan(2L * Capacities.DEFAULT.creditBytes());
        assertThat(clientEvents.messages).isEmpty();
    }

    @Test
    void requestOfANodeArrivesAtItsLimitAndIsRefusedAbove() {
        Session session = openSession();

        assertThatThrownBy(() -> sendBytes(session, largeMessage)).hasMessageContaining("exceeds the limit");
        sendBytes(session, new byte[Session.MAX_MESSAGE_BYTES]);
        network.world.runUntil(() -> !serverEvents.messages.isEmpty(), 10 * SECOND);

        assertThat(serverEvents.messages.getFirst().length).isEqualTo(64 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void messageOfAClientArrivesOnlyUpToItsLimit(int excessByteCount) {
        Endpoint node = Endpoints.createNode(
                "d",
                client.config(),
                network.world.addProcess("d", "region-d").start(),
                "node token",
                BearerToken.hashSecret(TestNetwork.TOKEN));
        node.authenticator().setTokens(0, List.of(node.authenticator().getInitialAdmin()));
        RecordingHandler nodeEvents = RecordingHandler.listen(node);
        Endpoint program = Endpoints.createClient(
                "program",
                "region-a",
                client.config(),
                network.world.addProcess("program", "region-a").start(),
                TestNetwork.TOKEN);
        Session session = program.messenger().connect("d", Service.FEED, TrafficClass.LIVE, clientEvents);
        network.world.runFor(SECOND);

        sendBytes(session, new byte[(25 << 20) + excessByteCount]);
        network.world.runUntil(() -> !nodeEvents.messages.isEmpty() || clientEvents.closeCount > 0, 10 * SECOND);

        assertThat(nodeEvents.messages.size()).isEqualTo(1 - excessByteCount);
    }

    /** Each session has its own encoding of a segment, so one message for each would exceed the heaps of both nodes. */
    @Test
    void inputSessionsTakeTurnsWhileTheQueuedMessagesExceedTheQuota() {
        assertQueuedBytesStayNearTheQuota(Service.INPUT);
    }

    /** Each query has its own session between two stages. */
    @Test
    @ExpectedToFail(value = "N3401", withExceptions = AssertionError.class)
    void feedSessionsDoNotEachQueueALargeMessage() {
        assertQueuedBytesStayNearTheQuota(Service.FEED);
    }

    private void assertQueuedBytesStayNearTheQuota(Service service) {
        Capacities defaults = Capacities.DEFAULT;
        network.world.setCapacities(new Capacities(
                defaults.stepRowCount(),
                defaults.creditBytes(),
                defaults.blockBytes(),
                defaults.chunkBytes(),
                defaults.spoolQuotaBytes(),
                64 << 20));
        Endpoint member = network.startNode("c");
        byte[] segment = new byte[6 << 20];
        List<Session> pendingSessions = new ArrayList<>();
        SessionHandler sender = new SessionHandler() {
            @Override
            public void onMessage(Session session, WireReader message) {}

            @Override
            public void onWritable(Session session) {
                if (session.isWritable() && pendingSessions.remove(session)) {
                    sendBytes(session, segment);
                }
            }
        };
        member.messenger().listen(service, session -> {
            pendingSessions.add(session);
            return sender;
        });
        for (int index = 0; index < 10; index++) {
            client.messenger().connect("c", service, TrafficClass.LIVE, clientEvents);
        }
        network.world.runFor(SECOND);
        HeapBudget.Account account = member.heap().openAccount(HeapBudget.Holder.MESSAGES);

        List.copyOf(pendingSessions).forEach(sender::onWritable);
        network.world.runUntil(
                () -> {
                    assertThat(account.getHolderBytes()).isLessThanOrEqualTo((64 << 20) / 8 + 2L * segment.length);
                    return clientEvents.messages.size() == 10;
                },
                30 * SECOND);
    }

    private Session openSession() {
        Session session = client.messenger().connect("b", Service.FEED, TrafficClass.LIVE, clientEvents);
        network.world.runFor(SECOND);
        return session;
    }
}

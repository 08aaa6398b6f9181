package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.transport.session.RecordingHandler.sendBytes;

import java.util.Arrays;
import org.australis.core.io.Capacities;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;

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

    private Session openSession() {
        Session session = client.messenger().connect("b", Service.FEED, TrafficClass.LIVE, clientEvents);
        network.world.runFor(SECOND);
        return session;
    }
}

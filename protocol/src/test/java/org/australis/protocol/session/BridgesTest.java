package org.australis.protocol.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.protocol.Endpoint;
import org.junit.jupiter.api.Test;

/** Node a connects to node b through a bridge that c offers. */
class BridgesTest {
    private final TestNetwork network = new TestNetwork();

    @Test
    void feedSessionIsAccepted() {
        assertThat(listAcceptedPeers(Service.FEED)).containsExactly("a");
    }

    @Test
    void otherServiceIsRefused() {
        assertThat(listAcceptedPeers(Service.RAFT)).isEmpty();
    }

    private List<String> listAcceptedPeers(Service service) {
        Endpoint dialer = network.startNode("a");
        List<String> peerNames = new ArrayList<>();
        network.startNode("b").messenger().listen(service, session -> {
            peerNames.add(session.getPeerName());
            return new RecordingHandler();
        });
        BridgeOffer offer = new BridgeOffer(network.startNode("c").messenger(), "a");
        network.world.runFor(SECOND);
        dialer.messenger().connectThroughRegion(Messenger.CLIENT_BRIDGES, "b", service, new RecordingHandler());
        network.world.runFor(2 * SECOND);
        offer.close();
        return peerNames;
    }
}

package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.function.Function;
import org.australis.core.io.Environment;
import org.australis.core.io.Transport;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;

class OutdatedAddressTest {
    @Test
    void clientReachesANodeWhoseAddressItDoesNotKnow() {
        TestNetwork network = new TestNetwork();
        network.startNode("a");
        RecordingHandler serverEvents = RecordingHandler.listen(network.startNode("b"));
        Environment base = network.world.addProcess("agent", "region-a").start();
        Transport outdated = new Transport() {
            @Override
            public Connection connect(String nodeName, Handler handler) {
                return base.transport().connect(nodeName.equals("b") ? "former-host" : nodeName, handler);
            }

            @Override
            public void listen(Function<Connection, Handler> acceptor) {}
        };
        Endpoint client = network.createEndpoint(
                "agent",
                new Environment(
                        base.clock(),
                        base.scheduler(),
                        outdated,
                        base.storage(),
                        base.bootMemory(),
                        base.bootRegisters(),
                        base.random(),
                        base.capacities(),
                        base.timeouts()),
                TestNetwork.TOKEN);

        Session session = client.messenger().connect("b", Service.FEED, TrafficClass.LIVE, new RecordingHandler());

        assertThat(network.world.tryRunUntil(session::isOpen, 20 * SECOND)).isTrue();
        network.world.runFor(60 * SECOND);
        RecordingHandler.sendBytes(session, new byte[1]);
        network.world.runFor(SECOND);
        assertThat(serverEvents.messages).hasSize(1);
        assertThat(serverEvents.acceptedSessions).hasSize(1);
    }
}

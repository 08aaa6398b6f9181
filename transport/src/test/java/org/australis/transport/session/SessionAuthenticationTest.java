package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Role;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Authenticator;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SessionAuthenticationTest {
    private final TestNetwork network = new TestNetwork();
    private final SimulatedWorld world = network.world;
    private final Endpoint target = network.startNode("b");
    private final RecordingHandler targetEvents = RecordingHandler.listen(target);
    private final Endpoint client = Endpoints.createClient(
            "client",
            "region-a",
            target.config(),
            world.addProcess("client", "region-a").start(),
            TestNetwork.TOKEN);
    private Tunnel tunnel;

    @ParameterizedTest
    @EnumSource(Handshake.PeerKind.class)
    void clientIsNoNodeThroughARelay(Handshake.PeerKind claimedKind) {
        assertThat(openFeedThroughRelay(new Handshake("a", TestNetwork.TOKEN, TrafficClass.LIVE, claimedKind)))
                .isEmpty();
    }

    @Test
    void clientHasTheRoleOfItsTokenThroughARelay() {
        assertThat(openFeedThroughRelay(new Handshake("client", TestNetwork.TOKEN, TrafficClass.LIVE)))
                .map(session -> session.getPrincipal().role())
                .containsExactly(Role.ADMIN);
    }

    @ParameterizedTest
    @EnumSource(Handshake.PeerKind.class)
    void hashOfATokenOpensNoFeed(Handshake.PeerKind claimedKind) {
        String hash = BearerToken.hashSecret(TestNetwork.TOKEN);
        assertThat(openFeedThroughRelay(new Handshake("client", hash, TrafficClass.LIVE, claimedKind)))
                .isEmpty();
    }

    /** Returns the sessions that node d accepts, whose node token is not the admin token. */
    private List<Session> openFeedThroughRelay(Handshake handshake) {
        network.startNode("c");
        Endpoint node = Endpoints.createNode(
                "d",
                target.config(),
                world.addProcess("d", "region-d").start(),
                "node token",
                BearerToken.hashSecret(TestNetwork.TOKEN));
        node.authenticator().setTokens(0, List.of(node.authenticator().getInitialAdmin()));
        RecordingHandler events = RecordingHandler.listen(node);
        tunnel = new Tunnel(
                (SessionMessenger) client.messenger(), "c", false, "d", TrafficClass.LIVE, new Transport.Handler() {
                    @Override
                    public void onConnect() {
                        tunnel.send(handshake.encode());
                        WireWriter frame = new WireWriter();
                        frame.writeRaw(new byte[FrameWriter.HEADER_BYTES], 0, FrameWriter.HEADER_BYTES);
                        frame.writeVarLong(RecordType.OPEN.createTag(0));
                        frame.writeEnum(Service.FEED);
                        tunnel.send(frame.toByteArray());
                    }

                    @Override
                    public void onFrame(byte[] frame) {}

                    @Override
                    public void onClose(String cause) {}
                });
        world.runFor(Timestamps.SECOND);
        return events.acceptedSessions;
    }

    @ParameterizedTest
    @CsvSource({
        "NODE, a, ''",
        "NODE, a, c",
        "NODE, removed, removed",
        "RELAYED_NODE, a, ''",
        "RELAYED_NODE, a, c",
        "RELAY, a, c",
        "RELAYED_NODE, a, removed",
        "RELAYED_NODE, removed, c"
    })
    void nodeClaimNeedsItsOwnCertificate(Handshake.PeerKind kind, String name, String certifiedName) {
        Handshake handshake = new Handshake(name, "", TrafficClass.LIVE, kind);
        assertThatThrownBy(() -> handshake.authenticate(new Authenticator("", "hash"), target.config(), certifiedName))
                .hasMessageContaining("no valid certificate");
    }

    @Test
    void removedNodeLosesItsSessionsAndCannotConnectOrRelay() {
        Endpoint removed = network.startNode("a");
        Session session = removed.messenger().connect("b", Service.FEED, TrafficClass.LIVE, new RecordingHandler());
        world.runUntil(() -> !targetEvents.acceptedSessions.isEmpty(), Timestamps.SECOND);

        target.authenticator().setRemovedNodes(Set.of("a"));
        world.runUntil(() -> !session.isOpen(), Timestamps.SECOND);
        removed.messenger().connect("b", Service.FEED, TrafficClass.LIVE, new RecordingHandler());
        world.runFor(10 * Timestamps.SECOND);
        assertThat(targetEvents.acceptedSessions).hasSize(1);

        Authenticator authenticator = new Authenticator("", "hash");
        authenticator.setRemovedNodes(Set.of("a"));
        Handshake relayed = new Handshake("a", "", TrafficClass.LIVE, Handshake.PeerKind.RELAY);
        assertThatThrownBy(() -> relayed.authenticate(authenticator, target.config(), "a"))
                .hasMessageContaining("has been removed");
    }

    @Test
    void adminTokenIsNotANodeTokenAndGivesNoNodeName() {
        Authenticator authenticator = new Authenticator("node", BearerToken.hashSecret("admin"));
        authenticator.setTokens(1, List.of(authenticator.getInitialAdmin()));
        for (Handshake.PeerKind kind : Handshake.PeerKind.values()) {
            assertThatThrownBy(() -> new Handshake("a", "admin", TrafficClass.LIVE, kind)
                            .authenticate(authenticator, target.config(), ""))
                    .isInstanceOf(AustralisException.class);
        }
    }

    @Test
    void tokenNewerThanTheCatalogCopyIsRefusedAsUnavailable() {
        target.authenticator().setTokens(5, List.of());
        assertThatThrownBy(() -> target.authenticator().authenticateClient("5.secret"))
                .hasFieldOrPropertyWithValue("code", AustralisException.Code.UNAUTHORIZED);
        assertThatThrownBy(() -> target.authenticator().authenticateClient("6.secret"))
                .hasFieldOrPropertyWithValue("code", AustralisException.Code.UNAVAILABLE);
    }

    @Test
    void slowTlsHandshakeIsNeitherRacedNorAbandoned() {
        Environment base = world.addProcess("dialer", "region-a").start();
        List<String> dialedNodes = new ArrayList<>();
        Transport slowTransport = new Transport() {
            @Override
            public Connection connect(String nodeName, Handler handler) {
                dialedNodes.add(nodeName);
                base.scheduler().execute(handler::onVerificationStart);
                Scheduler.Timer handshake = base.scheduler().schedule(5 * Timestamps.SECOND, handler::onConnect);
                return new Connection() {
                    @Override
                    public void send(byte[] frame) {}

                    @Override
                    public void close() {
                        handshake.cancel();
                    }
                };
            }

            @Override
            public void listen(Function<Connection, Handler> acceptor) {}
        };
        Environment environment = new Environment(
                base.clock(),
                base.scheduler(),
                slowTransport,
                base.storage(),
                base.bootMemory(),
                base.bootRegisters(),
                base.random(),
                base.capacities(),
                base.timeouts());
        Session session = Endpoints.createClient("dialer", "region-a", target.config(), environment, TestNetwork.TOKEN)
                .messenger()
                .connect("b", Service.FEED, TrafficClass.LIVE, new RecordingHandler());
        world.runUntil(session::isOpen, 6 * Timestamps.SECOND);
        assertThat(dialedNodes).containsExactly("b", "b");
    }

    @Test
    void clientConnectionIsClosedAtItsSessionLimit() {
        RecordingHandler events = new RecordingHandler();
        for (int index = 0; index <= Link.MAX_CLIENT_SESSION_COUNT; index++) {
            client.messenger().connect("b", Service.FEED, TrafficClass.LIVE, events);
        }
        world.runUntil(() -> events.closeCount > 0, Timestamps.SECOND);
        assertThat(targetEvents.acceptedSessions).hasSize(Link.MAX_CLIENT_SESSION_COUNT);
    }
}

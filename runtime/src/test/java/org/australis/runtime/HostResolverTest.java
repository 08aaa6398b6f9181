package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Transport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(60)
class HostResolverTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

    @Test
    void aBlockedLookupDelaysNoOther() throws Exception {
        CompletableFuture<InetAddress[]> slowAnswer = new CompletableFuture<>();
        try (HostResolver resolver = new HostResolver(
                List.of("slow", "quick"),
                host -> host.equals("slow") ? slowAnswer.join() : new InetAddress[] {SECOND})) {
            CompletableFuture<List<InetAddress>> slowLookup = resolver.resolveHost("slow");
            assertThat(resolver.resolveHost("quick").get()).containsExactly(SECOND);
            slowAnswer.complete(new InetAddress[] {FIRST, SECOND});
            assertThat(slowLookup.get()).containsExactly(FIRST, SECOND);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void connectsToTheSecondAddressIfTheFirstRefusesAndThenPrefersIt() throws Exception {
        NettyEventLoop loop = new NettyEventLoop("test", new SystemClock());
        loop.start();
        // Binding the port of the first address without listening makes it refuse.
        try (ServerSocket server = new ServerSocket(0, 1, SECOND);
                Socket refusingSocket = new Socket();
                HostResolver resolver = new HostResolver(List.of("dual"), _ -> new InetAddress[] {FIRST, SECOND})) {
            refusingSocket.bind(new InetSocketAddress(FIRST, server.getLocalPort()));
            ClusterConfig config = new ClusterConfig(
                    List.of(new ClusterConfig.Node("a", "r01", "dual", server.getLocalPort(), "http://dual:2")),
                    List.of("a"),
                    Map.of());
            TcpTransport transport =
                    new TcpTransport(loop, config, new TcpTransport.Identity("client", "r01", false, null), resolver);
            CompletableFuture<String> event = new CompletableFuture<>();
            loop.post(() -> transport.connect("a", new Transport.Handler() {
                @Override
                public void onConnect() {
                    event.complete("connected");
                }

                @Override
                public void onFrame(byte[] frame) {
                    event.complete("frame");
                }

                @Override
                public void onClose(String cause) {
                    event.complete(cause);
                }
            }));
            assertThat(event.get()).isEqualTo("connected");
            assertThat(resolver.orderAddresses("dual", List.of(FIRST, SECOND))).containsExactly(SECOND, FIRST);
        } finally {
            loop.stop();
            loop.getTermination().get();
        }
    }
}

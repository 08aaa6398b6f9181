package org.australis.cli;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.australis.runtime.security.ClusterCredentials;
import org.australis.testkit.LoopbackPorts;

/**
 * A sender that connects once per batch, only writes, and closes. It waits for a stopped agent on a thread of its own, and drops
 * its lines while none listens.
 */
final class TlsSender implements AgentInput {
    private final ClusterCredentials credentials;
    private final SSLSocketFactory sockets;
    private final int port = LoopbackPorts.findFreePorts(1).getFirst();
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private boolean resetsConnection;
    private String padding = "";

    /** Creates the certificates in {@code directory}. */
    TlsSender(Path directory) throws IOException {
        credentials = new ClusterCredentials(directory);
        CommandResult.runCommand("init", "--tls", "--nodes-per-region=2", "--cluster", directory)
                .assertSuccess();
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(credentials.getAuthorityCertificateFile().toFile())
                .keyManager(
                        credentials.getNodeCertificateFile("r01-n02").toFile(),
                        credentials.getNodeKeyFile("r01-n02").toFile())
                .build();
        sockets = context.context().getSocketFactory();
    }

    @Override
    public List<String> listArguments() {
        return List.of(
                "--listen=tls://" + port,
                "--listen-ca=" + credentials.getAuthorityCertificateFile(),
                "--listen-cert=" + credentials.getNodeCertificateFile("r01-n01"),
                "--listen-key=" + credentials.getNodeKeyFile("r01-n01"));
    }

    @Override
    public boolean isReplayable() {
        return false;
    }

    @Override
    public void writeLines(List<String> lines) {
        boolean resets = resetsConnection;
        resetsConnection = false;
        String text = padding + String.join("\n", resets ? lines.subList(0, 1) : lines) + "\n";
        padding = "";
        executor.execute(() -> sendText(text, resets));
    }

    /** Makes the next connection wait for {@code roundTripTime} after the previous one, as the TCP handshake of a distant sender does. */
    void delayNextConnection(Duration roundTripTime) {
        executor.execute(() -> LockSupport.parkNanos(roundTripTime.toNanos()));
    }

    /** Returns the {@link System#nanoTime} at which the sender has finished every batch that is queued now. */
    Future<Long> measureCompletionTime() {
        return executor.submit(System::nanoTime);
    }

    /** Puts more blank lines before the next rows than the kernel sends at once. */
    void padNextConnection() {
        padding = (" ".repeat(1023) + "\n").repeat(16 << 10);
    }

    /** The next connection is reset after its first line, which loses the others. */
    @Override
    public boolean interruptProducer() {
        resetsConnection = true;
        return true;
    }

    @Override
    public boolean resetsConnections() {
        return true;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void sendText(String text, boolean resets) {
        try (Socket transport = new Socket(InetAddress.getLoopbackAddress(), port)) {
            transport.setTcpNoDelay(true);
            transport.setSoLinger(resets, 0);
            SSLSocket socket = (SSLSocket) sockets.createSocket(transport, "localhost", port, false);
            socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException _) {
            // No agent has listened, or it was killed. The next one leaves a gap.
        }
    }
}

package org.australis.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.australis.core.AustralisException;
import org.australis.core.io.HeapBudget;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Permission;
import org.australis.testkit.LoopbackPorts;
import org.australis.transport.Authenticator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    private static final int LARGE_RESPONSE_BYTES = 16 << 20;
    private static final String AUTHORIZATION = "Authorization: Bearer secret\r\n";
    private static final String LAST_HEADERS = AUTHORIZATION + "Connection: close\r\n\r\n";

    private final int port = LoopbackPorts.findFreePorts(1).getFirst();
    private final Semaphore startedRequests = new Semaphore(0);
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final CompletableFuture<IOException> streamFailure = new CompletableFuture<>();
    private final CompletableFuture<Boolean> clientWaiting = new CompletableFuture<>();
    private final Authenticator authenticator = createAuthenticator();
    private final HttpServer server = HttpServer.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            null,
            authenticator,
            new HeapBudget(1L << 30),
            new HttpHandler() {
                @Override
                public void handleRequest(HttpExchange exchange) {
                    HttpServerTest.this.handleRequest(exchange);
                }

                @Override
                public Permission getPermission(String rawPath) {
                    return Permission.ADMIN;
                }
            });

    private static Authenticator createAuthenticator() {
        Authenticator authenticator = new Authenticator("", BearerToken.hashSecret("secret"));
        authenticator.setTokens(1, List.of(authenticator.getInitialAdmin()));
        return authenticator;
    }

    @AfterEach
    void stopServer() {
        release.complete(null);
        server.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "Authorization: Bearer\r\n",
                "Authorization: Bearer secre\r\n",
                "Authorization: Basic secret\r\n"
            })
    void refusesAMissingOrWrongToken(String header) throws IOException {
        assertThat(exchange("GET /echo HTTP/1.1\r\n" + header + "\r\n"))
                .startsWith("HTTP/1.1 401")
                .contains("www-authenticate: Bearer", "\"code\":\"unauthorized\"");
        assertThat(startedRequests.availablePermits()).isZero();
    }

    @Test
    void refusesTheConnectionAfterTheThousandth() throws IOException {
        String request = "GET /conflict HTTP/1.1\r\n" + AUTHORIZATION + "\r\n";
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index <= 1000; index++) {
                sockets.add(send(request));
                assertThat(sockets.getLast().getInputStream().readNBytes(12))
                        .asString(StandardCharsets.UTF_8)
                        .isEqualTo(index < 1000 ? "HTTP/1.1 409" : "HTTP/1.1 503");
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        String responses = exchange("POST /echo HTTP/1.1\r\nContent-Length: 3\r\n" + AUTHORIZATION + "\r\none"
                + "GET /conflict HTTP/1.1\r\n" + AUTHORIZATION + "\r\n"
                + "GET /bug HTTP/1.1\r\n" + AUTHORIZATION + "\r\n"
                + "POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n" + LAST_HEADERS
                + "1\r\nt\r\n2\r\nwo\r\n0\r\n\r\n");
        assertThat(responses)
                .containsSubsequence(
                        "200 OK", "one", "409 Conflict", "different rows", "500 Internal", "200 OK", "two");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "POST /echo HTTP/1.1\r\nContent-Length: 9\r\n" + AUTHORIZATION + "\r\ncut"})
    void answersCompleteRequestsAfterAHalfClose(String truncatedRequest) throws Exception {
        try (Socket socket = send("GET /wait HTTP/1.1\r\n" + AUTHORIZATION + "\r\n"
                + "POST /echo HTTP/1.1\r\nContent-Length: 3\r\n" + AUTHORIZATION + "\r\ntwo" + truncatedRequest)) {
            socket.shutdownOutput();
            startedRequests.acquire();
            // The server has one thread, so it has seen the FIN when this returns.
            exchange("GET /echo HTTP/1.1\r\n" + LAST_HEADERS);
            release.complete(null);

            assertThat(readAll(socket))
                    .containsSubsequence("200 OK", "true", "200 OK")
                    .endsWith("two");
        }
    }

    @Test
    void halfClosedClientGetsAResponseThatExceedsTheSocketBuffers() throws Exception {
        try (Socket socket = send("GET /large HTTP/1.1\r\n" + AUTHORIZATION + "\r\n")) {
            socket.shutdownOutput();
            startedRequests.acquire();
            // The server has one thread, so it has seen the FIN when this returns.
            exchange("GET /echo HTTP/1.1\r\n" + LAST_HEADERS);
            release.complete(null);

            assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isGreaterThan(LARGE_RESPONSE_BYTES);
        }
    }

    @Test
    void detectsAClientThatHasClosedItsConnection() throws IOException {
        send("GET /check HTTP/1.1\r\n" + LAST_HEADERS).close();
        release.complete(null);

        assertThat(clientWaiting.join()).isFalse();
    }

    @Test
    void halfClosedClientCountsAsWaiting() throws IOException {
        try (Socket socket = send("GET /check HTTP/1.1\r\n" + LAST_HEADERS)) {
            socket.shutdownOutput();
            release.complete(null);

            assertThat(readAll(socket)).startsWith("HTTP/1.1 200 OK");
            assertThat(clientWaiting.join()).isTrue();
        }
    }

    @Test
    void refusesARequestAfterAHalfClose() throws IOException {
        try (Socket socket = send("GET /echo HTTP/1.1\r\n\r\n")) {
            socket.shutdownOutput();
            assertThat(readAll(socket)).startsWith("HTTP/1.1 401");
        }
    }

    @Test
    void removalOfTheNodeClosesAuthorizedConnections() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(20_000);
            socket.getOutputStream()
                    .write(("GET /echo HTTP/1.1\r\n" + AUTHORIZATION + "\r\n").getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo('H');

            authenticator.recordOwnRemoval();

            assertThatCode(socket.getInputStream()::readAllBytes).doesNotThrowAnyException();
        }
    }

    @Test
    void refusesMalformedHttp() throws IOException {
        assertThat(exchange("not HTTP at all\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(exchange("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n" + LAST_HEADERS + "zz\r\n"))
                .startsWith("HTTP/1.1 400");
    }

    @Test
    void refusesOversizedRequests() throws IOException {
        int size = HttpServer.MAX_BODY_BYTES + 1;
        assertThat(exchange("POST /echo HTTP/1.1\r\nContent-Length: " + size + "\r\n" + LAST_HEADERS))
                .startsWith("HTTP/1.1 413")
                .contains("exceeds 8388608 bytes");
        assertThat(exchange("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n" + LAST_HEADERS
                        + Integer.toHexString(2 * size) + "\r\n" + "x".repeat(2 * size)))
                .startsWith("HTTP/1.1 413");
        assertThat(exchange("GET /" + "x".repeat(HttpServer.MAX_REQUEST_LINE_BYTES) + " HTTP/1.1\r\n" + LAST_HEADERS))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void sendsContinueBeforeTheBody() throws IOException {
        try (Socket socket =
                send("POST /echo HTTP/1.1\r\nContent-Length: 2\r\nExpect: 100-continue\r\n" + LAST_HEADERS)) {
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("HTTP/1.1 100");
            socket.getOutputStream().write("ok".getBytes(StandardCharsets.UTF_8));
            assertThat(readAll(socket)).contains("200 OK").endsWith("ok");
        }
    }

    @Test
    void limitsTheBodiesInProgressAndRecovers() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        for (int bytes = 0; bytes < HttpServer.MAX_TOTAL_BODY_BYTES; bytes += HttpServer.MAX_BODY_BYTES) {
            sockets.add(send("POST /wait HTTP/1.1\r\nContent-Length: " + HttpServer.MAX_BODY_BYTES + "\r\n"
                    + LAST_HEADERS + "x".repeat(HttpServer.MAX_BODY_BYTES)));
        }
        startedRequests.acquire(sockets.size());
        String smallRequest = "POST /echo HTTP/1.1\r\nContent-Length: 1\r\n" + LAST_HEADERS + "x";
        assertThat(exchange(smallRequest)).startsWith("HTTP/1.1 503").contains("retry-after: 1");

        release.complete(null);
        for (Socket socket : sockets) {
            try (socket) {
                assertThat(readAll(socket)).startsWith("HTTP/1.1 200");
            }
        }
        assertThat(exchange(smallRequest)).startsWith("HTTP/1.1 200");
    }

    @Test
    void aClientThatDoesNotReadDelaysNoOneAndItsDisconnectEndsTheStream() throws Exception {
        try (Socket _ = send("GET /endless HTTP/1.1\r\n" + LAST_HEADERS)) {
            startedRequests.acquire();
            assertThat(exchange("GET /echo HTTP/1.1\r\n" + LAST_HEADERS)).startsWith("HTTP/1.1 200");
            assertThat(streamFailure).isNotDone();
        }
        assertThat(streamFailure.get()).isNotNull();
    }

    private void handleRequest(HttpExchange exchange) {
        startedRequests.release();
        switch (exchange.getRawPath()) {
            case "/echo" -> exchange.respond("text/plain", exchange.getBody());
            case "/conflict" -> throw new AustralisException(AustralisException.Code.CONFLICT, "different rows");
            case "/endless" -> writeEndlessStream(exchange);
            case "/check" -> {
                release.join();
                clientWaiting.complete(exchange.isClientWaiting().join());
                exchange.respondWithJson(true);
            }
            case "/wait" -> {
                release.join();
                exchange.respondWithJson(true);
            }
            case "/large" -> {
                release.join();
                exchange.respond("text/plain", new byte[LARGE_RESPONSE_BYTES]);
            }
            default -> throw new IllegalStateException("expected by the test");
        }
    }

    private void writeEndlessStream(HttpExchange exchange) {
        try (OutputStream stream = exchange.openResponseStream("text/plain")) {
            while (true) {
                stream.write(new byte[1 << 16]);
            }
        } catch (IOException exception) {
            streamFailure.complete(exception);
        }
    }

    private String exchange(String request) throws IOException {
        try (Socket socket = send(request)) {
            return readAll(socket);
        }
    }

    private Socket send(String request) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    private static String readAll(Socket socket) throws IOException {
        InputStream input = socket.getInputStream();
        return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
}

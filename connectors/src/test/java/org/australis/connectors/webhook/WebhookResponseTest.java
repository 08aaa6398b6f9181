package org.australis.connectors.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WebhookResponseTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            7                             | 7000
            Fri, 01 Jan 2027 00:00:20 GMT | 20000
            Sat, 02 Jan 2027 00:00:00 GMT | 300000
            Thu, 31 Dec 2026 00:00:00 GMT | 0
            soon                          | 0
            """)
    void retryAfterIsSecondsOrADate(String header, long expectedMillis) {
        assertThat(Webhook.parseRetryDelayMillis(header, Instant.parse("2027-01-01T00:00:00Z")))
                .isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @ValueSource(strings = {"204 No Content", "200 OK"})
    void statusOf2xxAcceptsAChangeWhateverFollows(String status) throws Exception {
        try (ServerSocket receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Webhook webhook = new Webhook(
                        "http://127.0.0.1:" + receiver.getLocalPort(), List.of(), false, Assertions::fail)) {
            Thread.ofPlatform().daemon().start(new FutureTask<>(() -> sendResponseWithoutBody(receiver, status)));

            webhook.postUntilAccepted("1-key", "{}");
        }
    }

    private static long sendResponseWithoutBody(ServerSocket receiver, String status) throws IOException {
        try (Socket connection = receiver.accept()) {
            int lastByte;
            do {
                lastByte = connection.getInputStream().read();
            } while (lastByte >= 0 && lastByte != '}');
            connection
                    .getOutputStream()
                    .write(("HTTP/1.1 " + status + "\r\nContent-Length: 2\r\n\r\n").getBytes(StandardCharsets.UTF_8));
            connection.shutdownOutput();
            return connection.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    /** The constructor opens no connection. */
    @Test
    void credentialsNeedTlsUnlessTheReceiverIsOnLoopback() {
        List<String> headers = List.of("Authorization: Bearer secret");
        assertThatThrownBy(() -> new Webhook("http://receiver.invalid/a", headers, false, Assertions::fail))
                .hasMessageContaining("unencrypted");
        assertThatThrownBy(
                        () -> new Webhook("HTTP://receiver.invalid/a?token=secret", List.of(), false, Assertions::fail))
                .hasMessageContaining("unencrypted")
                .hasMessageNotContaining("secret");
        for (String url :
                List.of("https://receiver.invalid/a", "http://localhost/a", "http://[::1]/a", "http://127.0.0.2/a")) {
            new Webhook(url, headers, false, Assertions::fail).close();
        }
        new Webhook("http://receiver.invalid/a", headers, true, Assertions::fail).close();
    }

    @Test
    void theErrorNamesAnUnderscoreInTheHost() {
        assertThatThrownBy(() -> new Webhook("http://alert_receiver:80/a", List.of(), false, Assertions::fail))
                .hasMessageContaining("underscore");
    }
}

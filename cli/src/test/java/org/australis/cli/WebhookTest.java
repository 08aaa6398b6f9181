package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WebhookTest extends SingleNodeFixture {
    private record Request(String key, String authorization, String body) {}

    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private volatile int acceptedRequestLimit = Integer.MAX_VALUE;
    private HttpServer receiver;

    @BeforeEach
    void startReceiver() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        receiver.createContext("/", this::handleRequest);
        receiver.start();
    }

    @AfterEach
    void stopReceiver() {
        receiver.stop(0);
    }

    @Test
    void standbyRepeatsTheRefusedChangeWithItsKeyAndContinuesInOrder() throws Exception {
        createTable("hooked", 1);
        runCommand("ingest", "hooked", writeFile("1,1,10", "1,1,10", "2,1,20"), "--close")
                .assertSuccess();
        Path headers = Files.writeString(directory.resolve("headers"), "Authorization: Bearer secret\n\n");
        Object[] command = {
            "publish", "hooked_rows", "--webhook", getUrl(), "--webhook-headers", headers, "--from=beginning"
        };
        acceptedRequestLimit = 2;

        try (CommandProcess first = startCommand(command)) {
            first.waitForOutput("(?s)status 503.*status 404");
            try (CommandProcess standby = startCommand(command)) {
                standby.waitForOutput("waiting to take over");
                first.sendSignal("KILL");
                standby.waitForOutput("has not accepted change 3-");
                acceptedRequestLimit = Integer.MAX_VALUE;
                assertThat(standby.waitForExit()).isZero();
                assertThat(standby.readOutput()).doesNotContain("secret");
            }
        }

        List<Request> distinctRequests = requests.stream().distinct().toList();
        assertThat(distinctRequests)
                .extracting(Request::body)
                .hasSize(5)
                .isEqualTo(runCommand("subscribe", "hooked_rows", "--changes")
                        .output()
                        .lines()
                        .toList());
        assertThat(requests).extracting(Request::key).isSorted();
        assertThat(requests).extracting(Request::authorization).containsOnly("Bearer secret");
        requests.clear();
        runCommand(command).assertSuccess();
        assertThat(requests).isEmpty();
    }

    /** The standby's renewals become visible when the query is gone. */
    @Test
    void standbyLeasesTheRecordWhileThePublisherIsPaused() throws Exception {
        createTable("leased", 1);
        runCommand("ingest", "leased", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        Object[] command = {"publish", "leased_rows", "--webhook", getUrl(), "--from=beginning"};
        acceptedRequestLimit = 0;

        try (CommandProcess first = startCommand(command)) {
            first.waitForOutput("status 503");
            first.sendSignal("STOP");
            try (CommandProcess standby = startCommand(command)) {
                standby.waitForOutput("waiting to take over");
                runCommand("sql", "-e", "DROP QUERY leased_rows PURGE").assertSuccess();
                standby.waitForOutput("cannot lease the record of leased_rows");
            } finally {
                first.sendSignal("KILL");
            }
        }
    }

    @Test
    void newTriggersIgnoreTheAlertsOfTheRecord() throws IOException {
        createTable("aged", 1);
        runCommand("ingest", "aged", writeFile("1,1,10"), "--close").assertSuccess();
        assertThat(readRecord("aged")).isEqualTo("1,11,10");
        Path log = directory.resolve("aged.log");
        assertThat(runCommand("subscribe", "aged_rows", "--exec", "cat >> '" + log + "'")
                        .assertSuccess()
                        .errors())
                .contains("starting at the record's frontier");
        runCommand("publish", "aged_rows", "--webhook", getUrl()).assertSuccess();
        assertThat(log).doesNotExist();
        assertThat(requests).isEmpty();
    }

    @Test
    void badArgumentsSendNothing() throws IOException {
        createTable("unhooked", 1);
        Path headers = Files.writeString(directory.resolve("bad-headers"), "Accept: */*\nsecret\n");

        runCommand("publish", "unhooked_rows", "--webhook", "no url").assertFailure("must have the form");
        runCommand("publish", "unhooked_rows", "--webhook", getUrl().replace("//", "//user:secret@"))
                .assertFailure("Authorization");
        runCommand("publish", "unhooked_rows", "--webhook", getUrl(), "--webhook-headers", headers)
                .assertFailure("line 2");
        runCommand("publish", "absent", "--webhook", getUrl()).assertFailure("absent");
        assertThat(runCommand("publish", "unhooked_rows", "--webhook", getUrl(), "--topic=alerts")
                        .errors())
                .contains("--webhook excludes --topic");

        assertThat(requests).isEmpty();
    }

    private String getUrl() {
        return "http://127.0.0.1:" + receiver.getAddress().getPort() + "/secret";
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            requests.add(new Request(
                    exchange.getRequestHeaders().getFirst("Idempotency-Key"),
                    exchange.getRequestHeaders().getFirst("Authorization"),
                    new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8)));
            int errorStatus = requests.size() % 2 == 1 ? 503 : 404;
            exchange.sendResponseHeaders(requests.size() <= acceptedRequestLimit ? 204 : errorStatus, -1);
        }
    }
}

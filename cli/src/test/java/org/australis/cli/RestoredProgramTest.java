package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.client.StreamWriter;
import org.australis.core.AustralisException;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Programs and tokens after the cluster is restored from a copy that lacks acknowledged changes. */
@Timeout(120)
class RestoredProgramTest extends RestoreFixture {
    @Test
    void onlySourcesThatHaveAllRowsContinueBeforeTheRestoreTime() throws Exception {
        createTable("program", 1, 2, 3);
        SourceOptions durableOptions = SourceOptions.createDurable(copy.resolve("spool"));
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            Source source = client.openSource("program");
            StreamWriter writer = source.openStream("1");
            StreamWriter idleWriter = source.openStream("2");
            sendRow(writer, 1);
            sendRow(idleWriter, 1);
            try (Source durableSource = client.openSource("program", durableOptions)) {
                sendRow(durableSource.openStream("3"), 1);
            }
            restartNode(this::saveCopy);
            sendRow(writer, 3);
            restartNode(this::restoreCopy);

            StreamWriter writerAtFrontier = source.openStream("1", Instant.parse(formatTime(2)));
            assertThatThrownBy(() -> sendRow(writerAtFrontier, 2))
                    .cause()
                    .hasFieldOrPropertyWithValue("code", AustralisException.Code.RESTORED);
            assertThatThrownBy(() -> sendRow(writerAtFrontier, 6)).hasMessageContaining("withAllRows()");
            HttpResponse<String> refusal = postSegments("program", formatSegment(2, 7, 6, ""));
            assertThat(refusal.statusCode()).isEqualTo(409);
            assertThat(refusal.body()).contains("\"restored\"", "has_all_rows");

            assertThat(postSegments("program", formatSegment(2, 4, 3, ", \"has_all_rows\": true"))
                            .statusCode())
                    .isEqualTo(200);
            // The node must not attribute one program's acknowledgement to another.
            assertThat(postSegments("program", formatSegment(4, 7, 6, "")).statusCode())
                    .isEqualTo(409);
            SourceOptions assertingOptions = new SourceOptions(1 << 20, null).withAllRows();
            sendRow(client.openSource("program", assertingOptions).openStream("1", Instant.parse(formatTime(4))), 6);
            sendRow(idleWriter, 6);
            sendRow(client.openSource("program", durableOptions).openStream("3"), 6);
        }

        assertThat(readRecordUntil("program", 7)).isEqualTo("1,11,1 2,12,1 3,13,1 1,11,3 1,11,6 2,12,6 3,13,6");
    }

    @Test
    void restoredClusterRefusesInputAndRevokedTokensUntilItIsReleased() throws Exception {
        createTable("held", 1);
        String token = runCommand("token", "create", "former", "--role", "read")
                .assertSuccess()
                .output()
                .strip();
        restartWithoutRelease(this::saveCopy);
        assertThat(requestStatus(token)).isEqualTo(200);
        runCommand("token", "revoke", "former").assertSuccess();
        restartWithoutRelease(this::restoreCopy);

        String segment = formatSegment(2, 4, 3, ", \"has_all_rows\": true");
        assertThat(requestStatus(token)).isEqualTo(503);
        assertThat(postSegments("held", segment).statusCode()).isEqualTo(503);
        runCommand("token", "revoke", "former").assertSuccess();
        restartWithoutRelease(() -> {});
        assertThat(runCommand("status").output()).contains("australis nodes release");
        assertThat(postSegments("held", segment).body()).contains("australis nodes release");

        assertThat(runCommand("nodes", "release").assertSuccess().errors()).contains("is released");
        assertThat(runCommand("nodes", "release").assertSuccess().errors()).contains("is not held");
        assertThat(requestStatus(token)).isEqualTo(401);
        assertThat(postSegments("held", segment).statusCode()).isEqualTo(200);
    }

    private static int requestStatus(String token) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(readNodeUrl() + "/v1/status"))
                .header("Authorization", "Bearer " + token)
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static void sendRow(StreamWriter writer, int second) throws Exception {
        writer.appendNamedValues(Map.of("ts", formatTime(second), "n", second));
        writer.sendBoundary(Instant.parse(formatTime(second + 1))).get(60, TimeUnit.SECONDS);
    }

    private static String formatSegment(int fromSecond, int toSecond, int rowSecond, String extraFields) {
        return "{\"stream\": \"1\", \"from\": \"%s\", \"to\": \"%s\", \"rows\": [{\"ts\": \"%s\", \"n\": %d}]%s}"
                .formatted(formatTime(fromSecond), formatTime(toSecond), formatTime(rowSecond), rowSecond, extraFields);
    }
}

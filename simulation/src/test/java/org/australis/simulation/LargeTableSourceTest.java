package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.client.source.SourceSender;
import org.australis.core.batch.Batch;
import org.junit.jupiter.api.Test;

class LargeTableSourceTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    @Test
    void sourceRequestsEachStreamWhenItFirstSendsToIt() {
        script.cluster.executeSql(IntStream.range(100, 700)
                .mapToObj(stream ->
                        "CREATE STREAM '%d' INTO readings WITH (region = 'r%d');".formatted(stream, 1 + stream % 2))
                .collect(Collectors.joining()));
        SourceSender sender = new SourceSender(script.cluster.createClient("sender", "r1"), "readings");

        assertThat(script.cluster
                        .await(script.cluster.getAdmin().describeStreams("readings", List.of("101", "unknown")))
                        .streams())
                .singleElement()
                .satisfies(stream -> assertThat(stream.region()).isEqualTo("r2"));
        script.cluster.await(sendEmptySpan(sender, "100"));
        CompletableFuture<Void> first = sendEmptySpan(sender, "101", "103");
        CompletableFuture<Void> unknown = sendEmptySpan(sender, "700");
        script.cluster.await(sendEmptySpan(sender, "698"));
        script.cluster.await(first);
        assertThatThrownBy(() -> script.cluster.await(unknown)).hasStackTraceContaining("has no stream '700'");
    }

    private static CompletableFuture<Void> sendEmptySpan(SourceSender sender, String... streams) {
        return sender.send(List.of(streams), BEGINNING, SECOND, Batch.EMPTY);
    }
}

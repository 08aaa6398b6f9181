package org.australis.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.ProcessEnvironment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class SourceQuotaTest {
    private final ProcessEnvironment process = ProcessEnvironment.startClient(
            new ClusterConfig(
                    List.of(new ClusterConfig.Node("a", "r01", "127.0.0.1", 1, "http://127.0.0.1:2")),
                    List.of("a"),
                    Map.of()),
            "source",
            "r01");
    private final SourceQuota quota = new SourceQuota(new ClientLoop(process), "readings", 1 << 20);

    @AfterEach
    void closeProcess() {
        process.close();
    }

    @Test
    void senderGetsARefusalThatAnotherThreadHasFlushed() {
        quota.addSegment(1, CompletableFuture.failedFuture(AustralisException.invalid("refused")));

        assertThatThrownBy(CompletableFuture.runAsync(quota::waitForAcknowledgements, Thread::startVirtualThread)::join)
                .hasMessageContaining("refused");
        assertThatThrownBy(quota::waitForAcknowledgements).hasMessage("refused");
        quota.waitForAcknowledgements();
    }

    @Test
    void syncDoesNotWaitForALaterWrite() throws InterruptedException {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        quota.addWrite(1, completion);
        Thread syncer = Thread.ofPlatform().daemon().start(quota::waitForWrites);
        while (syncer.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }

        quota.addWrite(1, new CompletableFuture<>());
        completion.complete(null);

        assertThat(syncer.join(Duration.ofSeconds(30))).isTrue();
    }

    @Test
    void flushDoesNotWaitForALaterSegment() throws InterruptedException {
        CompletableFuture<Void> acknowledgement = new CompletableFuture<>();
        quota.addSegment(1, acknowledgement);
        Thread flusher = Thread.ofPlatform().daemon().start(quota::waitForAcknowledgements);
        while (flusher.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }

        quota.addSegment(1, new CompletableFuture<>());
        acknowledgement.complete(null);

        assertThat(flusher.join(Duration.ofSeconds(30))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"250000, 0", "16, 1073741824"})
    void sendingBlocksAtTheSegmentAndByteLimitsOfASpool(int segmentCount, long segmentBytes)
            throws InterruptedException {
        SourceQuota spoolQuota =
                new SourceQuota(new ClientLoop(process), "readings", SourceOptions.DEFAULT_MAX_SPOOL_BYTES);
        CompletableFuture<Void> firstAcknowledgement = new CompletableFuture<>();
        spoolQuota.addSegment(segmentBytes, firstAcknowledgement);
        for (int index = 1; index < segmentCount; index++) {
            spoolQuota.addSegment(spoolQuota.runBelowLimits(() -> segmentBytes), new CompletableFuture<>());
        }

        Thread sender = Thread.ofPlatform().daemon().start(() -> spoolQuota.runBelowLimits(() -> true));
        while (sender.getState() != Thread.State.WAITING) {
            assertThat(sender.join(Duration.ofMillis(1))).isFalse();
        }
        firstAcknowledgement.complete(null);

        assertThat(sender.join(Duration.ofSeconds(30))).isTrue();
    }
}

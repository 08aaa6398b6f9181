package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StallDetectorTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final Clock clock = new Clock() {
        @Override
        public long monotonicNanos() {
            return nowNanos.get();
        }

        @Override
        public long wallNanos() {
            return 0;
        }
    };

    @Test
    void countsTurnsAndReportsOnlyTheLongOne() {
        List<String> reports = new ArrayList<>();
        StallDetector detector = new StallDetector(clock, Thread.currentThread(), reports::add);
        detector.beginTurn(0);
        detector.endTurn(200 * Timestamps.MILLISECOND);
        detector.beginTurn(Timestamps.SECOND);
        detector.endTurn(1300 * Timestamps.MILLISECOND);

        assertThat(reports).singleElement().asString().contains("300 ms", "the whole process was paused");
        assertThat(detector.getStatistics()).isEqualTo(new LoopStatistics(2, 500 * Timestamps.MILLISECOND, 1));
    }

    @Test
    void namesTheMethodOfATurnThatDoesNotEnd() throws Exception {
        CountDownLatch entered = new CountDownLatch(1);
        CompletableFuture<String> report = new CompletableFuture<>();
        Thread blockedThread = Thread.ofPlatform().start(() -> blockUntilReported(entered, report));
        entered.await();
        try (StallDetector detector = new StallDetector(clock, blockedThread, report::complete)) {
            detector.beginTurn(0);
            nowNanos.set(11 * Timestamps.SECOND);
            detector.start();
            assertThat(report.get()).contains("11000 ms", "blockUntilReported");
        }
    }

    private static void blockUntilReported(CountDownLatch entered, CompletableFuture<String> report) {
        entered.countDown();
        report.join();
    }
}

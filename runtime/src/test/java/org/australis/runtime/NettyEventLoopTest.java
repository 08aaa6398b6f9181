package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.australis.core.AustralisException;
import org.australis.core.io.Clock;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyEventLoopTest {
    private final Clock clock = new SystemClock();
    private final NettyEventLoop loop = new NettyEventLoop("test", clock);
    private final List<String> log = new ArrayList<>();
    private final CountDownLatch done = new CountDownLatch(1);

    @BeforeEach
    void startLoop() {
        loop.start();
    }

    @AfterEach
    void stopLoop() {
        loop.stop();
    }

    @Test
    void runsTasksInOrderAndBeforeBackgroundTasks() throws Exception {
        loop.post(() -> {
            loop.executeInBackground(2, () -> log.add("background 2"));
            loop.executeInBackground(1, () -> log.add("background 1a"));
            loop.executeInBackground(1, () -> log.add("background 1b"));
            loop.executeInBackground(3, done::countDown);
            loop.execute(() -> log.add("first"));
            loop.execute(() -> log.add("second"));
        });
        done.await();
        assertThat(log).containsExactly("first", "second", "background 1a", "background 1b", "background 2");
    }

    @Test
    void runsAnUrgentTimerBetweenQueuedTasks() throws Exception {
        CompletableFuture<List<String>> result = new CompletableFuture<>();
        loop.post(() -> {
            loop.scheduleUrgently(2 * Timestamps.MILLISECOND, () -> log.add("urgent"));
            for (int index = 0; index < 3; index++) {
                loop.execute(() -> {
                    log.add("task");
                    spin(3 * Timestamps.MILLISECOND);
                });
            }
            loop.execute(() -> result.complete(List.copyOf(log)));
        });
        assertThat(result.get()).containsSubsequence("task", "urgent", "task", "urgent", "task", "urgent");
    }

    @Test
    void runsTimersByDeadlineAndSkipsCancelledOnes() throws Exception {
        long startNanos = clock.monotonicNanos();
        loop.post(() -> {
            loop.schedule(Long.MAX_VALUE, () -> log.add("never"));
            loop.schedule(-5, () -> log.add("immediate"));
            loop.schedule(10 * Timestamps.MILLISECOND, () -> log.add("cancelled"))
                    .cancel();
            loop.schedule(20 * Timestamps.MILLISECOND, () -> log.add("late"));
            loop.schedule(30 * Timestamps.MILLISECOND, done::countDown);
        });
        done.await();
        assertThat(log).containsExactly("immediate", "late");
        assertThat(clock.monotonicNanos() - startNanos).isGreaterThanOrEqualTo(30 * Timestamps.MILLISECOND);
    }

    @Test
    void runsATaskAfterAtMostOneLongBackgroundTask() throws Exception {
        loop.post(() -> {
            for (int index = 0; index < 3; index++) {
                loop.executeInBackground(0, () -> {
                    spin(2 * Timestamps.MILLISECOND);
                    log.add("background");
                    loop.execute(() -> log.add("task"));
                });
            }
            loop.executeInBackground(1, done::countDown);
        });
        done.await();
        assertThat(log).containsExactly("background", "task", "background", "task", "background", "task");
    }

    @Test
    void anEndlessChainOfTasksStarvesNeitherTimersNorBackgroundTasks() throws Exception {
        CountDownLatch others = new CountDownLatch(2);
        loop.post(() -> {
            repeatForever();
            loop.schedule(Timestamps.MILLISECOND, others::countDown);
            loop.executeInBackground(0, others::countDown);
        });
        assertThat(others.await(30, TimeUnit.SECONDS)).isTrue();
    }

    @Test
    void aFloodOfNetworkEventsDoesNotStarveTimers() throws Exception {
        AtomicInteger eventCount = new AtomicInteger();
        CompletableFuture<Integer> eventCountAtTimer = new CompletableFuture<>();
        loop.post(() -> {
            for (int index = 0; index < 1000; index++) {
                loop.queueNetworkEvent(() -> {
                    spin(Timestamps.MILLISECOND);
                    eventCount.incrementAndGet();
                });
            }
            loop.schedule(0, () -> eventCountAtTimer.complete(eventCount.get()));
        });
        assertThat(eventCountAtTimer.get()).isBetween(1, 20);
    }

    @Test
    void leftoverNetworkEventsGetAsMuchTimeAsLongTimers() throws Exception {
        AtomicInteger eventCount = new AtomicInteger();
        CompletableFuture<Integer> secondPhaseEventCount = new CompletableFuture<>();
        loop.post(() -> {
            for (int index = 0; index < 200; index++) {
                loop.queueNetworkEvent(() -> {
                    spin(Timestamps.MILLISECOND);
                    eventCount.incrementAndGet();
                });
            }
            loop.schedule(0, () -> {
                spin(100 * Timestamps.MILLISECOND);
                eventCount.set(0);
                loop.schedule(0, () -> secondPhaseEventCount.complete(eventCount.get()));
            });
        });
        assertThat(secondPhaseEventCount.get()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void stopsAtOnceAfterAnException() {
        loop.post(() -> {
            loop.execute(() -> log.add("after the exception"));
            throw new IllegalStateException("expected by the test");
        });
        assertThatThrownBy(() -> loop.getTermination().get(10, TimeUnit.SECONDS))
                .hasCauseInstanceOf(IllegalStateException.class);
        assertThat(log).isEmpty();
    }

    @Test
    void stopsAfterAnErrorInTheCallbackOfAFuture() {
        loop.post(() -> Futures.addCallbacks(
                loop.offload(() -> true),
                _ -> {
                    throw new StackOverflowError("expected by the test");
                },
                _ -> {}));
        assertThatThrownBy(() -> loop.getTermination().get(10, TimeUnit.SECONDS))
                .hasCauseInstanceOf(StackOverflowError.class);
    }

    @Test
    void stopsAtOnceAfterAnOutOfMemoryError() {
        loop.post(() -> {
            loop.execute(() -> log.add("after the error"));
            throw new OutOfMemoryError("expected by the test");
        });
        assertThatThrownBy(loop.getTermination()::join).hasCauseInstanceOf(OutOfMemoryError.class);
        assertThat(log).isEmpty();
    }

    @Test
    void offloadsWorkAndCompletesOnTheLoop() throws Exception {
        CompletableFuture<List<Boolean>> threads = new CompletableFuture<>();
        CompletableFuture<AustralisException> failure = new CompletableFuture<>();
        loop.post(() -> {
            Futures.addCallbacks(
                    loop.offload(loop::isLoopThread),
                    workedOnLoop -> threads.complete(List.of(workedOnLoop, loop.isLoopThread())),
                    threads::completeExceptionally);
            Futures.addCallbacks(
                    loop.offload(() -> {
                        throw AustralisException.invalid("bad SQL");
                    }),
                    _ -> {},
                    failure::complete);
        });
        assertThat(threads.get()).containsExactly(false, true);
        assertThat(failure.get()).hasMessage("bad SQL");
    }

    @Test
    void refusesACallFromAnotherThread() {
        assertThatThrownBy(() -> loop.execute(() -> {})).isInstanceOf(IllegalStateException.class);
    }

    private void repeatForever() {
        loop.execute(this::repeatForever);
    }

    private void spin(long nanos) {
        long endNanos = clock.monotonicNanos() + nanos;
        while (clock.monotonicNanos() < endNanos) {
            Thread.onSpinWait();
        }
    }
}

package org.australis.simulation.invariant;

import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;

/**
 * The state is not {@code stable} while the output is more than a second beyond its {@code max_delay}, nor {@code stalled} while a site
 * is reachable. Without a fault, a query that has been created is found.
 */
final class Status implements Invariant {
    /** How long after a fault the catalog may still lack a confirmed leader. */
    private static final int ELECTION_TICKS = 40;

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findFalseStableState(history, subscriber)
                    .ifPresent(violation -> reporter.report(
                            Severity.FALSE_STABLE, subscriber + ": the output is behind, but " + violation));
            findFalseStall(history, subscriber)
                    .ifPresent(violation -> reporter.report(
                            Severity.WRONG_STATUS, subscriber + ": a site is reachable, but " + violation));
            subscriber.getNotFoundTimes().stream()
                    .filter(time -> history
                            .samples()
                            .subMap(InputData.getTick(time) - ELECTION_TICKS, InputData.getTick(time) + 2)
                            .values()
                            .stream()
                            .allMatch(ClusterSample::faultFree))
                    .findFirst()
                    .ifPresent(time -> reporter.report(
                            Severity.ERROR,
                            subscriber + ": without a fault, the query was not found at " + Row.formatTime(time)));
        }
    }

    private static Optional<String> findFalseStableState(History history, SubscriberHistory subscriber) {
        long maxLagNanos = subscriber.getQuery().maxDelayNanos() + Timestamps.SECOND;
        return findState(history, subscriber, FeedState.STABLE, maxLagNanos, (cursor, tick) -> {
            int overdueTick = InputData.getTick(InputData.getTickStart(tick) - maxLagNanos);
            int frontierTick = InputData.getTick(
                    Math.clamp(cursor.getStableFrontier(), InputData.getTickStart(0), InputData.getTickStart(tick)));
            return streamReadSites(history, subscriber)
                    .anyMatch(site -> IntStream.range(frontierTick, overdueTick)
                            .anyMatch(inputTick -> history.isSending(site, inputTick)
                                    && history.sources().get(site).getSendTick(inputTick) < overdueTick));
        });
    }

    private static Optional<String> findFalseStall(History history, SubscriberHistory subscriber) {
        Reachability reachability = new Reachability(history, subscriber);
        // The input of a tick is sent at its end.
        long boundNanos = subscriber.getQuery().maxDelayNanos() + InputData.TICK_NANOS;
        return findState(history, subscriber, FeedState.STALLED, boundNanos, (_, tick) -> {
            int dueTick = InputData.getTick(InputData.getTickStart(tick) - boundNanos);
            return streamReadSites(history, subscriber)
                    .anyMatch(site -> reachability.isReachable(site, dueTick)
                            && IntStream.rangeClosed(dueTick, tick)
                                    .allMatch(inputTick -> history.isSending(site, inputTick)));
        });
    }

    /** Describes the first tick, from {@code boundNanos} after the subscription's start, that has {@code state} and satisfies {@code isWrong}. */
    private static Optional<String> findState(
            History history,
            SubscriberHistory subscriber,
            FeedState state,
            long boundNanos,
            BiPredicate<ReceiptCursor, Integer> isWrong) {
        ReceiptCursor cursor = new ReceiptCursor(subscriber);
        for (int tick : history.samples().keySet()) {
            long now = InputData.getTickStart(tick);
            cursor.advanceTo(now);
            if (now - boundNanos >= subscriber.getStartTime()
                    && now < subscriber.getDropTime()
                    && isSubscriberRunning(history, subscriber, tick)
                    && cursor.getStatus().state() == state
                    && isWrong.test(cursor, tick)) {
                return Optional.of("at " + Row.formatTime(now) + " the status is " + cursor.getStatus()
                        + " and the frontier is " + Row.formatTime(cursor.getStableFrontier()));
            }
        }
        return Optional.empty();
    }

    /** A paused subscriber gets no event. */
    private static boolean isSubscriberRunning(History history, SubscriberHistory subscriber, int tick) {
        return history.samples().subMap(tick - 1, tick + 1).values().stream()
                .allMatch(sample -> sample.activeProcesses().contains(subscriber.getProcessName()));
    }

    private static IntStream streamReadSites(History history, SubscriberHistory subscriber) {
        return IntStream.range(0, history.sources().size())
                .filter(subscriber.getQuery().template()::readsSite);
    }
}

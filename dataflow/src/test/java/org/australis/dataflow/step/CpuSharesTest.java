package org.australis.dataflow.step;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.io.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One core runs the step with the lowest order. Each query gets input every 100 ms, and a step takes one such input. */
class CpuSharesTest implements Clock {
    private static final long INPUT_INTERVAL_NANOS = 100 * MILLISECOND;
    private static final long DEADLINE_NANOS = 2 * SECOND;

    private final class Query {
        final QueryLoad load = new QueryLoad(3 * SECOND, Double.POSITIVE_INFINITY);
        long stepNanos;
        long nextInputNanos;
        long requestNanos;
        long order;
        long maxLagNanos;

        Query(long stepNanos) {
            this.stepNanos = stepNanos;
            requestStep();
        }

        void requestStep() {
            requestNanos = Math.max(nowNanos, nextInputNanos);
            order = shares.computeOrder(load, nextInputNanos + DEADLINE_NANOS);
        }

        void runStep() {
            nowNanos += stepNanos;
            shares.recordStep(load, requestNanos, stepNanos);
            maxLagNanos = Math.max(maxLagNanos, nowNanos - nextInputNanos);
            nextInputNanos += INPUT_INTERVAL_NANOS;
            requestStep();
        }
    }

    private final CpuShares shares = new CpuShares(this);
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"20, 20", "100, 5", "10, 45"})
    void lightQueryStaysOnTimeWhileHeavyOnesFallBehindAndRecover(int heavyCount, long heavyStepMillis) {
        Query light = new Query(MILLISECOND / 5);
        List<Query> queries = new ArrayList<>(List.of(light));
        IntStream.range(0, heavyCount).forEach(_ -> queries.add(new Query(heavyStepMillis * MILLISECOND)));
        runUntil(queries, 60 * SECOND);

        assertThat(light.maxLagNanos).isLessThan(DEADLINE_NANOS);
        assertThat(shares.checkAboveShare(light.load, light.stepNanos)).isFalse();
        assertThat(queries.subList(1, queries.size()))
                .allMatch(query -> query.maxLagNanos > 30 * SECOND && query.maxLagNanos < 55 * SECOND);

        queries.forEach(query -> query.stepNanos = MILLISECOND / 5);
        runUntil(queries, 100 * SECOND);
        assertThat(queries).allMatch(query -> query.nextInputNanos > nowNanos - SECOND);
        assertThat(shares.computeOrder(queries.getLast().load, 7)).isEqualTo(7);
    }

    @Test
    void onlyAQueryFarAboveTheMeanOfASaturatedNodeIsAboveItsShare() {
        Query heavy = new Query(400 * MILLISECOND);
        Query light = new Query(MILLISECOND);
        runUntil(List.of(heavy), 10 * SECOND);
        assertThat(shares.checkAboveShare(heavy.load, heavy.stepNanos)).isFalse();

        runUntil(List.of(heavy, light), 20 * SECOND);
        assertThat(shares.checkAboveShare(heavy.load, heavy.stepNanos)).isTrue();
        assertThat(shares.checkAboveShare(light.load, light.stepNanos)).isFalse();
        assertThat(shares.computeCores(heavy.load)).isBetween(0.8, 1.2);
    }

    @Test
    void throttleLimitsTheMeanUseOfAQueryWithAnOwner() {
        QueryLoad load = new QueryLoad(3 * SECOND, 0.2);
        long stepNanos = 20 * MILLISECOND;
        long busyNanos = 0;
        while (nowNanos < 100 * SECOND) {
            nowNanos += load.computeThrottleNanos(nowNanos) + stepNanos;
            load.chargeStep(stepNanos, nowNanos);
            busyNanos += stepNanos;
        }
        assertThat(busyNanos).isBetween(19 * SECOND, 22 * SECOND);
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallNanos() {
        return nowNanos;
    }

    private void runUntil(List<Query> queries, long endNanos) {
        while (nowNanos < endNanos) {
            queries.stream()
                    .filter(query -> query.requestNanos <= nowNanos)
                    .min(Comparator.comparingLong(query -> query.order))
                    .ifPresentOrElse(Query::runStep, () -> nowNanos += MILLISECOND);
        }
    }
}

package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.AustralisException;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlowReaderCorrectionTest {
    private int inputRowsPerSecond = 4_000;

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(4, 2);

    @Test
    void readerBelowTwiceTheInputRateBecomesStableAfterAnOutage() {
        inputRowsPerSecond = 16_000;
        SlowReader reader = startOutage(15, 24_000, SECOND);

        for (int second = 15; second < 75; second++) {
            script.commitSegment(2, second == 15 ? 1 : second, second + 1);
            sendSecond(second);
        }
        assertThat(reader.stableFrontier).isEqualTo(75 * SECOND);
    }

    @Test
    void liveRowsDoNotWaitUntilTheReaderHasReadACorrection() {
        assertFreshCorrection(0);
    }

    @Test
    @ExpectedToFail(value = "N101", withExceptions = AssertionError.class)
    void liveRowsDoNotWaitBehindACorrectionInTheReadersSocketBuffer() {
        assertFreshCorrection(4 * SECOND);
    }

    @Test
    void stableBacklogOfAPausedReaderIsNotDeliveredAsTentative() {
        SlowReader reader = startOutage(30, 16 * inputRowsPerSecond, 0);
        script.world.runFor(3 * SECOND);
        reader.subscription.pause();
        for (int second = 30; second < 260; second++) {
            if (second == 230) {
                reader.subscription.resume();
            }
            script.commitSegment(2, second == 30 ? 1 : second, second + 1);
            sendSecond(second);
        }

        assertThat(reader.tentativeRowCount).isLessThan(40 * inputRowsPerSecond);
        assertThat(reader.stableFrontier).isEqualTo(260 * SECOND);
    }

    private SlowReader startOutage(int outageSeconds, int readRowsPerSecond, long bufferNanos) {
        script.cluster.executeSql("CREATE QUERY q WITH (max_delay = '3s') AS SELECT amount FROM readings");
        SlowReader reader = new SlowReader(script.cluster.createClient("reader", "r1"), readRowsPerSecond, bufferNanos);
        script.commitSegment(2, 0, 1);
        IntStream.range(0, outageSeconds).forEach(this::sendSecond);
        return reader;
    }

    private void assertFreshCorrection(long bufferNanos) {
        SlowReader reader = startOutage(60, 8 * inputRowsPerSecond, bufferNanos);

        for (int second = 60; second < 85; second++) {
            script.commitSegment(2, second == 60 ? 1 : second, second + 1);
            sendSecond(second);
            assertThat(reader.deliveredEnd).isGreaterThanOrEqualTo((second - 1) * SECOND);
        }
        assertThat(reader.stableFrontier).isEqualTo(85 * SECOND);
    }

    private void sendSecond(int second) {
        script.commitSegment(
                1,
                second,
                second + 1,
                IntStream.range(0, inputRowsPerSecond)
                        .mapToObj(row -> new Reading(second, row))
                        .toArray(Reading[]::new));
        script.world.runFor(SECOND);
    }

    /** Reads {@code rowsPerSecond} from a buffer that holds {@code bufferNanos} of its work. */
    private static final class SlowReader implements QueryListener {
        private final Endpoint endpoint;
        private final QuerySubscription subscription;
        private final int rowsPerSecond;
        private final long bufferNanos;

        private long idleNanos = Long.MIN_VALUE;
        private long deliveredEnd;
        private long stableFrontier;
        private int tentativeRowCount;

        SlowReader(Endpoint endpoint, int rowsPerSecond, long bufferNanos) {
            this.rowsPerSecond = rowsPerSecond;
            this.bufferNanos = bufferNanos;
            this.endpoint = endpoint;
            subscription = new QuerySubscription(endpoint, "q", BEGINNING, this);
        }

        @Override
        public void onEvent(QueryEvent event) {
            if (event instanceof QueryEvent.Stable stable) {
                stableFrontier = stable.to();
                processRows(stable.to(), stable.rows().rowCount());
            } else if (event instanceof QueryEvent.Tentative tentative) {
                tentativeRowCount += tentative.rows().rowCount();
                processRows(tentative.to(), tentative.rows().rowCount());
            }
        }

        @Override
        public void onFailure(AustralisException error) {
            throw error;
        }

        private void processRows(long end, int rowCount) {
            long now = endpoint.monotonicNanos();
            long startNanos = bufferNanos == 0 ? now : Math.max(idleNanos, now);
            idleNanos = startNanos + rowCount * SECOND / rowsPerSecond;
            endpoint.scheduler().schedule(startNanos - now, () -> deliveredEnd = Math.max(deliveredEnd, end));
            if (idleNanos - now >= bufferNanos) {
                subscription.pause();
                endpoint.scheduler().schedule(idleNanos - now - bufferNanos, subscription::resume);
            }
        }
    }
}

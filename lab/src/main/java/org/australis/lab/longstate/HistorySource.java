package org.australis.lab.longstate;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;

/** Sends the history of two streams, and then their live rows on a thread of its own. */
final class HistorySource {
    static final int KEY_COLUMN = 2;
    static final int SNR_COLUMN = 3;
    static final String SCHEMA = """
            CREATE TABLE detections (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, source_id BIGINT NOT NULL, snr DOUBLE NOT NULL)
              WITH (time_column = 'ts', stream_column = 'stream_id', retention = '1h');
            CREATE STREAM '0' INTO detections WITH (region = 'r01', site = 'north', start = 'earliest');
            CREATE STREAM '1' INTO detections WITH (region = 'r01', site = 'south', start = 'earliest')""";

    static final long LIVE_SEGMENT_NANOS = 50 * Timestamps.MILLISECOND;

    private static final long HISTORY_NANOS = Duration.ofDays(32).toNanos();
    private static final int HISTORY_SEGMENT_ROW_COUNT = 20_000;
    private static final int STREAM_COUNT = 2;

    /** Keys 0 to 3 have this share of the history, and {@link #HOT_LIVE_SHARE} of the live rows while they are hot. */
    private static final double HOT_HISTORY_SHARE = 0.004;

    private static final double HOT_LIVE_SHARE = 0.5;
    private static final int HOT_KEY_COUNT = 4;

    private final Source source;
    private final HistoryOracle oracle;
    private final HistoryOptions options;
    private final SplittableRandom random;
    private final long[] boundaries = new long[STREAM_COUNT];
    private CompletableFuture<Void> liveTask = CompletableFuture.completedFuture(null);
    private volatile boolean hasHotKeys;
    private volatile boolean isSiteSilent;
    private volatile boolean isStopping;

    HistorySource(Source source, HistoryOracle oracle, HistoryOptions options) {
        this.source = source;
        this.oracle = oracle;
        this.options = options;
        random = new SplittableRandom(options.seed());
        Arrays.fill(boundaries, Timestamps.BEGINNING);
    }

    static long readClock() {
        return Timestamps.fromInstant(Instant.now());
    }

    /** Sends 32 days that end at the time of the call, and then starts the live rows from there. */
    void sendHistory() {
        long end = readClock() / Timestamps.SECOND * Timestamps.SECOND;
        long segmentCount = Math.ceilDiv(options.rowCount(), STREAM_COUNT * HISTORY_SEGMENT_ROW_COUNT);
        long segmentNanos = HISTORY_NANOS / segmentCount / Timestamps.MICROSECOND * Timestamps.MICROSECOND;
        for (long remainingCount = segmentCount - 1; remainingCount >= 0; remainingCount--) {
            for (int stream = 0; stream < STREAM_COUNT; stream++) {
                sendSegment(
                        stream,
                        end - remainingCount * segmentNanos,
                        segmentNanos,
                        (int) (options.rowCount() / segmentCount / STREAM_COUNT),
                        HOT_HISTORY_SHARE);
            }
        }
        source.flush();
        liveTask = CompletableFuture.runAsync(
                this::sendLiveRows,
                task -> Thread.ofPlatform().daemon().name("history-source").start(task));
    }

    void setHotKeys(boolean areHot) {
        hasHotKeys = areHot;
    }

    /** A silent site sends the rows that it has withheld when it returns. */
    void setSiteSilent(boolean isSilent) {
        isSiteSilent = isSilent;
    }

    /** Throws the error that has ended the live rows, if any. */
    void checkFailure() {
        liveTask.getNow(null);
    }

    void closeStreams() {
        isStopping = true;
        liveTask.join();
        for (int stream = 0; stream < STREAM_COUNT; stream++) {
            var _ = source.send(List.of(String.valueOf(stream)), boundaries[stream], Timestamps.END, Batch.EMPTY);
        }
        source.flush();
    }

    private void sendLiveRows() {
        int rowCount = (int) (options.rowsPerSecond() * LIVE_SEGMENT_NANOS / Timestamps.SECOND / STREAM_COUNT);
        while (!isStopping) {
            long waitNanos = LIVE_SEGMENT_NANOS;
            for (int stream = 0; stream < (isSiteSilent ? 1 : STREAM_COUNT); stream++) {
                if (boundaries[stream] + LIVE_SEGMENT_NANOS <= readClock()) {
                    sendSegment(
                            stream,
                            boundaries[stream] + LIVE_SEGMENT_NANOS,
                            LIVE_SEGMENT_NANOS,
                            rowCount,
                            hasHotKeys ? HOT_LIVE_SHARE : 0);
                }
                waitNanos = Math.min(waitNanos, boundaries[stream] + LIVE_SEGMENT_NANOS - readClock());
            }
            LockSupport.parkNanos(waitNanos);
        }
    }

    /** An {@code snr} is a multiple of 1/1024, so its sums are exact in any order. */
    private void sendSegment(int stream, long end, long durationNanos, int rowCount, double hotShare) {
        long[] times = random.longs(
                        rowCount, (end - durationNanos) / Timestamps.MICROSECOND, end / Timestamps.MICROSECOND)
                .sorted()
                .map(micros -> micros * Timestamps.MICROSECOND)
                .toArray();
        int[] streams = new int[rowCount];
        Arrays.fill(streams, stream);
        long[] keys = new long[rowCount];
        Arrays.setAll(keys, _ -> random.nextLong(random.nextDouble() < hotShare ? HOT_KEY_COUNT : options.keyCount()));
        double[] snrs = random.ints(rowCount, 0, 100 << 10)
                .mapToDouble(units -> units / 1024.0)
                .toArray();
        Batch rows = new Batch(rowCount, times, new Column[] {
            new Column.Longs(times, null),
            new Column.Ints(streams, null),
            new Column.Longs(keys, null),
            new Column.Doubles(snrs, null)
        });
        oracle.addRows(rows);
        var _ = source.send(List.of(String.valueOf(stream)), boundaries[stream], end, rows);
        boundaries[stream] = end;
    }
}

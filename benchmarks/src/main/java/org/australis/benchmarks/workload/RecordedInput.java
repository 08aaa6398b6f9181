package org.australis.benchmarks.workload;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;

/**
 * Ten seconds of encoded input, which repeat without end. Times are whole milliseconds, the resolution of the peers.
 *
 * @param ticks the batches of each 50 ms of event time
 */
public record RecordedInput(List<List<EncodedBatch>> ticks) {
    public static final long START_TIME = SkyWatchTraffic.DEFAULT_START_TIME;
    static final int TICK_COUNT = 10 * SkyWatchTraffic.TICKS_PER_SECOND;
    static final long CYCLE_DURATION = TICK_COUNT * SkyWatchTraffic.TICK_DURATION;

    /**
     * Rows of one table in the wire format.
     *
     * @param cycleIncrements what each repetition adds to each of the leading columns, so that times and ids keep growing
     */
    public record EncodedBatch(String table, byte[] bytes, long[] cycleIncrements) {
        public Batch decodeRows(long tick) {
            Batch batch = BatchCodec.decode(bytes);
            for (int column = 0; column < cycleIncrements.length; column++) {
                long increment = cycleIncrements[column] * (tick / TICK_COUNT);
                long[] values = batch.getLongs(column);
                for (int row = 0; row < values.length; row++) {
                    values[row] += increment;
                }
            }
            return batch;
        }
    }

    public static long getTickStart(long tick) {
        return START_TIME + tick * SkyWatchTraffic.TICK_DURATION;
    }

    public List<EncodedBatch> getBatches(long tick) {
        return ticks.get((int) (tick % TICK_COUNT));
    }
}

package org.australis.benchmarks.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.traffic.TrafficSchemas;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/** Records Sky Watch traffic: 3,000 streams and 49,152 Zipf-distributed sky cells. */
public final class DetectionInput {
    public static final int RATE = 400_000;
    public static final int STREAM_COUNT = 3000;
    public static final int CELL_COUNT = 49_152;
    public static final int STREAM = TrafficSchemas.DETECTIONS.indexOf("stream_id");
    public static final int SITE = TrafficSchemas.DETECTIONS.indexOf("site");
    public static final int CELL = TrafficSchemas.DETECTIONS.indexOf("sky_cell");
    public static final int SNR = TrafficSchemas.DETECTIONS.indexOf("snr");

    private DetectionInput() {}

    public static SkyWatchTraffic createTraffic(long seed, int rate) {
        return new SkyWatchTraffic(seed, rate, SkyWatchTraffic.FULL_SITE_COUNT, RecordedInput.START_TIME);
    }

    /** Records one batch for each region and tick. */
    public static RecordedInput recordInput(long seed, int rate) {
        SkyWatchTraffic traffic = createTraffic(seed, rate);
        return new RecordedInput(IntStream.range(0, RecordedInput.TICK_COUNT)
                .mapToObj(tick -> recordTick(traffic, tick))
                .toList());
    }

    /** Returns the detections of one region in one tick, with times in whole milliseconds. */
    public static Batch generateRegion(SkyWatchTraffic traffic, int regionIndex, long tick) {
        return truncateTimes(Batch.concatenate(SkyWatchWorkload.listSites(regionIndex).stream()
                .map(site -> traffic.generateDetections(site, tick))
                .toList()));
    }

    private static List<RecordedInput.EncodedBatch> recordTick(SkyWatchTraffic traffic, int tick) {
        List<RecordedInput.EncodedBatch> batches = new ArrayList<>();
        for (int regionIndex = 0; regionIndex < SkyWatchWorkload.FULL_REGION_COUNT; regionIndex++) {
            addBatch(batches, SkyWatchWorkload.DETECTIONS_TABLE, generateRegion(traffic, regionIndex, tick));
        }
        addBatch(batches, SkyWatchWorkload.NOTICES_TABLE, truncateTimes(traffic.generateNotices(tick)));
        return batches;
    }

    private static void addBatch(List<RecordedInput.EncodedBatch> batches, String table, Batch rows) {
        if (!rows.isEmpty()) {
            batches.add(new RecordedInput.EncodedBatch(
                    table, BatchCodec.encode(rows), new long[] {RecordedInput.CYCLE_DURATION}));
        }
    }

    private static Batch truncateTimes(Batch batch) {
        for (int row = 0; row < batch.rowCount(); row++) {
            batch.times()[row] -= batch.times()[row] % Timestamps.MILLISECOND;
        }
        return batch;
    }
}

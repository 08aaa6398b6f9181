package org.australis.lab.skywatch.reference;

import java.time.Duration;
import org.australis.core.batch.Batch;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/** The input of a run: the ticks {@code [0, tickCount)} of {@code traffic}. */
public record SkyWatchInput(SkyWatchTraffic traffic, long tickCount) {
    /** Returns input that starts at a fixed time instead of following the wall clock. */
    public static SkyWatchInput createOffline(long seed, int rate, int regionCount, Duration duration) {
        int siteCount = regionCount * SkyWatchTraffic.SITES_PER_REGION;
        return new SkyWatchInput(
                new SkyWatchTraffic(seed, rate, siteCount, SkyWatchTraffic.DEFAULT_START_TIME),
                duration.toNanos() / SkyWatchTraffic.TICK_DURATION);
    }

    public int countRegions() {
        return traffic.siteCount() / SkyWatchTraffic.SITES_PER_REGION;
    }

    public long getStartTime() {
        return traffic.getTickStart(0);
    }

    public long getEndTime() {
        return traffic.getTickStart(tickCount);
    }

    /** Returns the detections of all sites of a region in one tick. */
    Batch generateRegionDetections(int regionIndex, long tick) {
        return Batch.concatenate(SkyWatchWorkload.listSites(regionIndex).stream()
                .map(site -> traffic.generateDetections(site, tick))
                .toList());
    }
}

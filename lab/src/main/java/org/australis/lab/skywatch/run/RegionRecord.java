package org.australis.lab.skywatch.run;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/**
 * What one load process of a deployed run observed, apart from the events of its subscriptions.
 *
 * @param harnessSamples the counters of that process at each whole second of the load
 * @param metrics those of the region's nodes; empty unless the process ran the region's sources
 */
public record RegionRecord(
        Placement placement,
        LoadLog load,
        List<ResourceSample> harnessSamples,
        MetricHistory metrics,
        List<String> exitedNodes,
        ChurnRecord churn) {
    /** Selects the samples, whose times are known only after the run. */
    public RunRecord.Resources computeResources(long steadyTime, long faultStart) {
        return new RunRecord.Resources(
                computeSample(harnessSamples.getFirst().time()),
                computeSample(steadyTime),
                computeSample(faultStart),
                computeSample(harnessSamples.getLast().time()),
                0,
                List.of(),
                metrics);
    }

    /** Returns the counters at the last whole second up to {@code time}. */
    private ResourceSample computeSample(long time) {
        long startTime = harnessSamples.getFirst().time();
        ResourceSample harness = harnessSamples.get(Math.toIntExact((time - startTime) / Timestamps.SECOND));
        Span span = new Span(startTime, harness.time());
        return harness.add(new ResourceSample(
                harness.time(),
                Math.round(1e9
                        * metrics.summarizeIncreases(MetricHistory.CPU_SECONDS, span)
                                .getSum()),
                0,
                0,
                0,
                Math.round(metrics.summarizeIncreases(MetricHistory.WAN_BYTES, span)
                        .getSum()),
                0));
    }
}

package org.australis.lab.skywatch.run;

import org.HdrHistogram.Histogram;

/**
 * What the sources measured. The histograms are in microseconds from the end of a segment's tick.
 *
 * @param lateness the time until a region's segments had been handed to the client
 */
public record LoadFigures(
        long tupleCount,
        long unacknowledgedSegmentCount,
        long maxUnacknowledgedSegmentCount,
        Histogram lateness,
        Histogram healthyAcknowledgementLatency,
        Histogram acknowledgementLatency) {
    /** Combines two processes. Their longest queues are assumed to coincide. */
    public LoadFigures add(LoadFigures other) {
        return new LoadFigures(
                tupleCount + other.tupleCount,
                unacknowledgedSegmentCount + other.unacknowledgedSegmentCount,
                maxUnacknowledgedSegmentCount + other.maxUnacknowledgedSegmentCount,
                addHistograms(lateness, other.lateness),
                addHistograms(healthyAcknowledgementLatency, other.healthyAcknowledgementLatency),
                addHistograms(acknowledgementLatency, other.acknowledgementLatency));
    }

    private static Histogram addHistograms(Histogram first, Histogram second) {
        Histogram sum = new Histogram(first.getNumberOfSignificantValueDigits());
        sum.add(first);
        sum.add(second);
        return sum;
    }
}

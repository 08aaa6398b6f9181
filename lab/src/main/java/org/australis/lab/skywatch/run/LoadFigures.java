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
        Histogram acknowledgementLatency) {}

package org.australis.lab.skywatch.run;

import java.util.List;
import org.HdrHistogram.Histogram;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/** What the sources of one process recorded. The components are those of {@link LoadFigures}. */
public record LoadLog(
        long tupleCount,
        long unacknowledgedSegmentCount,
        long maxUnacknowledgedSegmentCount,
        Histogram lateness,
        List<AcknowledgementLog> acknowledgements) {
    /** An acknowledgement counts as healthy if its segment was due from {@code startTime} to a second before {@code faultStart}. */
    public LoadFigures computeFigures(long startTime, long faultStart) {
        Histogram healthyMicros = new Histogram(2);
        Histogram allMicros = new Histogram(2);
        for (AcknowledgementLog log : acknowledgements) {
            log.recordLatencies(new Span(startTime, faultStart - Timestamps.SECOND), healthyMicros);
            log.recordLatencies(new Span(Timestamps.BEGINNING, Timestamps.END), allMicros);
        }
        return new LoadFigures(
                tupleCount,
                unacknowledgedSegmentCount,
                maxUnacknowledgedSegmentCount,
                lateness,
                healthyMicros,
                allMicros);
    }
}

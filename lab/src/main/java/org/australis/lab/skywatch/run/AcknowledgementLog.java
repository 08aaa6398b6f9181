package org.australis.lab.skywatch.run;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.HdrHistogram.Histogram;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/** When each segment was due and when it was acknowledged. It is thread-safe. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class AcknowledgementLog {
    private final LongArrayList dueTimes = new LongArrayList();
    private final LongArrayList acknowledgementTimes = new LongArrayList();

    synchronized void addAcknowledgement(long dueTime, long acknowledgementTime) {
        dueTimes.add(dueTime);
        acknowledgementTimes.add(acknowledgementTime);
    }

    /** Records the latency, in microseconds, of each segment that was due in {@code span}. */
    synchronized void recordLatencies(Span span, Histogram histogram) {
        for (int index = 0; index < dueTimes.size(); index++) {
            long dueTime = dueTimes.getLong(index);
            if (dueTime >= span.from() && dueTime < span.to()) {
                histogram.recordValue((acknowledgementTimes.getLong(index) - dueTime) / Timestamps.MICROSECOND);
            }
        }
    }
}

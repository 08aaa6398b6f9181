package org.australis.lab.skywatch.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/** Latencies and violations by the second in which their rows were due. It is not thread-safe. */
record LatencyTimeline(long startTime, List<Second> seconds) {
    /** The rows of one second. The histogram is in microseconds. */
    @JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
    static final class Second {
        final Histogram alertLatency = new Histogram(2);
        long maxStableLatencyNanos;
        long violationCount;
    }

    static LatencyTimeline createEmpty(long startTime, long endTime) {
        return new LatencyTimeline(
                startTime,
                Stream.generate(Second::new)
                        .limit((endTime - startTime) / Timestamps.SECOND + 1)
                        .toList());
    }

    /** Adds the rows of another timeline of the same seconds. */
    void add(LatencyTimeline other) {
        for (int index = 0; index < seconds.size(); index++) {
            Second second = seconds.get(index);
            Second otherSecond = other.seconds.get(index);
            second.alertLatency.add(otherSecond.alertLatency);
            second.maxStableLatencyNanos = Math.max(second.maxStableLatencyNanos, otherSecond.maxStableLatencyNanos);
            second.violationCount += otherSecond.violationCount;
        }
    }

    Second getSecond(long dueTime) {
        return seconds.get(Math.clamp((dueTime - startTime) / Timestamps.SECOND, 0, seconds.size() - 1));
    }

    /** Returns the seconds from the start of the load to {@code time}. */
    double toOffsetSeconds(long time) {
        return (time - startTime) / 1e9;
    }

    /** Returns one line per {@code secondsPerLine} seconds, with a bar of the logarithm of the worst latency. */
    String formatText(Span faultSpan, int maxLineCount) {
        int secondsPerLine = Math.ceilDiv(seconds.size(), maxLineCount);
        StringBuilder text = new StringBuilder(
                "  due (s)   p50 ms   p99 ms   max ms  max stable ms  violations  fault  max, log scale from 10 ms\n");
        for (int first = 0; first < seconds.size(); first += secondsPerLine) {
            List<Second> group = seconds.subList(first, Math.min(seconds.size(), first + secondsPerLine));
            Histogram latency = new Histogram(2);
            group.forEach(second -> latency.add(second.alertLatency));
            boolean hasFault = faultSpan.from() < faultSpan.to()
                    && first < toOffsetSeconds(faultSpan.to())
                    && first + group.size() > toOffsetSeconds(faultSpan.from());
            double maxMillis = latency.getMaxValue() / 1e3;
            text.append(String.format(
                    Locale.ROOT,
                    "%9d %8.0f %8.0f %8.0f %14.0f %11d  %-5s  %s%n",
                    first,
                    latency.getValueAtPercentile(50) / 1e3,
                    latency.getValueAtPercentile(99) / 1e3,
                    maxMillis,
                    group.stream()
                                    .mapToLong(second -> second.maxStableLatencyNanos)
                                    .max()
                                    .orElse(0)
                            / 1e6,
                    group.stream().mapToLong(second -> second.violationCount).sum(),
                    hasFault ? "yes" : "",
                    "#".repeat((int) Math.max(0, 8 * Math.log10(maxMillis / 10)))));
        }
        return text.toString();
    }
}

package org.australis.lab.skywatch.report;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.australis.core.time.Span;

/** Draws a latency timeline as SVG, with a logarithmic latency axis. */
final class TimelinePlot {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 420;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 60;
    private static final int BOTTOM = HEIGHT - 45;
    private static final double MIN_MILLIS = 10;

    private record Series(String label, String color, ToDoubleFunction<LatencyTimeline.Second> millis) {}

    private static final List<Series> SERIES = List.of(
            new Series("max stable", "#999999", second -> second.maxStableLatencyNanos / 1e6),
            new Series("max alert", "#d55e00", second -> second.alertLatency.getMaxValue() / 1e3),
            new Series("p99 alert", "#0072b2", second -> second.alertLatency.getValueAtPercentile(99) / 1e3),
            new Series("p50 alert", "#009e73", second -> second.alertLatency.getValueAtPercentile(50) / 1e3));

    private final LatencyTimeline timeline;
    private final List<LatencyTimeline.Second> seconds;
    private final int decadeCount;
    private final StringBuilder svg = new StringBuilder();

    private TimelinePlot(LatencyTimeline timeline) {
        this.timeline = timeline;
        seconds = timeline.seconds();
        double maxMillis = SERIES.stream()
                .flatMapToDouble(series -> seconds.stream().mapToDouble(series.millis()))
                .max()
                .orElse(0);
        decadeCount = (int) Math.max(3, Math.ceil(Math.log10(maxMillis / MIN_MILLIS)));
    }

    /** {@code title} must not contain XML markup. */
    static String renderSvg(LatencyTimeline timeline, String title, Span faultSpan) {
        TimelinePlot plot = new TimelinePlot(timeline);
        plot.appendFormatted(
                "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif' "
                        + "font-size='12'><rect width='100%%' height='100%%' fill='white'/>"
                        + "<text x='%d' y='22' font-size='15'>%s</text>",
                WIDTH, HEIGHT, LEFT, title);
        plot.drawFault(faultSpan);
        plot.drawAxes();
        plot.drawSeries();
        plot.drawViolations();
        return plot.svg.append("</svg>\n").toString();
    }

    private void drawFault(Span faultSpan) {
        double left = toX(timeline.toOffsetSeconds(faultSpan.from()));
        double width = toX(timeline.toOffsetSeconds(faultSpan.to())) - left;
        if (width > 0) {
            appendFormatted(
                    "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#fdf0d5'/><text x='%.1f' y='%d'>fault</text>",
                    left, TOP, width, BOTTOM - TOP, left + 4, TOP + 14);
        }
    }

    private void drawAxes() {
        for (int decade = 0; decade <= decadeCount; decade++) {
            double millis = MIN_MILLIS * Math.pow(10, decade);
            appendFormatted(
                    "<path d='M%d %.1fH%d' stroke='#dddddd'/><text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT,
                    toY(millis),
                    RIGHT,
                    LEFT - 6,
                    toY(millis) + 4,
                    millis < 1000 ? Math.round(millis) + " ms" : Math.round(millis / 1000) + " s");
        }
        int step = 5 * Math.ceilDiv(seconds.size(), 75);
        for (int second = 0; second < seconds.size(); second += step) {
            appendFormatted("<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", toX(second), BOTTOM + 18, second);
        }
        appendFormatted(
                "<text x='%d' y='%d' text-anchor='middle'>due time, in seconds of load</text>", WIDTH / 2, HEIGHT - 8);
    }

    private void drawSeries() {
        int legendX = LEFT;
        for (Series series : SERIES) {
            appendFormatted("<text x='%d' y='44' fill='%s'>%s</text>", legendX, series.color(), series.label());
            legendX += 90;
            StringBuilder path = new StringBuilder();
            char command = 'M';
            for (int second = 0; second < seconds.size(); second++) {
                double millis = series.millis().applyAsDouble(seconds.get(second));
                if (millis > 0) {
                    path.append(String.format(Locale.ROOT, "%c%.1f %.1f", command, toX(second + 0.5), toY(millis)));
                }
                command = millis > 0 ? 'L' : 'M';
            }
            appendFormatted("<path d='%s' fill='none' stroke='%s' stroke-width='1.5'/>", path, series.color());
        }
        appendFormatted("<text x='%d' y='44' fill='red'>dot: violations</text>", legendX);
    }

    private void drawViolations() {
        for (int second = 0; second < seconds.size(); second++) {
            if (seconds.get(second).violationCount > 0) {
                appendFormatted("<circle cx='%.1f' cy='%d' r='3' fill='red'/>", toX(second + 0.5), TOP);
            }
        }
    }

    private double toX(double second) {
        return LEFT + second * (RIGHT - LEFT) / seconds.size();
    }

    private double toY(double millis) {
        return BOTTOM - Math.log10(Math.max(1, millis / MIN_MILLIS)) * (BOTTOM - TOP) / decadeCount;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
    private void appendFormatted(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}

package org.australis.simulation.overload;

import java.util.Locale;

/** The limits that an overload checks. docs/simulation.md defines each measurement. */
public enum Budget {
    /** The subscribers that are not stable and current before the trigger. */
    HEALTHY_OUTPUT("%.0f"),
    /** The seconds from the end of the trigger until all output is stable and current. */
    RECOVERY_TIME("%.1f s"),
    /** The CPU time of live work per input row, relative to the healthy value. */
    LIVE_CPU("x%.2f"),
    /** The WAN bytes of live work per input row, relative to the healthy value. */
    LIVE_WAN("x%.2f"),
    /** The most computations of one span by one replica. */
    SPAN_COMPUTATIONS("%.0f"),
    /** The milliseconds of the longest task on a node's event loop. */
    LOOP_TASK("%.1f ms"),
    /** The KiB by which a node's heap has grown. */
    HEAP_GROWTH("%.0f KiB"),
    /** Above 100%, the acknowledged part of the input of the slowest source. */
    SOURCE_RATE("x%.2f"),
    /** Above 100%, the seconds until the slowest statement or status request is answered. */
    ANSWER_TIME("%.1f s"),
    /** Above 100%, the statuses that do not name the overload, or name a fault. */
    WRONG_STATUSES("%.0f");

    static final double MAX_WORK_RATIO = 1.3;
    /** Early, at the deadline and final. */
    static final int BASE_COMPUTATION_COUNT = 3;

    static final double MAX_TASK_MILLIS = 10;
    /** A quarter of a heap of 2 GiB, divided by 256 as the input is. */
    static final double MAX_HEAP_GROWTH_KIBIBYTES = 2048;

    static final double MAX_ANSWER_SECONDS = 10;

    /**
     * A figure of one run.
     *
     * @param value infinite if the run ended without it
     * @param limit infinite if the figure is only reported
     * @param evidence where the value occurred, or empty
     */
    public record Measurement(Budget budget, double value, double limit, String evidence) {
        public boolean isExceeded() {
            return value > limit;
        }

        @Override
        public String toString() {
            return budget + " " + (Double.isInfinite(value) ? "never" : budget.formatValue(value))
                    + (Double.isInfinite(limit) ? "" : (isExceeded() ? " > " : " <= ") + budget.formatValue(limit));
        }
    }

    private final String valueFormat;

    Budget(String valueFormat) {
        this.valueFormat = valueFormat;
    }

    Measurement createMeasurement(double value, double limit, String evidence) {
        return new Measurement(this, value, limit, evidence);
    }

    private String formatValue(double value) {
        return String.format(Locale.ROOT, valueFormat, value);
    }
}

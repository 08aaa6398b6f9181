package org.australis.core.time;

/** The half-open event-time interval {@code [from, to)}. */
public record Span(long from, long to) {
    @Override
    public String toString() {
        return "[" + Timestamps.format(from) + ", " + Timestamps.format(to) + ")";
    }
}

package org.australis.simulation.invariant;

import org.australis.core.time.Timestamps;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.Row;

/** No segment beyond {@code max_clock_skew} is acknowledged, and a source that is ahead does not advance {@code latest}. */
final class ClockSkew implements Invariant {
    /** A start may be rounded up to a pane. */
    private static final long MAX_ROUNDING_NANOS = Timestamps.SECOND;

    @Override
    public void check(History history, Reporter reporter) {
        for (int site = 0; site < history.sources().size(); site++) {
            if (history.sources().get(site).isFutureSegmentAcknowledged()) {
                reporter.report(
                        Severity.SAFETY, "a segment of site " + site + " beyond max_clock_skew was acknowledged");
            }
        }
        for (SubscriberHistory subscriber : history.subscribers()) {
            if (subscriber.getQuery().options().contains("start = 'latest'")
                    && subscriber.getQueryStart() > Timestamps.add(subscriber.getStartTime(), MAX_ROUNDING_NANOS)) {
                reporter.report(
                        Severity.SAFETY,
                        subscriber + ": the query existed at " + Row.formatTime(subscriber.getStartTime())
                                + ", but 'latest' was " + Row.formatTime(subscriber.getQueryStart()));
            }
        }
    }
}

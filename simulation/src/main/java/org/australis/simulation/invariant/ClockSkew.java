package org.australis.simulation.invariant;

import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.Reference;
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
                    && subscriber.getQueryStart() > Timestamps.add(subscriber.getStartTime(), MAX_ROUNDING_NANOS)
                    && !startsAtTrimLimit(history, subscriber)) {
                reporter.report(
                        Severity.SAFETY,
                        subscriber + ": the query existed at " + Row.formatTime(subscriber.getStartTime())
                                + ", but 'latest' was " + Row.formatTime(subscriber.getQueryStart()));
            }
        }
    }

    /** Returns whether the query's input begins exactly at a trim limit of one of its tables, and that limit was not in the future. */
    private static boolean startsAtTrimLimit(History history, SubscriberHistory subscriber) {
        QueryPlan plan = Reference.getPlan(subscriber.getQuery().template());
        long inputStart = Timestamps.subtract(subscriber.getQueryStart(), plan.startLookback());
        return inputStart <= subscriber.getStartTime()
                && history.samples().values().stream()
                        .anyMatch(sample -> plan.scans().stream()
                                .anyMatch(scan ->
                                        TrimLimitEntry.findLimit(sample.catalog(), scan.table()) == inputStart));
    }
}

package org.australis.simulation.invariant;

import java.util.List;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;

/**
 * Every segment is acknowledged in the end, and after all faults the ingest logs still hold every acknowledged tuple
 * within their retention, and each query's record is complete.
 */
final class NoLoss implements Invariant {
    @Override
    public void check(History history, Reporter reporter) {
        List<SourceHistory> sources = history.sources();
        for (int site = 0; site < sources.size(); site++) {
            SourceHistory source = sources.get(site);
            if (!source.getRefusals().isEmpty()) {
                reporter.report(
                        Severity.PERMANENT_STALL,
                        "site " + site + " was refused " + source.getRefusals().getFirst());
            } else if (source.getOutstandingCount() > 0) {
                reporter.report(
                        Severity.PERMANENT_STALL,
                        "site " + site + " has " + source.getOutstandingCount() + " unacknowledged segments");
            }
        }
        List<Row> acknowledgedRows = history.reference()
                .computeResult(
                        QueryTemplate.ALL_EVENTS,
                        history.audit().getQueryStart(),
                        (site, tick) -> sources.get(site).isAcknowledged(tick));
        StableOutput.checkRecord("the ingest logs", history.audit(), acknowledgedRows, reporter);
        for (SubscriberHistory replay : history.replays()) {
            StableOutput.checkRecord("the record of " + replay, replay, history.computeExpectedRows(replay), reporter);
        }
    }
}

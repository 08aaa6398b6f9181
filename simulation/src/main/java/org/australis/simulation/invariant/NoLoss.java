package org.australis.simulation.invariant;

import java.util.List;
import java.util.function.Consumer;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;

/**
 * Every segment is acknowledged in the end, and after all faults the ingest logs still hold every acknowledged tuple
 * within their retention, and each query's record is complete.
 */
final class NoLoss implements Invariant {
    @Override
    public void check(History history, Consumer<String> violations) {
        List<SourceHistory> sources = history.sources();
        for (int site = 0; site < sources.size(); site++) {
            SourceHistory source = sources.get(site);
            if (!source.getRefusals().isEmpty()) {
                violations.accept(
                        "site " + site + " was refused " + source.getRefusals().getFirst());
            } else if (source.getOutstandingCount() > 0) {
                violations.accept("site " + site + " has " + source.getOutstandingCount() + " unacknowledged segments");
            }
        }
        List<Row> acknowledgedRows = history.reference()
                .computeResult(
                        QueryTemplate.ALL_EVENTS,
                        history.audit().getQueryStart(),
                        (site, tick) -> sources.get(site).isAcknowledged(tick));
        StableOutput.findViolation(history.audit(), acknowledgedRows)
                .ifPresent(violation -> violations.accept("the ingest logs: " + violation));
        for (SubscriberHistory replay : history.replays()) {
            StableOutput.findViolation(replay, history.computeExpectedRows(replay))
                    .ifPresent(violation -> violations.accept("the record of " + replay + ": " + violation));
        }
    }
}

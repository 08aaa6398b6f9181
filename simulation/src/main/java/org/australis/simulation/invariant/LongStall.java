package org.australis.simulation.invariant;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;

/** No subscription's stable frontier stands still behind the clock for over a minute without a fault. */
final class LongStall implements Invariant {
    private static final long MAX_STANDSTILL_NANOS = 60 * Timestamps.SECOND;

    @Override
    public void check(History history, Reporter reporter) {
        SpanSet faultSpans = new SpanSet();
        history.samples().forEach((tick, sample) -> {
            if (!sample.faultFree()) {
                faultSpans.add(InputData.getTickStart(tick), InputData.getTickStart(tick + 1));
            }
        });
        Stream.of(history.subscribers(), history.replays(), List.of(history.audit()))
                .flatMap(List::stream)
                .forEach(subscriber -> findLongStall(subscriber, faultSpans)
                        .ifPresent(span -> reporter.report(
                                Severity.LONG_STALL,
                                "without a fault, the frontier of " + subscriber + " stood still from "
                                        + Row.formatTime(span.from()) + " until " + Row.formatTime(span.to()))));
    }

    /** A standstill ends with a stable event, or else with the last event of any type. */
    private static Optional<Span> findLongStall(SubscriberHistory subscriber, SpanSet faultSpans) {
        List<SubscriberHistory.Receipt> receipts = subscriber.getReceipts();
        long standstillStart = Math.max(subscriber.getStartTime(), subscriber.getQueryStart());
        for (int index = 0; index < receipts.size(); index++) {
            SubscriberHistory.Receipt receipt = receipts.get(index);
            boolean endsStandstill = receipt.event() instanceof QueryEvent.Stable || index == receipts.size() - 1;
            if (endsStandstill && receipt.time() > standstillStart) {
                for (Span span : faultSpans.findGaps(standstillStart, receipt.time())) {
                    if (span.to() - span.from() > MAX_STANDSTILL_NANOS) {
                        return Optional.of(span);
                    }
                }
            }
            if (receipt.event() instanceof QueryEvent.Stable stable) {
                standstillStart = Math.max(receipt.time(), stable.to());
            }
        }
        return Optional.empty();
    }
}

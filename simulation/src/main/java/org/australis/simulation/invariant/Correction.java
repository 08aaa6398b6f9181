package org.australis.simulation.invariant;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.ClusterSample;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Row;

/**
 * Each tentative span is undone before it is replaced, the replacement follows at once, and no stable span is undone.
 * After {@link #BOUND_NANOS} without a fault, output is stable and current.
 */
public final class Correction implements Invariant {
    public static final long BOUND_NANOS = 15 * Timestamps.SECOND;

    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findOrderViolation(subscriber)
                    .ifPresent(violation -> reporter.report(Severity.SAFETY, subscriber + ": " + violation));
            findLateCorrection(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.LATENESS, subscriber + ": " + violation));
        }
    }

    private static Optional<String> findOrderViolation(SubscriberHistory subscriber) {
        SpanSet tentativeSpans = new SpanSet();
        SpanSet undoneSpans = new SpanSet();
        long frontier = Timestamps.BEGINNING;
        SubscriberHistory.Receipt lastUndo = null;
        for (SubscriberHistory.Receipt receipt : subscriber.getReceipts()) {
            if (lastUndo != null && receipt.time() > lastUndo.time() && !undoneSpans.isEmpty()) {
                return Optional.of(lastUndo + " was not followed at once by its replacement");
            }
            switch (receipt.event()) {
                case QueryEvent.Stable(long from, long to, Batch _) -> {
                    if (!tentativeSpans.intersect(from, to).isEmpty()) {
                        return Optional.of(receipt + " overlaps a tentative span that was not undone");
                    }
                    undoneSpans.remove(from, to);
                    frontier = to;
                }
                case QueryEvent.Tentative(
                        long from,
                        long to,
                        Batch _,
                        List<MissingInput> missing,
                        List<QueryEvent.Version> versions) -> {
                    if (from < frontier || !tentativeSpans.intersect(from, to).isEmpty()) {
                        return Optional.of(receipt + " overlaps earlier output");
                    }
                    if (missing.isEmpty()
                            || versions.stream()
                                    .anyMatch(version -> version.missing().isEmpty())) {
                        return Optional.of(receipt + " names no missing input");
                    }
                    if (receipt.rows().stream().anyMatch(row -> row.time() < from || row.time() >= to)) {
                        return Optional.of(receipt + " has a row outside its span");
                    }
                    undoneSpans.remove(from, to);
                    tentativeSpans.add(from, to);
                }
                case QueryEvent.Undo(long from, long to) -> {
                    if (from < frontier) {
                        return Optional.of(receipt + " retracts stable output");
                    }
                    tentativeSpans.remove(from, to);
                    undoneSpans.add(from, to);
                    lastUndo = receipt;
                }
                case QueryEvent.Status _ -> {}
            }
        }
        // StableOutput reports a record that has not ended.
        return tentativeSpans.isEmpty() || subscriber.getDropTime() != Timestamps.END || !subscriber.hasEnded()
                ? Optional.empty()
                : Optional.of("a tentative span was never undone");
    }

    private static Optional<String> findLateCorrection(History history, SubscriberHistory subscriber) {
        ReceiptCursor cursor = new ReceiptCursor(subscriber);
        long lastFaultTime = Math.max(
                subscriber.getStartTime(),
                InputData.getTickStart(history.samples().firstKey()));
        for (Map.Entry<Integer, ClusterSample> entry : history.samples().entrySet()) {
            long now = InputData.getTickStart(entry.getKey());
            cursor.advanceTo(now);
            if (!entry.getValue().faultFree()) {
                lastFaultTime = Math.max(lastFaultTime, now);
            } else if (now - lastFaultTime > BOUND_NANOS
                    && now < subscriber.getDropTime()
                    && (!cursor.isStableUpTo(now - subscriber.getQuery().maxDelayNanos())
                            || cursor.getTentativeEventTime() > lastFaultTime + BOUND_NANOS)) {
                return Optional.of("at " + Row.formatTime(now) + " the frontier is "
                        + Row.formatTime(cursor.getStableFrontier()) + " with " + cursor.getStatus()
                        + ", but the last fault ended at " + Row.formatTime(lastFaultTime));
            }
        }
        return Optional.empty();
    }
}

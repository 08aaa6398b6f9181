package org.australis.simulation.invariant;

import java.util.List;
import java.util.Optional;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.Row;

/** Stable spans are contiguous and complete, and their rows equal the reference bit for bit and in order. */
final class StableOutput implements Invariant {
    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            checkRecord(subscriber.toString(), subscriber, history.computeExpectedRows(subscriber), reporter);
        }
    }

    static void checkRecord(String subject, SubscriberHistory subscriber, List<Row> expectedRows, Reporter reporter) {
        findWrongSpan(subscriber, expectedRows)
                .ifPresent(violation -> reporter.report(Severity.SAFETY, subject + ": " + violation));
        if (!subscriber.hasEnded()) {
            reporter.report(
                    Severity.PERMANENT_STALL,
                    subject + ": the stable output ends at " + Row.formatTime(subscriber.getStableFrontier()));
        }
    }

    private static Optional<String> findWrongSpan(SubscriberHistory subscriber, List<Row> expectedRows) {
        long frontier = subscriber.getQueryStart();
        int nextRow = 0;
        for (SubscriberHistory.Receipt receipt : subscriber.getReceipts()) {
            if (receipt.event() instanceof QueryEvent.Stable stable) {
                if (stable.from() != frontier || stable.to() <= frontier || stable.to() < Timestamps.MIN_ROW_TIME) {
                    return Optional.of(receipt + " does not continue from " + Row.formatTime(frontier));
                }
                frontier = stable.to();
                int firstRow = nextRow;
                while (nextRow < expectedRows.size()
                        && expectedRows.get(nextRow).time() < frontier) {
                    nextRow++;
                }
                List<Row> expected = expectedRows.subList(firstRow, nextRow);
                if (!receipt.rows().equals(expected)) {
                    return Optional.of(receipt + " " + describeDifference(receipt.rows(), expected));
                }
            }
        }
        return Optional.empty();
    }

    private static String describeDifference(List<Row> actual, List<Row> expected) {
        int index = 0;
        while (index < Math.min(actual.size(), expected.size())
                && actual.get(index).equals(expected.get(index))) {
            index++;
        }
        return "has " + (index < actual.size() ? actual.get(index) : "no row") + " at index " + index + ", expected "
                + (index < expected.size() ? expected.get(index) : "no row");
    }
}

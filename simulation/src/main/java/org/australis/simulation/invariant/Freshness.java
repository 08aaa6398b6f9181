package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.History;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;

/**
 * Each row of the result over the reachable input arrives within {@code max_delay}, and nothing is tentative before the
 * first fault.
 *
 * <p>Around a fault, some input may or may not arrive in time. A row is required only if it is in the result either way:
 * because all other input in its lookback is cut off, or because the query's shape allows that conclusion.
 *
 * <p>While no path of nodes joins two replicas, the rows over the input of each are required, unless the other may have a
 * superset of that input. No row is required that combines the input of both.
 */
final class Freshness implements Invariant {
    @Override
    public void check(History history, Reporter reporter) {
        for (SubscriberHistory subscriber : history.subscribers()) {
            findEarlyTentativeOutput(history, subscriber)
                    .ifPresent(violation -> reporter.report(Severity.LATENESS, subscriber + ": " + violation));
            findLateRows(history, subscriber)
                    .forEach((severity, violation) -> reporter.report(severity, subscriber + ": " + violation));
        }
    }

    private static Optional<String> findEarlyTentativeOutput(History history, SubscriberHistory subscriber) {
        if (subscriber.getStartTime() > InputData.getTickStart(history.samples().firstKey())) {
            // A query that is created under load begins with a backlog.
            return Optional.empty();
        }
        long firstFaultTime = history.samples().entrySet().stream()
                .filter(entry -> !entry.getValue().faultFree())
                .mapToLong(entry -> InputData.getTickStart(entry.getKey() - 1))
                .findFirst()
                .orElse(Timestamps.END);
        return subscriber.getReceipts().stream()
                .filter(receipt -> receipt.time() < firstFaultTime && receipt.event() instanceof QueryEvent.Tentative)
                .findFirst()
                .map(receipt -> receipt + " precedes the first fault");
    }

    /** Returns the first row that was late and the first that never arrived. */
    private static Map<Severity, String> findLateRows(History history, SubscriberHistory subscriber) {
        Map<Severity, String> violations = new EnumMap<>(Severity.class);
        Map<Row, Long> arrivalTimes = subscriber.findArrivalTimes();
        for (Row row : listRequiredRows(history, subscriber)) {
            int sendTick = Math.min(
                    InputData.getTick(row.time()) + 1, history.samples().lastKey());
            long deadline =
                    InputData.getTickStart(sendTick) + subscriber.getQuery().maxDelayNanos();
            long arrivalTime = arrivalTimes.getOrDefault(row, Timestamps.END);
            if (arrivalTime > deadline && deadline < subscriber.getDropTime()) {
                violations.computeIfAbsent(
                        arrivalTime == Timestamps.END ? Severity.MISSING_ROW : Severity.LATENESS,
                        _ -> "row " + row + " was due at " + Row.formatTime(deadline)
                                + (arrivalTime == Timestamps.END
                                        ? " and never arrived"
                                        : " and arrived at " + Row.formatTime(arrivalTime))
                                + (new Reachability(history, subscriber).isJoinedOnlyBySubscriber(sendTick - 1)
                                        ? "; only the subscriber joins the replicas"
                                        : ""));
            }
        }
        return violations;
    }

    static List<Row> listRequiredRows(History history, SubscriberHistory subscriber) {
        QueryTemplate template = subscriber.getQuery().template();
        Reachability reachability = new Reachability(history, subscriber);
        boolean isRowWise = template.getShape() == QueryTemplate.Shape.MONOTONIC && template.getLookbackNanos() == 0;
        List<Reachability> views = isRowWise ? List.of(reachability) : reachability.listReplicaViews();
        return views.stream()
                .flatMap(view -> listRequiredRows(history, subscriber, view, views).stream())
                .sorted(Comparator.comparingLong(Row::time))
                .toList();
    }

    private static List<Row> listRequiredRows(
            History history, SubscriberHistory subscriber, Reachability reachability, List<Reachability> views) {
        QueryTemplate template = subscriber.getQuery().template();
        int firstTick = history.samples().firstKey() - 1;
        int lastTick = history.samples().lastKey() - 1;
        List<BitSet> unreachableTicks = new ArrayList<>();
        for (int site = 0; site < history.topology().getSiteCount(); site++) {
            BitSet ticks = new BitSet();
            for (int tick = firstTick; tick <= lastTick && template.readsSite(site); tick++) {
                ticks.set(tick, history.isSending(site, tick) && !reachability.isReachable(site, tick));
            }
            unreachableTicks.add(ticks);
        }
        Set<Row> rowsOverAllInput = new HashSet<>(history.computeExpectedRows(subscriber));
        List<Row> requiredRows = new ArrayList<>();
        for (Row row : history.reference()
                .computeResult(
                        template,
                        subscriber.getQueryStart(),
                        (site, tick) -> !unreachableTicks.get(site).get(tick))) {
            int resultTick = Math.min(InputData.getTick(row.time()), lastTick);
            int lookbackTick = InputData.getTick(Math.max(
                    InputData.getTickStart(firstTick), Timestamps.subtract(row.time(), template.getLookbackNanos())));
            boolean boundaryArrives = hasBoundary(history, template, unreachableTicks, resultTick);
            if (row.time() >= subscriber.getStartTime()
                    && boundaryArrives
                    && ((template.getShape() != QueryTemplate.Shape.GENERAL && rowsOverAllInput.contains(row))
                            || views.stream()
                                    .allMatch(view -> isOtherInputCutOff(
                                                    view, unreachableTicks, lookbackTick, resultTick)
                                            || (!view.equals(reachability)
                                                    && lacksReachableInput(
                                                            history, template, view, unreachableTicks, resultTick))))) {
                requiredRows.add(row);
            }
        }
        return requiredRows;
    }

    /** Returns whether any site that the query reads was reachable at {@code resultTick}, so that time advances. */
    private static boolean hasBoundary(
            History history, QueryTemplate template, List<BitSet> unreachableTicks, int resultTick) {
        return IntStream.range(0, unreachableTicks.size())
                .anyMatch(site -> template.readsSite(site)
                        && history.isSending(site, resultTick)
                        && !unreachableTicks.get(site).get(resultTick));
    }

    /** Returns whether a site's last tick before {@code resultTick} is not in {@code unreachableTicks}, but is cut off from {@code view}. */
    private static boolean lacksReachableInput(
            History history, QueryTemplate template, Reachability view, List<BitSet> unreachableTicks, int resultTick) {
        int tick = Math.max(0, resultTick - 1);
        return IntStream.range(0, unreachableTicks.size())
                .anyMatch(site -> template.readsSite(site)
                        && history.isSending(site, tick)
                        && !unreachableTicks.get(site).get(tick)
                        && view.isCutOff(site, tick, resultTick));
    }

    private static boolean isOtherInputCutOff(
            Reachability reachability, List<BitSet> unreachableTicks, int fromTick, int resultTick) {
        for (int site = 0; site < unreachableTicks.size(); site++) {
            BitSet ticks = unreachableTicks.get(site);
            for (int tick = ticks.nextSetBit(fromTick);
                    tick >= 0 && tick <= resultTick;
                    tick = ticks.nextSetBit(tick + 1)) {
                if (!reachability.isCutOff(site, tick, resultTick)) {
                    return false;
                }
            }
        }
        return true;
    }
}

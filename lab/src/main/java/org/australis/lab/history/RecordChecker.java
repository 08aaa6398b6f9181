package org.australis.lab.history;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.australis.lab.history.Violation.Promise;

/** Checks the promises that depend on no clock, by replaying one subscriber's events. */
final class RecordChecker {
    private final Workload workload;
    private final QueryOracle oracle;
    private final SubscriberLog subscriber;
    private final Consumer<Violation> violationListener;
    /** The end of each valid tentative span, by its start. */
    private final NavigableMap<Long, Long> tentativeSpans = new TreeMap<>();
    /** The spans that have been undone and not yet replaced. */
    private final NavigableMap<Long, Long> undoneSpans = new TreeMap<>();

    private long stableFrontier;
    private long lastStableArrival;

    RecordChecker(
            Workload workload, QueryOracle oracle, SubscriberLog subscriber, Consumer<Violation> violationListener) {
        this.workload = workload;
        this.oracle = oracle;
        this.subscriber = subscriber;
        this.violationListener = violationListener;
        stableFrontier = subscriber.getStart();
    }

    void checkEvent(Observation event) {
        if (event.hasSpan() && event.from() >= event.to()) {
            addViolation(Promise.UNDO_PROTOCOL, event, "the span is empty");
            return;
        }
        switch (event.type()) {
            case STABLE -> checkStable(event);
            case TENTATIVE -> checkTentative(event);
            case UNDO -> checkUndo(event);
            case STATUS -> checkStatus(event);
            case RECONNECTION -> {
                tentativeSpans.clear();
                undoneSpans.clear();
            }
            case FAILURE -> addViolation(Promise.STABLE_OUTPUT, event, "the subscription failed");
        }
    }

    void checkEnd() {
        if (stableFrontier < subscriber.getRequiredFrontier()) {
            violationListener.accept(new Violation(
                    Promise.STABLE_OUTPUT,
                    subscriber.getName(),
                    lastStableArrival,
                    lastStableArrival,
                    "the stable output stops at " + Workload.formatTime(stableFrontier)));
        }
    }

    private void checkStable(Observation event) {
        if (event.from() != stableFrontier) {
            addViolation(Promise.STABLE_OUTPUT, event, "the stable frontier is " + Workload.formatTime(stableFrontier));
        }
        stableFrontier = event.to();
        lastStableArrival = event.elapsed();
        checkReplacement(event);
        List<ResultRow> expected = oracle.listExpectedRows(event.from(), event.to()).stream()
                .map(ExpectedRow::row)
                .toList();
        int index = Arrays.mismatch(expected.toArray(), event.rows().toArray());
        if (index >= 0) {
            addViolation(
                    Promise.STABLE_OUTPUT,
                    event,
                    "row " + index + " is " + describeRow(event.rows(), index) + ", expected "
                            + describeRow(expected, index));
        }
    }

    private void checkTentative(Observation event) {
        if (event.from() < stableFrontier) {
            addViolation(Promise.UNDO_PROTOCOL, event, "it overlaps stable output");
        }
        checkReplacement(event);
        tentativeSpans.put(event.from(), event.to());
        Map<ResultRow, Long> rowCounts =
                event.rows().stream().collect(Collectors.groupingBy(row -> row, TreeMap::new, Collectors.counting()));
        rowCounts.forEach((row, count) -> {
            if (row.time() < event.from() || row.time() >= event.to()) {
                addViolation(Promise.UNDO_PROTOCOL, event, row + " is outside the span");
            } else if (!oracle.isPossible(row, count)) {
                addViolation(Promise.TENTATIVE_TRUTH, event, "no subset of the input gives " + count + " of " + row);
            }
        });
        checkMissingInput(event, rowCounts);
    }

    /** Requires every expected row whose input the event does not declare as absent or as backlog. */
    private void checkMissingInput(Observation event, Map<ResultRow, Long> rowCounts) {
        if (event.missing().isEmpty()) {
            addViolation(Promise.MISSING_INPUT, event, "it names no missing input");
        }
        long missingSiteMask = 0;
        for (Observation.Missing missing : event.missing()) {
            if (!missing.cause().equals("uncommitted")) {
                missingSiteMask |= computeSiteMask(missing);
            }
        }
        for (ExpectedRow expected : oracle.listExpectedRows(event.from(), event.to())) {
            if ((expected.siteMask() & missingSiteMask) == 0 && rowCounts.merge(expected.row(), -1L, Long::sum) < 0) {
                addViolation(
                        Promise.MISSING_INPUT,
                        event,
                        "it lacks " + expected.row() + " of sites " + workload.listSites(expected.siteMask()));
                return;
            }
        }
    }

    private long computeSiteMask(Observation.Missing missing) {
        long siteMask = missing.fragment().isEmpty() ? 0 : -1L;
        for (int site = 0; site < workload.countSites(); site++) {
            if (Workload.getRegion(site).equals(missing.region())
                    && (missing.sites().isEmpty() || missing.sites().contains(Integer.toString(site)))) {
                siteMask |= 1L << site;
            }
        }
        return siteMask;
    }

    private void checkUndo(Observation event) {
        if (event.from() < stableFrontier) {
            addViolation(Promise.STABLE_OUTPUT, event, "it retracts stable output");
        }
        undoneSpans.putAll(removeSpan(tentativeSpans, event.from(), event.to()));
    }

    private void checkStatus(Observation event) {
        if (!undoneSpans.isEmpty()) {
            reportUnreplacedSpan(event);
        }
        if (event.state().equals("stable") && !tentativeSpans.isEmpty()) {
            addViolation(Promise.STATUS, event, "tentative spans are still valid");
        }
    }

    private void checkReplacement(Observation event) {
        if (!removeSpan(tentativeSpans, event.from(), event.to()).isEmpty()) {
            addViolation(Promise.UNDO_PROTOCOL, event, "it overlaps a tentative span that has not been undone");
        }
        // A stable event may first fill the gap between the stable frontier and the undone span.
        boolean fillsGap = event.type() == Observation.Type.STABLE && undoneSpans.floorKey(event.from()) == null;
        if (removeSpan(undoneSpans, event.from(), event.to()).isEmpty() && !undoneSpans.isEmpty() && !fillsGap) {
            reportUnreplacedSpan(event);
        }
    }

    private void reportUnreplacedSpan(Observation event) {
        addViolation(
                Promise.UNDO_PROTOCOL,
                event,
                "the undone span from " + Workload.formatTime(undoneSpans.firstKey()) + " has not been replaced");
        undoneSpans.clear();
    }

    /** Removes {@code [from, to)} from disjoint spans, and returns the parts that were removed. */
    private static Map<Long, Long> removeSpan(NavigableMap<Long, Long> spans, long from, long to) {
        Map<Long, Long> removed = new TreeMap<>();
        long firstStart = Objects.requireNonNullElse(spans.floorKey(from), from);
        new TreeMap<>(spans.subMap(firstStart, to)).forEach((start, end) -> {
            if (end > from) {
                spans.remove(start);
                removed.put(Math.max(start, from), Math.min(end, to));
                if (start < from) {
                    spans.put(start, from);
                }
                if (end > to) {
                    spans.put(to, end);
                }
            }
        });
        return removed;
    }

    private static String describeRow(List<ResultRow> rows, int index) {
        return index < rows.size() ? rows.get(index).toString() : "no row";
    }

    private void addViolation(Promise promise, Observation event, String cause) {
        violationListener.accept(
                new Violation(promise, subscriber.getName(), event.elapsed(), event.elapsed(), event + ": " + cause));
    }
}

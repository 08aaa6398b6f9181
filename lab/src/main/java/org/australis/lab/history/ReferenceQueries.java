package org.australis.lab.history;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The queries of {@link CheckedQuery} in plain code. Each takes rows in time order and returns rows in any order. */
final class ReferenceQueries {
    private static final long JOIN_INTERVAL = 300 * MILLISECOND;
    static final long SESSION_GAP = 150 * MILLISECOND;
    private static final int TOP_ROW_COUNT = 5;

    private ReferenceQueries() {}

    static List<ExpectedRow> evaluateFilter(List<InputRow> input, Predicate<InputRow> condition) {
        return input.stream()
                .filter(row -> isWatched(row) && condition.test(row))
                .map(row -> ExpectedRow.create(row.time(), List.of(row), row.item(), row.id()))
                .toList();
    }

    static List<ExpectedRow> evaluateTotals(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        input.stream()
                .collect(Collectors.groupingBy(InputRow::site))
                .forEach((site, rows) -> groupByWindow(rows, SECOND, SECOND)
                        .forEach((end, window) -> result.add(
                                ExpectedRow.create(end - 1, window, site, window.size(), sumColumns(window), end))));
        return result;
    }

    /** Combines the totals of two disjoint parts of one site's window. */
    static ExpectedRow mergeTotals(ExpectedRow first, ExpectedRow second) {
        ResultRow row = first.row();
        List<Long> values = List.of(
                row.getValue(0),
                row.getValue(1) + second.row().getValue(1),
                row.getValue(2) + second.row().getValue(2),
                row.getValue(3));
        return new ExpectedRow(
                new ResultRow(row.time(), values),
                first.siteMask(),
                Math.min(first.firstInputTime(), second.firstInputTime()));
    }

    private static long sumColumns(List<InputRow> rows) {
        return rows.stream()
                .mapToLong(row -> row.id() + row.stream() + row.item() + row.amount())
                .sum();
    }

    static List<ExpectedRow> evaluateWindows(List<InputRow> input, long slide, long size) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByItem(input)
                .forEach((item, rows) -> groupByWindow(rows, slide, size)
                        .forEach((end, window) -> result.add(aggregateRows(end - 1, item, window, end))));
        return result;
    }

    static List<ExpectedRow> evaluateSessions(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByItem(input).forEach((item, rows) -> {
            int firstIndex = 0;
            for (int index = 0; index < rows.size(); index++) {
                long end = rows.get(index).time() + SESSION_GAP;
                if (index == rows.size() - 1 || rows.get(index + 1).time() > end) {
                    List<InputRow> session = rows.subList(firstIndex, index + 1);
                    result.add(
                            aggregateRows(end, item, session, session.getFirst().time()));
                    firstIndex = index + 1;
                }
            }
        });
        return result;
    }

    static List<ExpectedRow> evaluateFrames(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByItem(input).forEach((item, rows) -> {
            for (InputRow row : rows) {
                List<InputRow> frame = selectRange(rows, row.time() - JOIN_INTERVAL, row.time());
                result.add(aggregateRows(row.time(), item, frame, row.id()));
            }
        });
        return result;
    }

    static List<ExpectedRow> evaluateTopRows(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByWindow(input.stream().filter(ReferenceQueries::isWatched).toList(), SECOND / 2, SECOND / 2)
                .forEach((end, window) -> window.stream()
                        .sorted(Comparator.comparingLong(InputRow::id).reversed())
                        .limit(TOP_ROW_COUNT)
                        .forEach(row -> result.add(ExpectedRow.create(end - 1, List.of(row), row.item(), row.id()))));
        return result;
    }

    static List<ExpectedRow> evaluateJoin(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByItem(input).forEach((item, rows) -> {
            for (InputRow first : rows) {
                for (InputRow second : selectRange(rows, first.time() - JOIN_INTERVAL, first.time() + JOIN_INTERVAL)) {
                    if (first.amount() < 300 && second.amount() >= 700) {
                        long time = Math.max(first.time(), second.time());
                        result.add(ExpectedRow.create(time, List.of(first, second), item, first.id(), second.id()));
                    }
                }
            }
        });
        return result;
    }

    static List<ExpectedRow> evaluateAntiJoin(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByItem(input).forEach((item, rows) -> {
            for (InputRow row : rows) {
                if (row.amount() < 300 && !hasVeto(rows, row)) {
                    result.add(ExpectedRow.create(row.time() + JOIN_INTERVAL, List.of(row), item, row.id()));
                }
            }
        });
        return result;
    }

    static List<ExpectedRow> evaluateChain(List<InputRow> input) {
        List<ExpectedRow> result = new ArrayList<>();
        groupByItem(input).forEach((item, rows) -> {
            for (InputRow first : rows) {
                for (InputRow second : selectSuccessors(rows, first)) {
                    for (InputRow third : selectSuccessors(rows, second)) {
                        if (first.amount() / 300 == 0
                                && second.amount() / 300 == 1
                                && third.amount() / 300 == 2
                                && !hasVeto(rows, third)) {
                            result.add(ExpectedRow.create(
                                    third.time() + JOIN_INTERVAL,
                                    List.of(first, second, third),
                                    item,
                                    first.id(),
                                    second.id(),
                                    third.id()));
                        }
                    }
                }
            }
        });
        return result;
    }

    static Map<Integer, List<InputRow>> groupByItem(List<InputRow> input) {
        return input.stream().filter(ReferenceQueries::isWatched).collect(Collectors.groupingBy(InputRow::item));
    }

    /** Returns the rows from {@code firstTime} to {@code lastTime}, both included. */
    static List<InputRow> selectRange(List<InputRow> rows, long firstTime, long lastTime) {
        return Ranges.selectSpan(rows, InputRow::time, firstTime, lastTime + 1);
    }

    private static List<InputRow> selectSuccessors(List<InputRow> rows, InputRow row) {
        return selectRange(rows, row.time(), row.time() + JOIN_INTERVAL);
    }

    private static boolean hasVeto(List<InputRow> rows, InputRow row) {
        return selectSuccessors(rows, row).stream().anyMatch(other -> other.amount() >= 900);
    }

    static boolean isWatched(InputRow row) {
        return row.item() < Workload.WATCHED_ITEM_COUNT;
    }

    /** Returns the rows of each window, by the window's end. */
    private static Map<Long, List<InputRow>> groupByWindow(List<InputRow> rows, long slide, long size) {
        Map<Long, List<InputRow>> windows = new HashMap<>();
        for (InputRow row : rows) {
            for (long start = row.time() / slide * slide; start + size > row.time(); start -= slide) {
                windows.computeIfAbsent(start + size, _ -> new ArrayList<>()).add(row);
            }
        }
        return windows;
    }

    private static ExpectedRow aggregateRows(long resultTime, int key, List<InputRow> rows, long lastValue) {
        long idSum = rows.stream().mapToLong(InputRow::id).sum();
        return ExpectedRow.create(resultTime, rows, key, rows.size(), idSum, lastValue);
    }
}

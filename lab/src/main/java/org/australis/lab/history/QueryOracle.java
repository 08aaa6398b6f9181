package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The result of one query over the whole input, and the rows that subsets of the input can produce. The result is
 * computed and cached by the second, so callers ask only for seconds whose input is complete. Thread-safe.
 */
final class QueryOracle {
    private static final int MAX_CACHED_SECOND_COUNT = 128;

    private final CheckedQuery query;
    private final InputLog inputLog;
    /** The rows by the start of their second, in access order. */
    private final SequencedMap<Long, List<ExpectedRow>> cache =
            new LinkedHashMap<>(MAX_CACHED_SECOND_COUNT, 0.75f, true);

    QueryOracle(CheckedQuery query, InputLog inputLog) {
        this.query = query;
        this.inputLog = inputLog;
    }

    /** Returns an upper bound of the result times of the input so far. */
    long getResultEnd() {
        return inputLog.getBoundary() + CheckedQuery.LOOKBACK;
    }

    List<ExpectedRow> listExpectedRows(long from, long to) {
        List<ExpectedRow> rows = new ArrayList<>();
        long end = Math.min(to, getResultEnd());
        for (long start = Workload.truncateToSecond(Math.max(from, Workload.START_TIME));
                start < end;
                start += SECOND) {
            rows.addAll(Ranges.selectSpan(
                    loadSecond(start), expected -> expected.row().time(), from, to));
        }
        return rows;
    }

    private synchronized List<ExpectedRow> loadSecond(long start) {
        if (cache.size() > MAX_CACHED_SECOND_COUNT) {
            cache.pollFirstEntry();
        }
        return cache.computeIfAbsent(start, this::evaluateSecond);
    }

    /** Extends the lookback until no session can have begun before it. */
    private List<ExpectedRow> evaluateSecond(long start) {
        if (query == CheckedQuery.TOTALS) {
            return inputLog.listTotals(start);
        }
        for (long lookback = CheckedQuery.LOOKBACK; ; lookback *= 2) {
            long inputStart = start - lookback;
            List<ExpectedRow> rows = Ranges.selectSpan(
                    query.evaluateInput(inputLog.listWatchedRows(inputStart, start + SECOND)),
                    expected -> expected.row().time(),
                    start,
                    start + SECOND);
            if (rows.stream().allMatch(row -> row.firstInputTime() >= inputStart + ReferenceQueries.SESSION_GAP)) {
                return List.copyOf(rows);
            }
        }
    }

    /** Returns whether the result over some subset of the input contains {@code row} at least {@code count} times. */
    boolean isPossible(ResultRow row, long count) {
        if (countOccurrences(row, listExpectedRows(row.time(), row.time() + 1)) >= count) {
            return true;
        }
        return switch (query.getShape()) {
            case IDS -> {
                List<InputRow> named = listCandidates(row, row.time() - CheckedQuery.LOOKBACK).stream()
                        .filter(input -> row.values().contains(input.id()))
                        .toList();
                yield countOccurrences(row, query.evaluateInput(named)) >= count;
            }
            case ITEM_TOTAL -> {
                long firstTime = query == CheckedQuery.SESSIONS ? row.getValue(3) : row.time() - CheckedQuery.LOOKBACK;
                List<InputRow> inRange = listCandidates(row, firstTime);
                List<InputRow> subset = new ArrayList<>();
                yield findSubset(inRange, row.getValue(1), row.getValue(2), subset)
                        && countOccurrences(row, query.evaluateInput(subset)) >= count;
            }
            // A site's window has too many subsets to search, so a partial total is only bounded.
            case SITE_TOTAL ->
                count == 1
                        && listExpectedRows(row.time(), row.time() + 1).stream()
                                .map(ExpectedRow::row)
                                .anyMatch(total -> total.equals(row)
                                        || (total.getValue(0) == row.getValue(0)
                                                && total.getValue(1) > row.getValue(1)
                                                && total.getValue(2) > row.getValue(2)));
        };
    }

    /** Returns the input rows of the item of {@code row}, from {@code firstTime} to its result time. */
    private List<InputRow> listCandidates(ResultRow row, long firstTime) {
        return inputLog.listWatchedRows(firstTime, row.time() + 1).stream()
                .filter(input -> input.item() == row.getValue(0))
                .toList();
    }

    private static long countOccurrences(ResultRow row, List<ExpectedRow> result) {
        return result.stream().filter(expected -> expected.row().equals(row)).count();
    }

    /** Appends {@code rowCount} of the candidates whose ids add up to {@code idSum}, or appends nothing and fails. */
    private static boolean findSubset(List<InputRow> candidates, long rowCount, long idSum, List<InputRow> subset) {
        if (rowCount <= 0 || idSum <= 0) {
            return rowCount == 0 && idSum == 0;
        }
        for (int index = 0; index + rowCount <= candidates.size(); index++) {
            InputRow candidate = candidates.get(index);
            subset.add(candidate);
            if (findSubset(
                    candidates.subList(index + 1, candidates.size()), rowCount - 1, idSum - candidate.id(), subset)) {
                return true;
            }
            subset.removeLast();
        }
        return false;
    }
}

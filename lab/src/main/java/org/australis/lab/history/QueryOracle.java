package org.australis.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The result of one query over the whole input, and the rows that subsets of the input can produce. */
final class QueryOracle {
    private final CheckedQuery query;
    private final List<ExpectedRow> expectedRows;
    private final Map<Integer, List<InputRow>> inputByItem;

    QueryOracle(CheckedQuery query, List<InputRow> input) {
        this.query = query;
        expectedRows = query.evaluateInput(input);
        inputByItem = ReferenceQueries.groupByItem(input);
    }

    List<ExpectedRow> listExpectedRows(long from, long to) {
        return Ranges.selectSpan(expectedRows, expected -> expected.row().time(), from, to);
    }

    /** Returns whether the result over some subset of the input contains {@code row} at least {@code count} times. */
    boolean isPossible(ResultRow row, long count) {
        List<InputRow> candidates = inputByItem.getOrDefault((int) row.getValue(0), List.of());
        return switch (query.getShape()) {
            case IDS -> {
                List<InputRow> named =
                        ReferenceQueries.selectRange(candidates, row.time() - CheckedQuery.LOOKBACK, row.time())
                                .stream()
                                .filter(input -> row.values().contains(input.id()))
                                .toList();
                yield countOccurrences(row, named) >= count;
            }
            case ITEM_TOTAL -> {
                long firstTime = query == CheckedQuery.SESSIONS ? row.getValue(3) : row.time() - CheckedQuery.LOOKBACK;
                List<InputRow> inRange = ReferenceQueries.selectRange(candidates, firstTime, row.time());
                List<InputRow> subset = new ArrayList<>();
                yield findSubset(inRange, row.getValue(1), row.getValue(2), subset)
                        && countOccurrences(row, subset) >= count;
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

    private long countOccurrences(ResultRow row, List<InputRow> input) {
        return query.evaluateInput(input).stream()
                .filter(expected -> expected.row().equals(row))
                .count();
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

package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Reference;
import org.australis.simulation.workload.Row;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether rows can be in a query's result over a subset of the input. The answer is exact for a row that identifies its input
 * rows. For a count or a rank, it is a necessary condition.
 */
final class SubsetOracle {
    private final Reference reference;
    private final QueryTemplate template;
    private final Map<Row, Long> expectedCounts;
    private final Map<Row, Row> expectedRowsByGroup = new HashMap<>();
    private final Map<Row, Boolean> cachedAnswers = new HashMap<>();
    private @Nullable InputBounds inputBounds;

    SubsetOracle(Reference reference, QueryTemplate template, long queryStart) {
        this.reference = reference;
        this.template = template;
        expectedCounts = countRows(reference.computeCompleteResult(template, queryStart));
        expectedCounts.keySet().forEach(row -> expectedRowsByGroup.put(row.getGroup(), row));
        if (template == QueryTemplate.PIPELINE || template == QueryTemplate.DEEP_PIPELINE) {
            // The values of a pipeline rise with its input, but a subset can rank any cell first.
            for (Row row :
                    reference.computeResultOfSql(template.getSelect().replace("row_rank <= 2", "row_rank <= 1000"))) {
                expectedRowsByGroup.merge(
                        row.getGroup(), row, (first, second) -> first.getLong(1) > second.getLong(1) ? first : second);
            }
        }
    }

    /** Returns whether {@code rows} are a sub-multiset of the result over all input. */
    boolean containsOnlyExpectedRows(List<Row> rows) {
        return countRows(rows).entrySet().stream()
                .allMatch(entry -> entry.getValue() <= expectedCounts.getOrDefault(entry.getKey(), 0L));
    }

    /** {@code rows} are those of one version of a span. */
    boolean canBeResultOfSubset(List<Row> rows) {
        return switch (template.getShape()) {
            case MONOTONIC -> containsOnlyExpectedRows(rows);
            case MASKED ->
                rows.stream().map(Row::getGroup).distinct().count() == rows.size()
                        && rows.stream()
                                .allMatch(row -> Long.bitCount(row.getLong(2)) == row.getLong(1)
                                        && (row.getLong(2) & ~getExpectedValue(row, 2)) == 0);
            case CONVEX, GENERAL ->
                rows.stream()
                        .allMatch(row -> expectedCounts.containsKey(row)
                                || cachedAnswers.computeIfAbsent(row, this::canBeRowOfProperSubset));
        };
    }

    private boolean canBeRowOfProperSubset(Row row) {
        return switch (template) {
            // The result time is that of the first match, which can be later in a subset.
            // Over all input, it can therefore be before the query's start.
            case SEMI_JOIN ->
                reference.computeCompleteResult(template, Timestamps.BEGINNING).stream()
                        .anyMatch(expected -> expected.values().equals(row.values())
                                && expected.time() < row.time()
                                && row.time() <= expected.time() + template.getLookbackNanos());
            case ANTI_JOIN, THROTTLE -> computeWitness(row, InputData.EVENTS).contains(row);
            case LEFT_JOIN, FULL_WINDOW_JOIN ->
                computeWitness(row, InputData.EVENTS, InputData.NOTICES).contains(row);
            case NEAREST ->
                computeWitness(row, InputData.EVENTS, InputData.EVENTS).contains(row);
            case TEMPORAL_JOIN ->
                computeWitness(row, InputData.EVENTS, InputData.VERSIONS).contains(row);
            case ROLLUP ->
                row.values().get(1) instanceof List<?> ids
                        && reference
                                .computeResultOverRows(
                                        template,
                                        ids.stream()
                                                .map(id -> new Reference.RowId(InputData.EVENTS, (Long) id))
                                                .toList())
                                .contains(row);
            case TOP_N, LAG_AND_ROWS ->
                computeWitness(row, InputData.EVENTS).stream()
                        .anyMatch(witness -> witness.getGroup().equals(row.getGroup()));
            case VIEW_OF_LATEST_ROWS -> computeWitness(row, InputData.EVENTS).contains(row);
            case VIEW_OF_TOP_N ->
                row.getLong(2) >= 1
                        && row.getLong(2) <= 3
                        && computeWitness(row, InputData.EVENTS).stream()
                                .anyMatch(witness -> witness.time() <= row.time()
                                        && witness.values()
                                                .subList(0, 2)
                                                .equals(row.values().subList(0, 2)));
            case LONG_HOP,
                    OVER,
                    GROUPED_UNION,
                    UNION_OF_WINDOWS,
                    VIEW_OF_GROUPS,
                    VIEW_WITH_TTL,
                    VIEW_WITH_INTERVAL,
                    UNBOUNDED_FRAME -> hasSmallerCount(row, 1);
            case CUMULATE -> hasSmallerCount(row, 2);
            case RANK ->
                row.getLong(2) <= 3
                        && computeWitness(row, InputData.EVENTS).stream()
                                .anyMatch(witness -> witness.getGroup().equals(row.getGroup()))
                        && (!expectedRowsByGroup.containsKey(row.getGroup())
                                || (row.getLong(1) <= getExpectedValue(row, 1)
                                        && row.getLong(2) <= getExpectedValue(row, 2)));
            case FRAME_CHAIN, LONG_FRAME_CHAIN, CUMULATE_CHAIN -> row.getLong(2) == 0 && hasSmallerCount(row, 1);
            case SESSION -> getInputBounds().canBeSession(row);
            case CLUSTER -> getInputBounds().canBeCluster(row);
            case NEAREST_VERSION -> getInputBounds().canBeSumOfVersions(row);
            case PIPELINE, DEEP_PIPELINE ->
                (row.getLong(2) == 1 || row.getLong(2) == 2)
                        && row.getLong(1) > 0
                        && row.getLong(1) <= getExpectedValue(row, 1);
            case ALL_EVENTS, PROJECTION, UNION, REFERENCE_JOIN, SELF_JOIN, TUMBLE, HOP, FIRST_SITE, UNBOUNDED_JOIN ->
                throw new IllegalStateException("template " + template + " is checked by its shape");
        };
    }

    /** Returns the result over only the input rows whose ids are the first columns of {@code row}. Column i refers to {@code tables[i]}. */
    private List<Row> computeWitness(Row row, String... tables) {
        List<Reference.RowId> ids = new ArrayList<>();
        for (int column = 0; column < tables.length; column++) {
            if (row.values().get(column) instanceof Long id) {
                ids.add(new Reference.RowId(tables[column], id));
            }
        }
        return reference.computeResultOverRows(template, ids);
    }

    /** {@code column} is a sum of positive terms. A subset with the group's whole sum gives the expected row. */
    private boolean hasSmallerCount(Row row, int column) {
        return row.getLong(column) > 0 && row.getLong(column) < getExpectedValue(row, column);
    }

    private InputBounds getInputBounds() {
        if (inputBounds == null) {
            inputBounds = new InputBounds(reference);
        }
        return inputBounds;
    }

    private static Map<Row, Long> countRows(List<Row> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
    }

    private long getExpectedValue(Row row, int column) {
        Row expectedRow = expectedRowsByGroup.get(row.getGroup());
        return expectedRow == null ? 0 : expectedRow.getLong(column);
    }
}

package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.simulation.invariant.Violation;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.workload.Row;

/** The union of the stable output that the subscribers of one query have received. */
final class DeliveredRecord {
    /** The columns of a result row. */
    record Values(long value, int versionNumber) {
        @Override
        public String toString() {
            return value + "/v" + versionNumber;
        }
    }

    private final String queryName;
    private final NavigableMap<Long, List<Values>> rowsByTime = new TreeMap<>();
    private final NavigableMap<Long, Integer> generationsByTime = new TreeMap<>();
    private final SpanSet spans = new SpanSet();

    DeliveredRecord(String queryName) {
        this.queryName = queryName;
    }

    String getQueryName() {
        return queryName;
    }

    NavigableMap<Long, List<Values>> getRowsByTime() {
        return rowsByTime;
    }

    /** Returns the middle one of three columns, which all rows of one time have in common. */
    NavigableMap<Long, Integer> getGenerationsByTime() {
        return generationsByTime;
    }

    boolean containsTime(long time) {
        return spans.contains(time, time + 1);
    }

    long getEnd() {
        Span last = spans.findLast();
        return last == null ? Timestamps.BEGINNING : last.to();
    }

    /** Adds a stable event, and throws if it differs from an earlier one where they overlap. */
    void addRows(long from, long to, List<Row> rows) {
        NavigableMap<Long, List<Values>> added = new TreeMap<>();
        for (Row row : rows) {
            if (row.time() < (added.isEmpty() ? from : added.lastKey()) || row.time() >= to) {
                throw createViolation("has row " + row + " out of order in " + new Span(from, to));
            }
            added.computeIfAbsent(row.time(), _ -> new ArrayList<>())
                    .add(new Values(
                            Long.parseLong(String.valueOf(row.values().getFirst())),
                            Integer.parseInt(String.valueOf(row.values().getLast()))));
            if (row.values().size() == 3) {
                int generation = Integer.parseInt(String.valueOf(row.values().get(1)));
                if (generationsByTime.computeIfAbsent(row.time(), _ -> generation) != generation) {
                    throw createViolation(
                            "has row " + row + " and one of generation " + generationsByTime.get(row.time()));
                }
            }
        }
        for (Span overlap : spans.intersect(from, to)) {
            Map<Long, List<Values>> expected = rowsByTime.subMap(overlap.from(), overlap.to());
            Map<Long, List<Values>> actual = added.subMap(overlap.from(), overlap.to());
            if (!actual.equals(expected)) {
                throw createViolation("had " + expected + " in " + overlap + ", and now has " + actual);
            }
        }
        rowsByTime.putAll(added);
        spans.add(from, to);
    }

    ViolationError createViolation(String description) {
        return new ViolationError(Violation.Severity.SAFETY, "query " + queryName + " " + description);
    }
}

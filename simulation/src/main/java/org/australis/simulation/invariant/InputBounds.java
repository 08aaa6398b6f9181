package org.australis.simulation.invariant;

import static org.australis.core.time.Timestamps.MILLISECOND;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Reference;
import org.australis.simulation.workload.Row;

/** Checks rows that name none of their input rows against the times of each cell's input. The durations are those of the templates. */
final class InputBounds {
    private static final long SESSION_GAP = 100 * MILLISECOND;
    private static final long CLUSTER_GAP = 300 * MILLISECOND;
    private static final long CLUSTER_MAX_DURATION = 700 * MILLISECOND;
    private static final int EVENT_CELL_COLUMN = 4;
    private static final int VERSION_ID_COLUMN = 2;
    private static final int VERSION_CELL_COLUMN = 3;

    /** The number of events at each time. */
    private final Map<Integer, NavigableMap<Long, Long>> eventCountsByCell;

    private final List<Row> versions;

    InputBounds(Reference reference) {
        eventCountsByCell = reference.listInputRows(InputData.EVENTS).stream()
                .collect(Collectors.groupingBy(
                        row -> getCell(row, EVENT_CELL_COLUMN),
                        Collectors.groupingBy(Row::time, TreeMap::new, Collectors.counting())));
        versions = reference.listInputRows(InputData.VERSIONS);
    }

    /** Exact: the count is between that of the shortest chain from the first to the last event, and that of all events between them. */
    boolean canBeSession(Row row) {
        long start = getTimestamp(row, 1);
        long last = row.time() - SESSION_GAP;
        NavigableMap<Long, Long> events = selectEvents(getCell(row, 0), start, last + 1);
        if (!events.containsKey(start) || !events.containsKey(last)) {
            return false;
        }
        int minCount = 1;
        for (long time = start; time < last; minCount++) {
            long next = events.floorKey(time + SESSION_GAP);
            if (next == time) {
                return false;
            }
            time = next;
        }
        return minCount <= row.getLong(2) && row.getLong(2) <= countEvents(events);
    }

    /** A cluster begins at an event, ends one gap after an event or at its maximum duration, and counts only events between them. */
    boolean canBeCluster(Row row) {
        long start = getTimestamp(row, 2);
        boolean isCut = row.time() == start + CLUSTER_MAX_DURATION;
        long last = isCut ? row.time() - 1 : row.time() - CLUSTER_GAP;
        NavigableMap<Long, Long> events = selectEvents(getCell(row, 0), start, last + 1);
        return events.containsKey(start)
                && (isCut || (events.containsKey(last) && row.time() < start + CLUSTER_MAX_DURATION))
                && Math.ceilDiv(row.time() - start, CLUSTER_GAP) <= row.getLong(3)
                && row.getLong(3) <= countEvents(events);
    }

    /** Each cell with an event in the window adds at most the largest id among the earlier versions of its neighbors. */
    boolean canBeSumOfVersions(Row row) {
        long time = row.time();
        long maxSum = eventCountsByCell.keySet().stream()
                .filter(cell -> !selectEvents(cell, time + 1 - InputData.TICK_NANOS, time + 1)
                        .isEmpty())
                .mapToLong(cell -> versions.stream()
                        .filter(version ->
                                version.time() <= time && Math.abs(getCell(version, VERSION_CELL_COLUMN) - cell) <= 1)
                        .mapToLong(version -> version.getLong(VERSION_ID_COLUMN))
                        .reduce(0, Math::max))
                .sum();
        return InputData.getTick(getTimestamp(row, 0)) == InputData.getTick(time)
                && 0 < row.getLong(1)
                && row.getLong(1) <= maxSum;
    }

    private NavigableMap<Long, Long> selectEvents(int cell, long from, long to) {
        return eventCountsByCell.getOrDefault(cell, new TreeMap<>()).subMap(from, true, Math.max(from, to), false);
    }

    private static long countEvents(Map<Long, Long> countsByTime) {
        return countsByTime.values().stream().mapToLong(Long::longValue).sum();
    }

    private static int getCell(Row row, int column) {
        return (Integer) Objects.requireNonNull(row.values().get(column));
    }

    private static long getTimestamp(Row row, int column) {
        return Timestamps.fromInstant(
                (Instant) Objects.requireNonNull(row.values().get(column)));
    }
}

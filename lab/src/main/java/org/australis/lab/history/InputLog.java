package org.australis.lab.history;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the sources have sent, and when. It keeps the watched rows and one total per site and second, so its size is
 * independent of the rate. Thread-safe.
 */
final class InputLog {
    private final List<InputRow> watchedRows = new ArrayList<>();
    /** The rows of {@link CheckedQuery#TOTALS}, by result time and site. */
    private final Map<Long, Map<Long, ExpectedRow>> totals = new HashMap<>();
    /** For each tick, the elapsed time at which the last site had sent it. */
    private final List<Long> sendTimes = new ArrayList<>();

    private long rowCount;

    /** Appends the rows of all sites in the next tick. */
    void addTick(List<InputRow> rows, long sendTime) {
        List<ExpectedRow> partialTotals = ReferenceQueries.evaluateTotals(rows);
        List<InputRow> newWatchedRows = rows.stream()
                .filter(ReferenceQueries::isWatched)
                .sorted(Comparator.comparingLong(InputRow::time))
                .toList();
        synchronized (this) {
            for (ExpectedRow total : partialTotals) {
                totals.computeIfAbsent(total.row().time(), _ -> new TreeMap<>())
                        .merge(total.row().getValue(0), total, ReferenceQueries::mergeTotals);
            }
            watchedRows.addAll(newWatchedRows);
            sendTimes.add(sendTime);
            rowCount += rows.size();
        }
    }

    synchronized long getRowCount() {
        return rowCount;
    }

    /** Returns the event time before which all input has been sent. */
    synchronized long getBoundary() {
        return Workload.getTickStart(sendTimes.size());
    }

    /** Returns the watched rows in {@code [from, to)}, in time order. */
    synchronized List<InputRow> listWatchedRows(long from, long to) {
        return List.copyOf(Ranges.selectSpan(watchedRows, InputRow::time, from, to));
    }

    /** Returns the totals of the second that begins at {@code windowStart}, ordered by site. */
    synchronized List<ExpectedRow> listTotals(long windowStart) {
        return List.copyOf(
                totals.getOrDefault(windowStart + SECOND - 1, Map.of()).values());
    }

    /** Returns the elapsed time at which all sites had sent their input up to and including {@code eventTime}. */
    synchronized long getSendTime(long eventTime) {
        return sendTimes.get(
                Math.clamp((eventTime - Workload.START_TIME) / Workload.TICK_DURATION, 0, sendTimes.size() - 1));
    }

    /** Returns the most by which a tick between the elapsed times {@code from} and {@code to} was sent late. */
    synchronized long computeMaxSendDelay(long from, long to) {
        return IntStream.range(
                        Math.clamp(from / Workload.TICK_DURATION, 0, sendTimes.size()),
                        Math.clamp(to / Workload.TICK_DURATION, 0, sendTimes.size()))
                .mapToLong(tick -> sendTimes.get(tick) - (tick + 1) * Workload.TICK_DURATION)
                .max()
                .orElse(0);
    }
}

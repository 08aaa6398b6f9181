package org.australis.connectors.kafka;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;

/**
 * What the agent's clock has shown of the arrival of a partition's records, whose own timestamps may be slow. It decides which rows are
 * suspect, so each bound is committed before a record depends on it.
 *
 * @param bounds in offset order
 */
record ArrivalBounds(List<Bound> bounds) {
    static final ArrivalBounds NONE = new ArrivalBounds(List.of());
    /** Matches the result of {@link #encodeBounds}. */
    static final String PATTERN = "(?:%\\d+,\\d+)*";

    private static final int MAX_BOUND_COUNT = 4;

    /** The records from {@code offset} on have arrived after {@code time}. */
    record Bound(long offset, long time) {}

    static ArrivalBounds decodeBounds(String text) {
        return new ArrivalBounds(Stream.of(text.split("%", -1))
                .skip(1)
                .map(part -> part.split(",", -1))
                .map(values -> new Bound(Long.parseLong(values[0]), Long.parseLong(values[1])))
                .toList());
    }

    String encodeBounds() {
        return bounds.stream()
                .map(bound -> "%" + bound.offset() + "," + bound.time())
                .collect(Collectors.joining());
    }

    /** Returns -1 if there is no bound. */
    long getLastOffset() {
        return bounds.isEmpty() ? -1 : bounds.getLast().offset();
    }

    /** Returns a time before the arrival of the record at {@code offset}, or BEGINNING. */
    long findTime(long offset) {
        return bounds.stream()
                .filter(bound -> bound.offset() <= offset)
                .mapToLong(Bound::time)
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** No run may have read a record from the offset of {@code newBound} on. It is omitted if there is no room. */
    ArrivalBounds addBound(Bound newBound) {
        List<Bound> newBounds = Stream.concat(
                        bounds.stream().filter(bound -> bound.offset() < newBound.offset()), Stream.of(newBound))
                .toList();
        return newBounds.size() > MAX_BOUND_COUNT ? this : new ArrivalBounds(newBounds);
    }

    /** Omits the bounds that a later one replaces by {@code committedOffset}. */
    ArrivalBounds removePassed(long committedOffset) {
        long passedCount = bounds.stream()
                .filter(bound -> bound.offset() <= committedOffset)
                .count();
        return new ArrivalBounds(
                bounds.stream().skip(Math.max(0, passedCount - 1)).toList());
    }
}

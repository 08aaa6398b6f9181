package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/**
 * Cuts released rows into segments. A stream's first segment begins at its committed frontier, so new input continues
 * the stream, or at its first row if that is earlier, so the cluster compares repeated input with what it holds. Streams
 * of one region that have the same boundary share a segment.
 */
final class SegmentCutter {
    private final TableDefinition table;
    private final Map<Object, Cursor> cursorsByValue = new LinkedHashMap<>();

    /**
     * All rows of {@code streams} in {@code [from, to)}.
     *
     * @param endsResend whether it holds the last committed span of a stream, after which the spans are new
     */
    record Segment(List<String> streams, long from, long to, Batch rows, boolean endsResend) {}

    private record GroupKey(String region, long from) {}

    private record Group(List<Cursor> cursors, IntArrayList rows) {}

    private static final class Cursor {
        final StreamDescription stream;
        final long committedFrontier;
        long boundary;

        Cursor(StreamDescription stream, long committedFrontier) {
            this.stream = stream;
            this.committedFrontier = committedFrontier;
            boundary = committedFrontier;
        }
    }

    SegmentCutter(TableDefinition table) {
        this.table = table;
    }

    /** Makes a stream take part in all later segments. */
    void addStream(StreamDescription stream, long committedFrontier) {
        cursorsByValue.put(
                StreamAssigner.convertStreamName(table, stream.name()), new Cursor(stream, committedFrontier));
    }

    int getStreamCount() {
        return cursorsByValue.size();
    }

    /** Returns the smallest committed frontier of the streams, as it was when they were added. */
    long getCommittedFrontier() {
        return cursorsByValue.values().stream()
                .mapToLong(cursor -> cursor.committedFrontier)
                .min()
                .orElse(Timestamps.BEGINNING);
    }

    /** Returns the stream column's value at a row. Without that column there is one stream, and this is its name. */
    @Nullable
    Object readStreamValue(Batch rows, int row) {
        int column = table.streamColumn();
        return column < 0
                ? cursorsByValue.keySet().iterator().next()
                : Values.readObject(rows.getColumn(column), row, table.schema().getType(column));
    }

    /** Returns false if the stream of a row is not added. */
    boolean hasStream(Batch rows, int row) {
        return cursorsByValue.containsKey(readStreamValue(rows, row));
    }

    /** Returns whether a row is in a span that its stream had committed when it was added. */
    boolean isCommitted(Batch rows, int row) {
        return rows.times()[row]
                < Objects.requireNonNull(cursorsByValue.get(readStreamValue(rows, row))).committedFrontier;
    }

    /** Announces a row that a later segment will hold. Returns false, and does nothing, if its stream is not added. */
    boolean announceRow(Batch rows, int row) {
        Cursor cursor = cursorsByValue.get(readStreamValue(rows, row));
        if (cursor != null) {
            cursor.boundary = Math.min(cursor.boundary, rows.times()[row]);
        }
        return cursor != null;
    }

    /** Returns the segments that take every stream to the boundary {@code to}, given all remaining rows before it. */
    List<Segment> cutSegments(Batch rows, long to) {
        Map<GroupKey, Group> groups = new LinkedHashMap<>();
        Map<Object, Group> groupsByValue = new HashMap<>();
        cursorsByValue.forEach((value, cursor) -> {
            if (cursor.boundary < to) {
                Group group = groups.computeIfAbsent(
                        new GroupKey(cursor.stream.region(), cursor.boundary),
                        _ -> new Group(new ArrayList<>(), new IntArrayList()));
                group.cursors().add(cursor);
                groupsByValue.put(value, group);
                cursor.boundary = to;
            }
        });
        for (int row = 0; row < rows.rowCount() && groups.size() > 1; row++) {
            Objects.requireNonNull(groupsByValue.get(readStreamValue(rows, row)))
                    .rows()
                    .add(row);
        }
        List<Segment> segments = new ArrayList<>();
        groups.forEach((key, group) -> segments.add(new Segment(
                group.cursors().stream().map(cursor -> cursor.stream.name()).toList(),
                key.from(),
                to,
                groups.size() == 1 ? rows : selectRows(rows, group.rows()),
                group.cursors().stream()
                        .anyMatch(cursor -> key.from() < cursor.committedFrontier && cursor.committedFrontier <= to))));
        return segments;
    }

    private static Batch selectRows(Batch rows, IntArrayList indexes) {
        return indexes.isEmpty() ? Batch.EMPTY : rows.gather(indexes.elements(), indexes.size());
    }
}

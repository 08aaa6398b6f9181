package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.jspecify.annotations.Nullable;

/**
 * Cuts released rows into segments. A stream's first segment begins at its resume point, so new input continues the
 * stream, or at its first row if that is earlier, so the cluster compares repeated input with what it holds. Streams of
 * one region that have the same span share a segment.
 */
final class SegmentCutter {
    private final TableDefinition table;
    private final boolean skipsPresentSpans;
    private final Map<Object, StreamCursor> cursorsByValue = new LinkedHashMap<>();
    private @Nullable Object defaultStreamValue;
    private long inputStart = Timestamps.END;
    private long minInputStart = Timestamps.BEGINNING;
    private long inputRowsEnd = Timestamps.BEGINNING;
    private long inputEnd = Timestamps.END;
    private boolean mayHaveExcludedRows;

    /**
     * All rows of {@code streams} in {@code [from, to)}.
     *
     * @param endsResend whether it holds the last committed span of a stream, after which the spans are new
     */
    record Segment(List<String> streams, long from, long to, Batch rows, boolean endsResend) {}

    private record GroupKey(String region, Span span) {}

    private record Group(Span span, List<StreamCursor> cursors, IntArrayList rows) {}

    /** With {@code skipsPresentSpans}, no segment overlaps a span that is present at its stream's resume point. */
    SegmentCutter(TableDefinition table, boolean skipsPresentSpans) {
        this.table = table;
        this.skipsPresentSpans = skipsPresentSpans;
    }

    /** Sets the stream of all rows, if the table has no stream column. */
    void setDefaultStream(StreamDescription stream) {
        defaultStreamValue = StreamAssigner.convertStreamName(table, stream.name());
    }

    /** Makes a stream take part in all later segments. */
    void addStream(StreamDescription stream, ResumePoint resumePoint) {
        cursorsByValue.put(
                StreamAssigner.convertStreamName(table, stream.name()),
                new StreamCursor(stream, resumePoint, skipsPresentSpans));
    }

    Collection<StreamCursor> listCursors() {
        return cursorsByValue.values();
    }

    /** Returns the smallest boundary of the streams' resume points. */
    long findResumeBoundary() {
        return cursorsByValue.values().stream()
                .mapToLong(cursor -> cursor.resumePoint.boundary())
                .min()
                .orElse(Timestamps.BEGINNING);
    }

    /** Returns the stream column's value at a row. Without that column there is one stream, and this is its name. */
    @Nullable
    Object readStreamValue(Batch rows, int row) {
        int column = table.streamColumn();
        return column < 0
                ? defaultStreamValue
                : Values.readObject(rows.getColumn(column), row, table.schema().getType(column));
    }

    /** Returns the cursor of a row's stream, or null if that stream is not added. */
    @Nullable
    StreamCursor findCursor(Batch rows, int row) {
        return cursorsByValue.get(readStreamValue(rows, row));
    }

    /** Extends the time that the input covers by rows that were read, whether or not they are sent. */
    void recordInput(Batch rows) {
        for (int row = 0; row < rows.rowCount(); row++) {
            inputStart = Math.min(inputStart, rows.times()[row]);
            inputRowsEnd = Math.max(inputRowsEnd, rows.times()[row] + 1);
        }
    }

    /** Declares that the input has every row from {@code time} on. */
    void recordInputStart(long time) {
        inputStart = Math.min(inputStart, time);
    }

    /** Declares that the input lacks rows before {@code time}, even if it begins earlier. */
    void limitInputStart(long time) {
        minInputStart = time;
    }

    /** Returns the nanosecond after the latest row read, or BEGINNING. */
    long getInputRowsEnd() {
        return inputRowsEnd;
    }

    /** Returns the start of the time that the input covers, or END. */
    long getInputStart() {
        return Math.max(inputStart, minInputStart);
    }

    /** Declares that the input ends after its last row, or at {@code boundary} if that is later. */
    void endInput(long boundary) {
        inputEnd = Math.max(boundary, inputRowsEnd);
    }

    /** Omits the missing parts of {@code span} and their rows from all segments, and returns whether there are any. */
    boolean excludeMissingSpan(Span span) {
        boolean isMissing = false;
        for (StreamCursor cursor : cursorsByValue.values()) {
            isMissing |= excludeMissingSpan(cursor, span);
        }
        return isMissing;
    }

    boolean excludeMissingSpan(StreamCursor cursor, Span span) {
        boolean isMissing = cursor.excludeMissingSpan(span);
        mayHaveExcludedRows |= isMissing;
        return isMissing;
    }

    private Batch removeExcludedRows(Batch rows) {
        return selectRows(
                rows,
                IntArrayList.toList(IntStream.range(0, rows.rowCount())
                        .filter(row ->
                                !Objects.requireNonNull(findCursor(rows, row)).isExcluded(rows.times()[row]))));
    }

    /** Returns the segments that take every stream to the boundary {@code to}, given all remaining rows before it. */
    List<Segment> cutSegments(Batch releasedRows, long to) {
        Batch rows = mayHaveExcludedRows ? removeExcludedRows(releasedRows) : releasedRows;
        Map<GroupKey, Group> groups = new LinkedHashMap<>();
        Map<Object, List<Group>> groupsByValue = new HashMap<>();
        cursorsByValue.forEach((value, cursor) -> {
            for (Span span : cursor.takeSpans(to, getInputStart(), inputEnd)) {
                Group group = groups.computeIfAbsent(
                        new GroupKey(cursor.stream.region(), span),
                        _ -> new Group(span, new ArrayList<>(), new IntArrayList()));
                group.cursors().add(cursor);
                groupsByValue.computeIfAbsent(value, _ -> new ArrayList<>(1)).add(group);
            }
        });
        for (int row = 0; row < rows.rowCount() && groups.size() > 1; row++) {
            List<Group> candidates = Objects.requireNonNull(groupsByValue.get(readStreamValue(rows, row)));
            int index = 0;
            while (candidates.get(index).span().to() <= rows.times()[row]) {
                index++;
            }
            candidates.get(index).rows().add(row);
        }
        return groups.values().stream()
                .map(group -> createSegment(group, groups.size() == 1 ? rows : selectRows(rows, group.rows())))
                .toList();
    }

    static Batch selectRows(Batch rows, IntArrayList indexes) {
        if (indexes.size() == rows.rowCount()) {
            return rows;
        }
        return indexes.isEmpty() ? Batch.EMPTY : rows.gather(indexes.elements(), indexes.size());
    }

    private static Segment createSegment(Group group, Batch rows) {
        Span span = group.span();
        return new Segment(
                group.cursors().stream().map(cursor -> cursor.stream.name()).toList(),
                span.from(),
                span.to(),
                rows,
                group.cursors().stream()
                        .mapToLong(cursor -> cursor.resumePoint.boundary())
                        .anyMatch(boundary -> span.from() < boundary && boundary <= span.to()));
    }
}

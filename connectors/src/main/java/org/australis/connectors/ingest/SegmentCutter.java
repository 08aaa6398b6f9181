package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.connectors.ingest.IngestOptions.Mode;
import org.australis.connectors.input.RowSorter;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.source.SourceMessage;
import org.jspecify.annotations.Nullable;

/** Cuts released rows into the segments that each {@link StreamCursor} selects. Streams of one region that have the same span share a segment. */
final class SegmentCutter {
    /**
     * All rows of {@code streams} in {@code [from, to)}.
     *
     * @param endsResend whether it holds the last span that another input has sent to a stream, after which the spans are new
     * @param isSkipped whether its span is present, and {@code --resume} continues although the cluster has other rows for it
     */
    record Segment(List<String> streams, long from, long to, Batch rows, boolean endsResend, boolean isSkipped) {}

    /** A span after the resume point of streams of one region that is not sent. Unless it {@code hasEnded}, the next step may extend it. */
    record Gap(String region, Span span, boolean hasEnded) {}

    /** Why a row is in no segment. */
    enum Omission {
        /** Its span is abandoned, or its stream is closed. */
        ABANDONED,
        /** Its span is present, and the input cannot be compared with it. */
        UNCOMPARED,
        /** The input is not known to have the other rows of its span. */
        IN_GAP
    }

    /** What takes every stream to one boundary. */
    record Step(List<Segment> segments, Map<Gap, List<String>> streamsByGap, Map<Omission, Batch> omittedRows) {}

    private record GroupKey(String region, Span span, boolean isSkipped) {}

    private record Group(Span span, boolean isSkipped, List<StreamCursor> cursors, IntArrayList rows) {}

    /** The rest of a segment is left for the rows of earlier times. */
    private static final int MAX_BYTES_PER_TIME = SourceMessage.MAX_SEGMENT_BYTES - (1 << 20);

    private final TableDefinition table;
    private final Continuity continuity;
    private final boolean skipsPresentSpans;
    private final Mode mode;

    private final Map<Object, StreamCursor> cursorsByValue = new LinkedHashMap<>();
    private @Nullable Object defaultStreamValue;
    private boolean hasOpenStream;

    SegmentCutter(TableDefinition table, Continuity continuity, boolean skipsPresentSpans, Mode mode) {
        this.table = table;
        this.continuity = continuity;
        this.skipsPresentSpans = skipsPresentSpans;
        this.mode = mode;
    }

    /** Sets the stream of all rows, if the table has no stream column. */
    void setDefaultStream(StreamDescription stream) {
        defaultStreamValue = StreamAssigner.convertStreamName(table, stream.name());
    }

    /** Makes a stream take part in all later segments. */
    StreamCursor addStream(StreamDescription stream, ResumePoint resumePoint) {
        StreamCursor cursor = new StreamCursor(stream, resumePoint, continuity);
        cursorsByValue.put(StreamAssigner.convertStreamName(table, stream.name()), cursor);
        hasOpenStream |= !cursor.isClosed();
        return cursor;
    }

    Collection<StreamCursor> listCursors() {
        return cursorsByValue.values();
    }

    boolean isExtending() {
        return listCursors().stream().allMatch(StreamCursor::isExtending);
    }

    /** Returns the smallest boundary of the streams' resume points. */
    long findResumeBoundary() {
        return listCursors().stream()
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

    /** Returns whether the record can have no row of a stream at {@code time}. The cluster refuses a file's new rows of a closed stream. */
    boolean isAbandoned(StreamCursor cursor, long time) {
        ResumePoint point = cursor.resumePoint;
        return point.isAbandoned(time)
                || (mode != Mode.FILES
                        && hasOpenStream
                        && cursor.isClosed()
                        && time >= point.status().rowsEnd()
                        && point.isPresent(time));
    }

    /** Finds the repeated ones among the input's own rows of the next step. */
    void findRepetitions(Batch rows) {
        if (isExtending()) {
            return;
        }
        for (int row = 0; row < rows.rowCount(); row++) {
            StreamCursor cursor = Objects.requireNonNull(findCursor(rows, row));
            long time = rows.times()[row];
            if (cursor.resumePoint.isPresent(time)
                    && !isAbandoned(cursor, time)
                    && time >= continuity.getAvailableFrom(cursor.resumePoint)) {
                continuity.recordRepetition(time);
                // A refused segment in a spool would count as a proof of continuity for an input that has had a break.
                if (!skipsPresentSpans || mode.mayEnd()) {
                    cursor.repeatFrom(time);
                }
            }
        }
    }

    /** Throws if the rows of one time and region do not fit a segment, so that no part of a refused file is committed. */
    void requireSendableRows(RowSorter sorter, IngestTarget target) {
        sorter.visitLargeTimes(
                MAX_BYTES_PER_TIME / 2,
                rows -> IntStream.range(0, rows.rowCount())
                        .boxed()
                        .collect(Collectors.groupingBy(
                                row -> target.getStream(readStreamValue(rows, row))
                                        .region(),
                                Collectors.toCollection(IntArrayList::new)))
                        .forEach((region, indexes) -> {
                            int byteCount = BatchCodec.encode(selectRows(rows, indexes)).length;
                            if (byteCount > MAX_BYTES_PER_TIME) {
                                throw new AustralisException(
                                        AustralisException.Code.LIMIT_EXCEEDED,
                                        "the " + indexes.size() + " rows of region " + region + " at "
                                                + Timestamps.format(rows.times()[0]) + " take " + byteCount
                                                + " bytes; the limit for one timestamp is " + MAX_BYTES_PER_TIME);
                            }
                        }));
    }

    /** Returns the step to the boundary {@code to}, given all remaining rows before it. */
    Step cutStep(Batch rows, long to) {
        listCursors().forEach(cursor -> cursor.applyLoss(to));
        boolean sendsAllRows = isExtending();
        Map<GroupKey, Group> groups = new LinkedHashMap<>();
        Map<Gap, List<String>> streamsByGap = new LinkedHashMap<>();
        Map<StreamCursor, List<Group>> groupsByCursor = new HashMap<>();
        // A gap of any stream shows that an unused one may have lost rows too, so those come last.
        List<StreamCursor> cursors = new ArrayList<>(listCursors());
        cursors.sort(Comparator.comparing(cursor -> !sendsAllRows && cursor.resumePoint.isUnused()));
        for (StreamCursor cursor : cursors) {
            boolean wasExtending = cursor.isExtending();
            // A followed file is read again after a refusal, which must not take its new rows out of the spool.
            boolean splitsSpans = skipsPresentSpans || (mode == Mode.FOLLOWED_FILE && !wasExtending);
            for (Span span : splitsSpans ? cursor.splitSpans(cursor.takeSpans(to)) : cursor.takeSpans(to)) {
                boolean isSkipped = skipsPresentSpans && cursor.resumePoint.isPresent(span.from());
                Group group = groups.computeIfAbsent(
                        new GroupKey(cursor.stream.region(), span, isSkipped),
                        _ -> new Group(span, isSkipped, new ArrayList<>(), new IntArrayList()));
                group.cursors().add(cursor);
                groupsByCursor.computeIfAbsent(cursor, _ -> new ArrayList<>(1)).add(group);
            }
            Span gapSpan = wasExtending ? null : cursor.findGap();
            if (gapSpan != null) {
                Gap gap = new Gap(cursor.stream.region(), gapSpan, cursor.isExtending());
                streamsByGap.computeIfAbsent(gap, _ -> new ArrayList<>()).add(cursor.stream.name());
            }
        }
        boolean hasOneSegment = sendsAllRows && groups.size() == 1;
        Map<Omission, IntArrayList> omittedIndexes = new EnumMap<>(Omission.class);
        for (int row = 0; row < rows.rowCount() && !hasOneSegment; row++) {
            StreamCursor cursor = Objects.requireNonNull(findCursor(rows, row));
            long time = rows.times()[row];
            Omission omission = sendsAllRows ? null : findOmission(cursor, time);
            if (omission != null) {
                omittedIndexes
                        .computeIfAbsent(omission, _ -> new IntArrayList())
                        .add(row);
                continue;
            }
            List<Group> candidates = Objects.requireNonNull(groupsByCursor.get(cursor));
            int index = 0;
            while (candidates.get(index).span().to() <= time) {
                index++;
            }
            candidates.get(index).rows().add(row);
        }
        Map<Omission, Batch> omittedRows = new EnumMap<>(Omission.class);
        omittedIndexes.forEach((omission, indexes) -> omittedRows.put(omission, selectRows(rows, indexes)));
        // The repeated span of each stream must precede a new one that several share.
        List<Segment> segments = groups.values().stream()
                .sorted(Comparator.comparingLong(group -> group.span().from()))
                .map(group -> createSegment(group, hasOneSegment ? rows : selectRows(rows, group.rows())))
                .filter(segment -> !segment.isSkipped() || !segment.rows().isEmpty())
                .toList();
        return new Step(segments, streamsByGap, omittedRows);
    }

    static Batch selectRows(Batch rows, IntArrayList indexes) {
        if (indexes.size() == rows.rowCount()) {
            return rows;
        }
        return indexes.isEmpty() ? Batch.EMPTY : rows.gather(indexes.elements(), indexes.size());
    }

    private @Nullable Omission findOmission(StreamCursor cursor, long time) {
        if (isAbandoned(cursor, time)) {
            return Omission.ABANDONED;
        } else if (cursor.isSent(time)) {
            return null;
        }
        return cursor.resumePoint.isPresent(time) ? Omission.UNCOMPARED : Omission.IN_GAP;
    }

    private Segment createSegment(Group group, Batch rows) {
        Span span = group.span();
        return new Segment(
                group.cursors().stream().map(cursor -> cursor.stream.name()).toList(),
                span.from(),
                span.to(),
                rows,
                group.cursors().stream()
                        .filter(cursor -> !continuity.hasExtendedStream(cursor.resumePoint))
                        .mapToLong(cursor -> cursor.resumePoint.boundary())
                        .anyMatch(boundary -> span.from() < boundary && boundary <= span.to()),
                group.isSkipped());
    }
}

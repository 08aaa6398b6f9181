package org.australis.connectors.input;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The result of converting consecutive records of one input, or one end-of-block marker. */
public final class RowChunk {
    /** The boundary of a marker that has no time. */
    public static final long AFTER_LATEST_ROW = Timestamps.BEGINNING;

    public static final long NO_CONNECTION = 0;
    public static final RowChunk EMPTY = new RowChunk("", Batch.EMPTY, List.of(), List.of());

    private final String inputName;
    private final Batch rows;
    private final List<TextRecord> rowRecords;
    private final List<Rejection> rejections;
    private final OptionalLong marker;
    private final boolean isLoss;
    private final long connection;
    private final boolean endsConnection;

    private final @Nullable TextPosition endPosition;

    RowChunk(String inputName, Batch rows, List<TextRecord> rowRecords, List<Rejection> rejections) {
        this(inputName, rows, rowRecords, rejections, OptionalLong.empty(), false, NO_CONNECTION, false, null);
    }

    private RowChunk(
            String inputName,
            Batch rows,
            List<TextRecord> rowRecords,
            List<Rejection> rejections,
            OptionalLong marker,
            boolean isLoss,
            long connection,
            boolean endsConnection,
            @Nullable TextPosition endPosition) {
        this.endPosition = endPosition;
        this.connection = connection;
        this.endsConnection = endsConnection;
        this.marker = marker;
        this.isLoss = isLoss;
        this.inputName = inputName;
        this.rows = rows;
        this.rowRecords = rowRecords;
        this.rejections = rejections;
    }

    static RowChunk createMarker(TextRecord line, long boundary) {
        return new RowChunk(
                "marker",
                Batch.EMPTY,
                List.of(line),
                List.of(),
                OptionalLong.of(boundary),
                false,
                NO_CONNECTION,
                false,
                null);
    }

    /** {@code rejections} include the report of the loss. */
    public static RowChunk createLoss(List<Rejection> rejections) {
        return new RowChunk(
                "", Batch.EMPTY, List.of(), rejections, OptionalLong.empty(), true, NO_CONNECTION, false, null);
    }

    public static RowChunk createRejected(List<Rejection> rejections) {
        return new RowChunk("", Batch.EMPTY, List.of(), rejections);
    }

    /** Returns the time of a row. A marker is row 0. */
    public long getTime(int row) {
        return marker.isPresent() ? marker.getAsLong() : rows.times()[row];
    }

    /** Returns the chunk as one of a connection. They are numbered from 1 in the order of their arrival. */
    public RowChunk withConnection(long number, boolean isLast) {
        return new RowChunk(inputName, rows, rowRecords, rejections, marker, isLoss, number, isLast, endPosition);
    }

    public RowChunk withEndPosition(TextPosition position) {
        return new RowChunk(
                inputName, rows, rowRecords, rejections, marker, isLoss, connection, endsConnection, position);
    }

    /** Returns the position after the last record, or null if no reader can continue there. */
    public @Nullable TextPosition getEndPosition() {
        return endPosition;
    }

    public long getConnection() {
        return connection;
    }

    public boolean endsConnection() {
        return endsConnection;
    }

    /** Returns the boundary, if this chunk is a marker. */
    public OptionalLong getMarker() {
        return marker;
    }

    /** Returns whether an unknown number of records is missing at this chunk. */
    public boolean isLoss() {
        return isLoss;
    }

    public boolean isUntimedMarker() {
        return marker.equals(OptionalLong.of(AFTER_LATEST_ROW));
    }

    /** Returns the rows in input order. */
    public Batch getRows() {
        return rows;
    }

    /** Returns the records that yielded no row, in input order. */
    public List<Rejection> getRejections() {
        return rejections;
    }

    /** Returns the chunk without the rows for whose index {@code findCause} is not null. They become rejections. A marker is row 0. */
    public RowChunk rejectRows(@Nullable String column, IntFunction<@Nullable String> findCause) {
        String markerCause = marker.isPresent() ? findCause.apply(0) : null;
        if (markerCause != null) {
            return new RowChunk(
                    inputName,
                    rows,
                    List.of(),
                    List.of(createRejection(0, null, markerCause)),
                    OptionalLong.empty(),
                    isLoss,
                    connection,
                    endsConnection,
                    endPosition);
        }
        IntArrayList keptIndexes = new IntArrayList(rows.rowCount());
        List<Rejection> newRejections = new ArrayList<>();
        for (int row = 0; row < rows.rowCount(); row++) {
            String cause = findCause.apply(row);
            if (cause == null) {
                keptIndexes.add(row);
            } else {
                newRejections.add(createRejection(row, column, cause));
            }
        }
        if (newRejections.isEmpty()) {
            return this;
        }
        int[] keptRows = keptIndexes.toIntArray();
        return new RowChunk(
                inputName,
                rows.gather(keptRows, keptRows.length),
                Arrays.stream(keptRows).mapToObj(rowRecords::get).toList(),
                Stream.concat(rejections.stream(), newRejections.stream())
                        .sorted(Comparator.comparingLong(Rejection::line))
                        .toList(),
                marker,
                isLoss,
                connection,
                endsConnection,
                endPosition);
    }

    public long getLineNumber(int row) {
        return rowRecords.get(row).lineNumber();
    }

    /** Describes why one of the rows is rejected after all. A marker is row 0. */
    public Rejection createRejection(int row, @Nullable String column, String cause) {
        TextRecord source = rowRecords.get(row);
        return new Rejection(inputName, source.lineNumber(), column, cause, source.text());
    }
}

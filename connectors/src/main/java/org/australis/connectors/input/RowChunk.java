package org.australis.connectors.input;

import java.util.List;
import java.util.OptionalLong;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/** The result of converting consecutive records of one input, or one end-of-block marker. */
public final class RowChunk {
    /** The boundary of a marker that has no time. */
    public static final long AFTER_LATEST_ROW = Timestamps.BEGINNING;

    public static final RowChunk EMPTY = new RowChunk("", Batch.EMPTY, List.of(), List.of());

    private final String inputName;
    private final Batch rows;
    private final List<TextRecord> rowRecords;
    private final List<Rejection> rejections;
    private final OptionalLong marker;

    RowChunk(String inputName, Batch rows, List<TextRecord> rowRecords, List<Rejection> rejections) {
        this(inputName, rows, rowRecords, rejections, OptionalLong.empty());
    }

    private RowChunk(
            String inputName,
            Batch rows,
            List<TextRecord> rowRecords,
            List<Rejection> rejections,
            OptionalLong marker) {
        this.marker = marker;
        this.inputName = inputName;
        this.rows = rows;
        this.rowRecords = rowRecords;
        this.rejections = rejections;
    }

    static RowChunk createMarker(long boundary) {
        return new RowChunk("", Batch.EMPTY, List.of(), List.of(), OptionalLong.of(boundary));
    }

    public static RowChunk createRejected(Rejection rejection) {
        return new RowChunk(rejection.file(), Batch.EMPTY, List.of(), List.of(rejection));
    }

    /** Returns the boundary, if this chunk is a marker. */
    public OptionalLong getMarker() {
        return marker;
    }

    /** Returns the rows in input order. */
    public Batch getRows() {
        return rows;
    }

    /** Returns the records that yielded no row, in input order. */
    public List<Rejection> getRejections() {
        return rejections;
    }

    long getLineNumber(int row) {
        return rowRecords.get(row).lineNumber();
    }

    /** Describes why one of the rows is rejected after all. */
    public Rejection createRejection(int row, String column, String cause) {
        TextRecord source = rowRecords.get(row);
        return new Rejection(inputName, source.lineNumber(), column, cause, source.text());
    }
}

package org.australis.connectors.input;

import java.util.List;
import org.australis.core.batch.Batch;

/** The result of converting consecutive records of one input. */
public final class RowChunk {
    private final String inputName;
    private final Batch rows;
    private final List<TextRecord> rowRecords;
    private final List<Rejection> rejections;

    RowChunk(String inputName, Batch rows, List<TextRecord> rowRecords, List<Rejection> rejections) {
        this.inputName = inputName;
        this.rows = rows;
        this.rowRecords = rowRecords;
        this.rejections = rejections;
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

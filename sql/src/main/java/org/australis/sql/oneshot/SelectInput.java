package org.australis.sql.oneshot;

import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/** The stored rows that one execution reads. Each method may block, and throws {@link AustralisException} instead of omitting rows. */
public interface SelectInput {
    /**
     * A read of a stream table or a record.
     *
     * @param streamPredicate a necessary condition on the stream and site columns, or null to read every stream
     */
    record Request(TableDefinition table, @Nullable Expression streamPredicate, Selection selection, Span span) {
        public Request withSpan(Span newSpan) {
            return new Request(table, streamPredicate, selection, newSpan);
        }
    }

    /**
     * What can be read of a table.
     *
     * @param retainedFrom the time before which rows may have been trimmed
     * @param frontier the time before which all rows are final
     * @param rowsEnd a time after the last committed row, and shortly after it unless {@code frontier} is {@code END}. It is after {@code frontier} if one stream lags behind another.
     * @param frontierCause what holds the frontier back, or empty
     */
    record Extent(long retainedFrom, long frontier, long rowsEnd, String frontierCause) {}

    /** At least the selected rows from the previous slice up to {@code to}, with all columns of the table. */
    record Slice(long to, Batch rows) {}

    /** Reads the span of a request in consecutive slices of a bounded size. */
    interface Reader extends AutoCloseable {
        Slice readSlice();

        /** Returns about how much it has received beyond the last slice. */
        long countBufferedBytes();

        @Override
        void close();
    }

    /** Returns the time of the node's clock. */
    long getCurrentTime();

    Batch readReferenceTable(String name);

    /** Precedes the indexing of reference tables, and throws if they do not fit. A negative {@code byteCount} releases the memory. */
    default void addIndexBytes(long byteCount) {}

    /**
     * Returns a span in which the log of a materialized view has no row of {@code key}, or null if none is known. It begins directly after a row
     * of that key, or at {@code Timestamps.BEGINNING}; only then can it have rows that are more than the view's state_ttl before its end.
     */
    default @Nullable Span findSpanWithoutKey(TableDefinition log, Batch key) {
        return null;
    }

    /** Returns the extent of the request's streams. It does not change within one execution. */
    Extent getExtent(Request request);

    /** Requires a span that is not empty, and is within the extent. {@code readerCount} readers share one window of buffered input. */
    Reader openReader(Request request, int readerCount);
}

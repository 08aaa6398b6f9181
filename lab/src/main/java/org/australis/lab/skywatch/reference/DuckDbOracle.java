package org.australis.lab.skywatch.reference;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/**
 * Evaluates the views of {@code oracle.sql} in time that is linear in the length of the input, and in memory that grows only
 * with the results. It is thread-safe.
 *
 * <p>The detections are loaded one chunk at a time. The slices of each {@link SlicedView} are appended to a table, which finally
 * replaces that view. Any views above it are then evaluated over the whole run.
 */
final class DuckDbOracle implements AutoCloseable {
    /** Twice the longest lookback, which is loaded again with each chunk. */
    static final long CHUNK_DURATION = 120 * Timestamps.SECOND;

    private final SkyWatchInput input;
    private final OracleDatabase database;

    /** Evaluates all slices. {@code chunkDuration} is a multiple of 10 s. */
    DuckDbOracle(SkyWatchInput input, List<SkyWatchQuery> queries, long chunkDuration, Path spillDirectory)
            throws SQLException {
        this.input = input;
        database = new OracleDatabase(input, queries, spillDirectory);
        try {
            // The longest slices start first, so that the short ones fill the idle cores at the end of a chunk.
            materializeViews(
                    queries.stream()
                            .map(query -> SlicedView.selectView(query, chunkDuration))
                            .sorted(Comparator.comparingLong(SlicedView::sliceDuration)
                                    .reversed())
                            .toList(),
                    chunkDuration);
        } catch (RuntimeException exception) {
            database.close();
            throw exception;
        }
    }

    /** Returns the query's rows with the column types of {@code schema}. Their result times are their due times. */
    QueryResult readResult(SkyWatchQuery query, Schema schema) {
        return database.readResult(query, schema);
    }

    private void materializeViews(List<SlicedView> views, long chunkDuration) {
        long maxLookback = views.stream().mapToLong(SlicedView::lookback).max().orElse(0);
        long maxLookahead =
                views.stream().mapToLong(SlicedView::lookahead).max().orElse(0);
        views.forEach(view -> database.executeSql("CREATE TABLE %1$s_rows AS FROM %1$s".formatted(view.name())));
        for (Span chunk : divideSpan(new Span(input.getStartTime(), input.getEndTime()), chunkDuration)) {
            database.loadDetections(new Span(chunk.from() - maxLookback, chunk.to() + maxLookahead + 1));
            ParallelTasks.runInParallel(
                    views.stream()
                            .flatMap(view -> divideSpan(chunk, view.sliceDuration()).stream()
                                    .flatMap(slice -> view.partitions().stream()
                                            .map(partitionSql -> partitionSql + formatInsert(view, slice))))
                            .toList(),
                    database::executeSql);
        }
        views.forEach(
                view -> database.executeSql("CREATE OR REPLACE VIEW %1$s AS FROM %1$s_rows".formatted(view.name())));
    }

    /** Divides {@code span} at the multiples of {@code duration}. */
    private static List<Span> divideSpan(Span span, long duration) {
        List<Span> parts = new ArrayList<>();
        for (long from = span.from(); from < span.to(); from = parts.getLast().to()) {
            parts.add(new Span(from, Math.min(span.to(), (from / duration + 1) * duration)));
        }
        return parts;
    }

    /** The first and the last slice also have the rows that are dated before and after the input. */
    private String formatInsert(SlicedView view, Span slice) {
        long from = slice.from() == input.getStartTime() ? Timestamps.MIN_ROW_TIME : slice.from();
        long to = slice.to() == input.getEndTime() ? Timestamps.MAX_ROW_TIME : slice.to();
        return " SET VARIABLE input_from = " + formatMicros(slice.from() - view.lookback()) + ";"
                + " SET VARIABLE input_to = " + formatMicros(slice.to() + view.lookahead()) + ";"
                + " INSERT INTO %1$s_rows FROM %1$s WHERE %2$s > make_timestamp(%3$s) AND %2$s <= make_timestamp(%4$s)"
                        .formatted(view.name(), view.timeColumn(), formatMicros(from), formatMicros(to));
    }

    private static String formatMicros(long time) {
        return time / Timestamps.MICROSECOND + "::BIGINT";
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }
}

package org.australis.engine.join;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;

/**
 * At most one version of each primary key.
 *
 * @param versions indexed by the join keys. The last column is the end of each version's validity, and is the only
 *     mutable part.
 * @param keyIndex the primary key columns and the row's index in {@code versions}, indexed by the primary key
 */
record VersionRun(Chunk versions, Chunk keyIndex) {
    /** Indexes a non-empty batch that has the column of validity ends. */
    static VersionRun create(Batch rows, PlanNode.TemporalJoin node) {
        Chunk versions = copyEnds(new Chunk(rows, node.rightKeys(), Chunk.NO_COLUMN));
        return new VersionRun(versions, indexPrimaryKeys(versions.rows, node.primaryKey()));
    }

    /** Returns a chunk in the layout of {@link #keyIndex}, which keeps the result times of {@code rows}. */
    static Chunk indexPrimaryKeys(Batch rows, List<Integer> primaryKey) {
        Column[] columns = new Column[primaryKey.size() + 1];
        Arrays.setAll(
                columns,
                index -> index < primaryKey.size()
                        ? rows.getColumn(primaryKey.get(index))
                        : new Column.Ints(IntStream.range(0, rows.rowCount()).toArray(), null));
        return new Chunk(
                new Batch(rows.rowCount(), rows.times(), columns), listKeyIndexColumns(primaryKey), Chunk.NO_COLUMN);
    }

    /** Compiles the equality of two rows in the layout of {@link #keyIndex}. */
    static JoinCondition compileKeyEquality(PlanNode.TemporalJoin node) {
        Schema schema = node.right().schema().select(node.primaryKey()).append(List.of(new Field("row", DataType.INT)));
        List<Integer> keys = listKeyIndexColumns(node.primaryKey());
        return JoinCondition.compile(schema, keys, schema, keys, null);
    }

    /** Ends the versions of the keys in {@code successors}, a result of {@link #indexPrimaryKeys}, at their times. */
    void endVersions(Chunk successors, ChunkMatcher keyMatcher) {
        long[] ends = getEnds(versions);
        int[] rows = keyIndex.rows.getInts(keyIndex.rows.columns().length - 1);
        keyMatcher.findPairs(successors, keyIndex, TimeRange.UNBOUNDED, (pairs, count) -> {
            for (int index = 0; index < count; index++) {
                int row = rows[pairs.rightRows()[index]];
                ends[row] = Math.min(ends[row], successors.rows.times()[pairs.leftRows()[index]]);
            }
        });
    }

    Batch selectCurrentVersions() {
        long[] ends = getEnds(versions);
        int[] rows = versions.selectRows(row -> ends[row] == Timestamps.END);
        return versions.rows.gather(rows, rows.length);
    }

    VersionRun fork() {
        return new VersionRun(copyEnds(versions), keyIndex);
    }

    long estimateBytes() {
        return versions.estimateBytes() + keyIndex.estimateBytes();
    }

    long estimateEndedBytes() {
        long[] ends = getEnds(versions);
        return versions.estimateBytesOf(row -> ends[row] != Timestamps.END);
    }

    long estimateImmutableBytes() {
        return estimateBytes() - (long) Long.BYTES * versions.getRowCount();
    }

    private static List<Integer> listKeyIndexColumns(List<Integer> primaryKey) {
        return IntStream.range(0, primaryKey.size()).boxed().toList();
    }

    private static long[] getEnds(Chunk chunk) {
        return chunk.rows.getLongs(chunk.rows.columns().length - 1);
    }

    private static Chunk copyEnds(Chunk chunk) {
        Column[] columns = chunk.rows.columns().clone();
        columns[columns.length - 1] = new Column.Longs(getEnds(chunk).clone(), null);
        return new Chunk(chunk, new Batch(chunk.getRowCount(), chunk.rows.times(), columns));
    }
}

package org.australis.engine.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;

/**
 * Indexes the rows of one join input. Many rows with equal keys and one value of the {@link Inequality} column would be a
 * quadratic number of candidates and no pair. The rows with such a value therefore get a chunk of their own, which the
 * inequality excludes as a whole. The division changes the speed and nothing else.
 */
final class ChunkBuilder {
    /** Fewer rows are not worth another chunk. */
    private static final int MIN_DIVIDED_ROW_COUNT = 64;

    private static final int SAMPLE_COUNT = 32;
    private static final int MIN_FREQUENT_SAMPLE_COUNT = SAMPLE_COUNT / 4;
    private static final int MAX_CONSTANT_CHUNK_COUNT = 4;

    private final List<Integer> keys;
    private final int timeColumn;
    private final int inequalityColumn;
    private final List<Integer> sampledColumns;

    /** {@code inequalityColumn} is {@link Chunk#NO_COLUMN} if the join has no inequality. */
    ChunkBuilder(List<Integer> keys, int timeColumn, int inequalityColumn) {
        this.keys = keys;
        this.timeColumn = timeColumn;
        this.inequalityColumn = inequalityColumn;
        sampledColumns =
                Stream.concat(keys.stream(), Stream.of(inequalityColumn)).toList();
    }

    List<Integer> getKeys() {
        return keys;
    }

    int getTimeColumn() {
        return timeColumn;
    }

    /** Returns non-empty chunks that together hold {@code rows}. */
    List<Chunk> buildChunks(Batch rows) {
        List<Chunk> chunks = new ArrayList<>();
        Batch remainingRows = rows;
        int frequentRow;
        while (chunks.size() < MAX_CONSTANT_CHUNK_COUNT && (frequentRow = findFrequentRow(remainingRows)) >= 0) {
            Column values = remainingRows.getColumn(inequalityColumn);
            IntArrayList equalRows = new IntArrayList(remainingRows.rowCount());
            IntArrayList otherRows = new IntArrayList();
            for (int row = 0; row < remainingRows.rowCount(); row++) {
                (RowOrder.compareValues(values, row, values, frequentRow) == 0 ? equalRows : otherRows).add(row);
            }
            chunks.add(new Chunk(
                    remainingRows.gather(equalRows.elements(), equalRows.size()), keys, timeColumn, inequalityColumn));
            remainingRows = remainingRows.gather(otherRows.elements(), otherRows.size());
        }
        if (!remainingRows.isEmpty()) {
            chunks.add(new Chunk(remainingRows, keys, timeColumn));
        }
        return chunks;
    }

    /** Returns a row whose keys and inequality value are frequent in a sample of {@code rows}, or -1. */
    private int findFrequentRow(Batch rows) {
        if (inequalityColumn == Chunk.NO_COLUMN || rows.rowCount() < MIN_DIVIDED_ROW_COUNT) {
            return -1;
        }
        int[] sampleRows = new int[SAMPLE_COUNT];
        Arrays.setAll(sampleRows, index -> (int) ((long) index * rows.rowCount() / SAMPLE_COUNT));
        long[] hashes = RowHash.hashKeys(rows.gather(sampleRows, SAMPLE_COUNT), sampledColumns);
        for (int index = 0; index <= SAMPLE_COUNT - MIN_FREQUENT_SAMPLE_COUNT; index++) {
            int equalCount = 0;
            for (int other = index; other < SAMPLE_COUNT; other++) {
                equalCount += hashes[other] == hashes[index] ? 1 : 0;
            }
            if (equalCount >= MIN_FREQUENT_SAMPLE_COUNT) {
                return sampleRows[index];
            }
        }
        return -1;
    }
}

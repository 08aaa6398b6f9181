package org.australis.benchmarks.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;

/**
 * The sink of every engine: a digest of one query's rows for each second of {@code due_ts}, independent of their order.
 * Integers, decimals and timestamps are hashed. So are the length and the first and last byte of a text. Doubles are
 * summed with a weight from that hash, because the peers round averages in an unspecified order.
 */
public final class ResultDigest {
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;
    private static final double COLUMN_WEIGHT = 1.5;
    private static final double RELATIVE_TOLERANCE = 1e-11;

    private final List<Totals> totalsBySecond = new ArrayList<>();
    private Totals current = new Totals();
    private long currentStart;
    private long rowHash;
    private double rowSum;
    private long[] hashes = {};
    private double[] sums = {};

    /** The digest of one second. */
    public record Second(long rowCount, long hash, double weightedSum) {
        public boolean agreesWith(Second other) {
            return rowCount == other.rowCount
                    && hash == other.hash
                    && Math.abs(weightedSum - other.weightedSum) <= RELATIVE_TOLERANCE * Math.abs(weightedSum);
        }
    }

    private static final class Totals {
        private long rowCount;
        private long hash;
        private double weightedSum;
    }

    public void addLong(long value) {
        rowHash = rowHash * MULTIPLIER + value;
    }

    public void addDouble(double value) {
        rowSum = rowSum * COLUMN_WEIGHT + value;
    }

    public void addText(int length, int firstByte, int lastByte) {
        addLong(abbreviateText(length, firstByte, lastByte));
    }

    /** Ends the row whose other columns have been added, from left to right. */
    public void endRow(long dueTime) {
        addRow(rowHash, rowSum, dueTime);
        rowHash = 0;
        rowSum = 0;
    }

    public void addBatch(Batch batch) {
        int rowCount = batch.rowCount();
        if (rowCount == 0) {
            return;
        }
        if (hashes.length < rowCount) {
            hashes = new long[2 * rowCount];
            sums = new double[2 * rowCount];
        }
        Arrays.fill(hashes, 0, rowCount, 0);
        Arrays.fill(sums, 0, rowCount, 0);
        int dueColumn = batch.columns().length - 1;
        for (int index = 0; index < dueColumn; index++) {
            addColumn(batch.getColumn(index), rowCount);
        }
        long[] dueTimes = batch.getLongs(dueColumn);
        for (int row = 0; row < rowCount; row++) {
            addRow(hashes[row], sums[row], dueTimes[row]);
        }
    }

    public List<Second> listSeconds(int secondCount) {
        return IntStream.range(0, secondCount)
                .mapToObj(this::getTotals)
                .map(totals -> new Second(totals.rowCount, totals.hash, totals.weightedSum))
                .toList();
    }

    private void addColumn(Column column, int rowCount) {
        switch (column) {
            case Column.Ints ints -> {
                int[] values = ints.values();
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] = hashes[row] * MULTIPLIER + values[row];
                }
            }
            case Column.Longs longs -> {
                long[] values = longs.values();
                for (int row = 0; row < rowCount; row++) {
                    hashes[row] = hashes[row] * MULTIPLIER + values[row];
                }
            }
            case Column.Doubles doubles -> {
                double[] values = doubles.values();
                for (int row = 0; row < rowCount; row++) {
                    sums[row] = sums[row] * COLUMN_WEIGHT + values[row];
                }
            }
            case Column.Bytes bytes -> {
                int[] offsets = bytes.offsets();
                byte[] data = bytes.data();
                for (int row = 0; row < rowCount; row++) {
                    int end = offsets[row + 1];
                    hashes[row] = hashes[row] * MULTIPLIER
                            + abbreviateText(end - offsets[row], data[offsets[row]], data[end - 1]);
                }
            }
        }
    }

    private void addRow(long columnHash, double sum, long dueTime) {
        if (dueTime < currentStart || dueTime >= currentStart + Timestamps.SECOND) {
            currentStart = dueTime - dueTime % Timestamps.SECOND;
            current = getTotals((int) ((dueTime - RecordedInput.START_TIME) / Timestamps.SECOND));
        }
        long hash = RowHash.mix(columnHash * MULTIPLIER + dueTime);
        current.rowCount++;
        current.hash += hash;
        current.weightedSum += sum * (1 + ((int) hash & 0xFF));
    }

    private Totals getTotals(int second) {
        while (totalsBySecond.size() <= second) {
            totalsBySecond.add(new Totals());
        }
        return totalsBySecond.get(second);
    }

    private static long abbreviateText(int length, int firstByte, int lastByte) {
        return (long) length << 16 | (long) firstByte << 8 | lastByte;
    }
}

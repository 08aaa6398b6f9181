package org.australis.core.batch;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Row hashes. Their values are part of the wire format: they select partitions and identify rows. */
public final class RowHash {
    private static final long SEED = 0x9E37_79B9_7F4A_7C15L;
    private static final long NULL_BITS = 0x6A09_E667_F3BC_C909L;

    private RowHash() {}

    /** Hashes the key columns of each row. As in SQL grouping, 0.0 equals -0.0, NaN equals NaN and NULL equals NULL. */
    public static long[] hashKeys(Batch batch, List<Integer> keyColumns) {
        long[] hashes = new long[batch.rowCount()];
        for (int i = 0; i < keyColumns.size() && hashes.length > 0; i++) {
            mixColumn(hashes, batch.getColumn(keyColumns.get(i)), 0.0);
        }
        return hashes;
    }

    /** Returns the partition of a row whose keys have {@code keyHash}. */
    public static int findPartition(long keyHash, int partitionCount) {
        return Math.floorMod(keyHash, partitionCount);
    }

    /** Splits a batch into {@code partitionCount} batches by the hash of the key columns. */
    public static List<Batch> partition(Batch batch, List<Integer> keyColumns, int partitionCount) {
        if (partitionCount == 1 || batch.isEmpty()) {
            return Collections.nCopies(partitionCount, batch);
        }
        long[] hashes = hashKeys(batch, keyColumns);
        int[] counts = new int[partitionCount];
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = findPartition(hashes[row], partitionCount);
            counts[(int) hashes[row]]++;
        }
        int[][] rows = IntStream.of(counts).mapToObj(int[]::new).toArray(int[][]::new);
        Arrays.fill(counts, 0);
        for (int row = 0; row < hashes.length; row++) {
            int partition = (int) hashes[row];
            rows[partition][counts[partition]++] = row;
        }
        return IntStream.range(0, partitionCount)
                .mapToObj(partition -> batch.gather(rows[partition], counts[partition]))
                .toList();
    }

    /** Returns a digest of the rows and their result times. Digests of disjoint batches add up, in any order. */
    public static long computeDigest(Batch batch) {
        long digest = 0;
        for (long hash : hashRows(batch)) {
            digest += hash;
        }
        return digest;
    }

    /** Like {@link #computeDigest(Batch)}. In the last {@code addedColumnCount} columns, a NULL equals an absent column. */
    public static long computeDigest(Batch batch, int addedColumnCount) {
        if (addedColumnCount == 0 || batch.isEmpty()) {
            return computeDigest(batch);
        }
        int initialColumnCount = batch.columns().length - addedColumnCount;
        long[] hashes = hashRows(
                new Batch(batch.rowCount(), batch.times(), Arrays.copyOf(batch.columns(), initialColumnCount)));
        long[] valueHashes = new long[hashes.length];
        for (int column = initialColumnCount; column < batch.columns().length; column++) {
            Column values = batch.getColumn(column);
            Arrays.fill(valueHashes, column);
            mixColumn(valueHashes, values, -0.0);
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = values.isNull(row) ? hashes[row] : mix(hashes[row] + valueHashes[row]);
            }
        }
        return Arrays.stream(hashes).sum();
    }

    /** Hashes the result time and all columns of each row. */
    public static long[] hashRows(Batch batch) {
        long[] times = batch.times();
        long[] hashes = new long[batch.rowCount()];
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = mix(times[row] + SEED);
        }
        for (Column column : batch.columns()) {
            mixColumn(hashes, column, -0.0);
        }
        return hashes;
    }

    /** The SplitMix64 finalizer. */
    public static long mix(long value) {
        long bits = (value ^ (value >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return bits ^ (bits >>> 31);
    }

    /**
     * Adding a {@code zero} of 0.0 turns -0.0 into 0.0; adding -0.0 keeps the sign. Each type has its own loop, because the
     * quick compiler moves no test out of one.
     */
    private static void mixColumn(long[] hashes, Column column, double zero) {
        boolean[] nulls = column.nulls();
        if (column instanceof Column.Doubles doubles) {
            double[] values = doubles.values();
            for (int row = 0; row < hashes.length; row++) {
                long bits = nulls != null && nulls[row] ? NULL_BITS : Double.doubleToLongBits(values[row] + zero);
                hashes[row] = mix((hashes[row] + SEED) * SEED + bits);
            }
        } else if (column instanceof Column.Longs longs) {
            long[] values = longs.values();
            for (int row = 0; row < hashes.length; row++) {
                long bits = nulls != null && nulls[row] ? NULL_BITS : values[row];
                hashes[row] = mix((hashes[row] + SEED) * SEED + bits);
            }
        } else if (column instanceof Column.Ints ints) {
            int[] values = ints.values();
            for (int row = 0; row < hashes.length; row++) {
                long bits = nulls != null && nulls[row] ? NULL_BITS : values[row];
                hashes[row] = mix((hashes[row] + SEED) * SEED + bits);
            }
        } else if (column instanceof Column.Bytes bytes) {
            int[] offsets = bytes.offsets();
            byte[] data = bytes.data();
            for (int row = 0; row < hashes.length; row++) {
                long bits = nulls != null && nulls[row] ? NULL_BITS : SEED;
                for (int index = offsets[row], end = offsets[row + 1]; index < end; index++) {
                    bits = mix(bits + data[index] + SEED);
                }
                hashes[row] = mix((hashes[row] + SEED) * SEED + bits);
            }
        }
    }
}

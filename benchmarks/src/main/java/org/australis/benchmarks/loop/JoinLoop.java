package org.australis.benchmarks.loop;

import it.unimi.dsi.fastutil.ints.IntArrays;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.ResultDigest;

/** Query C. Each cell has an array of its recent rows in order of arrival, which a new row scans without branches. */
final class JoinLoop implements QueryLoop {
    /** A row is its time, its site and the bits of its snr. */
    private static final int ROW_WIDTH = 3;

    private final long tolerance;
    private final ResultDigest output;
    private final long[][] rowsByCell = new long[DetectionInput.CELL_COUNT][2 * ROW_WIDTH];
    private final int[] starts = new int[DetectionInput.CELL_COUNT];
    private final int[] ends = new int[DetectionInput.CELL_COUNT];
    private int[] matches = new int[2 * ROW_WIDTH];
    private long minLiveTime;

    JoinLoop(long tolerance, ResultDigest output) {
        this.tolerance = tolerance;
        this.output = output;
    }

    @Override
    public void addRows(Rows rows) {
        for (int row = 0; row < rows.count(); row++) {
            int cell = rows.cells()[row];
            long[] recent = reserveRow(cell);
            emitPairs(cell, rows.times()[row], rows.sites()[row], rows.snrs()[row]);
            recent[ends[cell]] = rows.times()[row];
            recent[ends[cell] + 1] = rows.sites()[row];
            recent[ends[cell] + 2] = Double.doubleToRawLongBits(rows.snrs()[row]);
            ends[cell] += ROW_WIDTH;
        }
    }

    @Override
    public void endTick(long boundary) {
        minLiveTime = boundary - tolerance;
    }

    private void emitPairs(int cell, long time, int site, double snr) {
        long[] recent = rowsByCell[cell];
        int matchCount = 0;
        for (int offset = starts[cell], end = ends[cell]; offset < end; offset += ROW_WIDTH) {
            matches[matchCount] = offset;
            matchCount +=
                    (int) (((Math.abs(recent[offset] - time) - tolerance - 1) & -(recent[offset + 1] ^ site)) >>> 63);
        }
        for (int index = 0; index < matchCount; index++) {
            int offset = matches[index];
            long lead = time - recent[offset];
            output.addLong(cell);
            output.addLong(Math.min(site, (int) recent[offset + 1]));
            output.addLong(Math.max(site, (int) recent[offset + 1]));
            output.addDouble(snr + Double.longBitsToDouble(recent[offset + 2]));
            output.endRow(time - (lead & (lead >> 63)));
        }
    }

    /** Drops the cell's expired rows, and returns its array with room for one more. */
    private long[] reserveRow(int cell) {
        long[] recent = rowsByCell[cell];
        while (starts[cell] < ends[cell] && recent[starts[cell]] < minLiveTime) {
            starts[cell] += ROW_WIDTH;
        }
        if (ends[cell] == recent.length) {
            ends[cell] -= starts[cell];
            if (2 * ends[cell] > recent.length) {
                rowsByCell[cell] = new long[2 * recent.length];
                matches = IntArrays.grow(matches, recent.length);
            }
            System.arraycopy(recent, starts[cell], rowsByCell[cell], 0, ends[cell]);
            starts[cell] = 0;
        }
        return rowsByCell[cell];
    }
}

package org.australis.benchmarks.loop;

import java.util.Arrays;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.ResultDigest;

/** Query A. */
final class TumblingLoop implements QueryLoop {
    private final ResultDigest output;
    private final long size;

    /** The count, the bits of the maximum and the bits of the sum of each cell. Positive doubles order as their bits do. */
    private final long[] states = new long[3 * DetectionInput.CELL_COUNT];

    TumblingLoop(long size, ResultDigest output) {
        this.output = output;
        this.size = size;
    }

    @Override
    public void addRows(Rows rows) {
        for (int row = 0; row < rows.count(); row++) {
            int offset = 3 * rows.cells()[row];
            double snr = rows.snrs()[row];
            states[offset]++;
            states[offset + 1] = Math.max(states[offset + 1], Double.doubleToRawLongBits(snr));
            states[offset + 2] = Double.doubleToRawLongBits(Double.longBitsToDouble(states[offset + 2]) + snr);
        }
    }

    @Override
    public void endTick(long boundary) {
        if (boundary % size != 0) {
            return;
        }
        for (int cell = 0; cell < DetectionInput.CELL_COUNT; cell++) {
            long count = states[3 * cell];
            if (count > 0) {
                output.addLong(cell);
                output.addLong(count);
                output.addDouble(Double.longBitsToDouble(states[3 * cell + 1]));
                output.addDouble(Double.longBitsToDouble(states[3 * cell + 2]) / (double) count);
                output.endRow(boundary);
            }
        }
        Arrays.fill(states, 0);
    }
}

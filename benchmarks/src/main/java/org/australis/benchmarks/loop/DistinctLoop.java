package org.australis.benchmarks.loop;

import java.util.Arrays;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.ResultDigest;

/** Query D, with one bit for each site. */
final class DistinctLoop implements QueryLoop {
    private final ResultDigest output;
    private final long size;
    private final long[] sitesByCell = new long[DetectionInput.CELL_COUNT];

    DistinctLoop(long size, ResultDigest output) {
        this.output = output;
        this.size = size;
    }

    @Override
    public void addRows(Rows rows) {
        for (int row = 0; row < rows.count(); row++) {
            sitesByCell[rows.cells()[row]] |= 1L << rows.sites()[row];
        }
    }

    @Override
    public void endTick(long boundary) {
        if (boundary % size != 0) {
            return;
        }
        for (int cell = 0; cell < sitesByCell.length; cell++) {
            if (sitesByCell[cell] != 0) {
                output.addLong(cell);
                output.addLong(Long.bitCount(sitesByCell[cell]));
                output.endRow(boundary);
            }
        }
        Arrays.fill(sitesByCell, 0);
    }
}

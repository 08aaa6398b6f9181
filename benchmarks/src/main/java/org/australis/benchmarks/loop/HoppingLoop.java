package org.australis.benchmarks.loop;

import java.util.Arrays;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Variant;
import org.australis.core.time.Timestamps;

/** Query B, with a ring of panes. */
final class HoppingLoop implements QueryLoop {
    private final ResultDigest output;
    /** The count and the sum of each stream, by pane. */
    private final double[][] panes;

    private int paneIndex;

    HoppingLoop(int paneCount, ResultDigest output) {
        this.output = output;
        panes = new double[paneCount][2 * DetectionInput.STREAM_COUNT];
    }

    @Override
    public void addRows(Rows rows) {
        double[] pane = panes[paneIndex];
        for (int row = 0; row < rows.count(); row++) {
            int offset = 2 * rows.streams()[row];
            pane[offset]++;
            pane[offset + 1] += rows.snrs()[row];
        }
    }

    @Override
    public void endTick(long boundary) {
        if (boundary % (Variant.SLIDE_MILLIS * Timestamps.MILLISECOND) != 0) {
            return;
        }
        for (int stream = 0; stream < DetectionInput.STREAM_COUNT; stream++) {
            double count = 0;
            double sum = 0;
            for (double[] pane : panes) {
                count += pane[2 * stream];
                sum += pane[2 * stream + 1];
            }
            if (count > 0) {
                output.addLong(stream);
                output.addLong((long) count);
                output.addDouble(sum / count);
                output.endRow(boundary);
            }
        }
        paneIndex = (paneIndex + 1) % panes.length;
        Arrays.fill(panes[paneIndex], 0);
    }
}

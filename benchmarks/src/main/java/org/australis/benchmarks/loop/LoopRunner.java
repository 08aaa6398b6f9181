package org.australis.benchmarks.loop;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Variant;
import org.australis.benchmarks.workload.Workload;
import org.australis.core.time.Timestamps;

/** Filters the input and feeds it to the loops. */
public final class LoopRunner {
    private QueryLoop.Rows buffer = allocateRows(0);
    private int[] selection = {};

    private LoopRunner() {}

    public static void runWorkload(Workload workload, InputReplay input, List<ResultDigest> digests) {
        LoopRunner runner = new LoopRunner();
        List<QueryLoop> loops = IntStream.range(0, digests.size())
                .mapToObj(index -> createLoop(workload.variants().get(index), digests.get(index)))
                .toList();
        while (input.advanceTick()) {
            input.readBatches((_, batch) -> {
                QueryLoop.Rows rows = new QueryLoop.Rows(
                        batch.rowCount(),
                        batch.times(),
                        batch.getInts(DetectionInput.STREAM),
                        batch.getInts(DetectionInput.SITE),
                        batch.getInts(DetectionInput.CELL),
                        batch.getDoubles(DetectionInput.SNR));
                for (int index = 0; index < loops.size(); index++) {
                    double minSnr = workload.variants().get(index).minSnr();
                    loops.get(index).addRows(minSnr > 0 ? runner.filterRows(rows, minSnr) : rows);
                }
            });
            loops.forEach(loop -> loop.endTick(input.getBoundary()));
        }
    }

    private static QueryLoop createLoop(Variant variant, ResultDigest output) {
        long duration = variant.durationMillis() * Timestamps.MILLISECOND;
        return switch (variant.shape()) {
            case A -> new TumblingLoop(duration, output);
            case B -> new HoppingLoop(variant.durationMillis() / Variant.SLIDE_MILLIS, output);
            case C -> new JoinLoop(duration, output);
            case D -> new DistinctLoop(duration, output);
        };
    }

    private QueryLoop.Rows filterRows(QueryLoop.Rows rows, double minSnr) {
        if (selection.length < rows.count()) {
            selection = new int[2 * rows.count()];
            buffer = allocateRows(selection.length);
        }
        int count = 0;
        for (int row = 0; row < rows.count(); row++) {
            selection[count] = row;
            count += (int) (Double.doubleToRawLongBits(minSnr - rows.snrs()[row]) >>> 63);
        }
        for (int index = 0; index < count; index++) {
            int row = selection[index];
            buffer.times()[index] = rows.times()[row];
            buffer.streams()[index] = rows.streams()[row];
            buffer.sites()[index] = rows.sites()[row];
            buffer.cells()[index] = rows.cells()[row];
            buffer.snrs()[index] = rows.snrs()[row];
        }
        return new QueryLoop.Rows(
                count, buffer.times(), buffer.streams(), buffer.sites(), buffer.cells(), buffer.snrs());
    }

    private static QueryLoop.Rows allocateRows(int count) {
        return new QueryLoop.Rows(
                count, new long[count], new int[count], new int[count], new int[count], new double[count]);
    }
}

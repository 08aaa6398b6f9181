package org.australis.dataflow.step;

import java.util.List;
import java.util.function.Supplier;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineFactory;
import org.australis.protocol.feed.MissingInput;

/**
 * What a fragment computes. Its pipelines share mutable state, so they must not run concurrently.
 *
 * @param name distinguishes the scans and fragments of a node in measurements
 * @param compiler creates a factory of the same plan that shares no mutable state with {@code factory}
 * @param start the start of the query's input; earlier input is never read
 * @param lookback how far back input can affect output, or {@code Timestamps.END}
 * @param identity names this fragment in output that is tentative only because its stable lane is behind
 * @param stepRowCount about the most input rows of one step
 * @param outputKeys the columns whose hash selects one of the {@code outputCount} partitions of the consuming stage
 */
public record FragmentProgram(
        String name,
        PipelineFactory factory,
        Supplier<PipelineFactory> compiler,
        long start,
        long lookback,
        MissingInput identity,
        int stepRowCount,
        List<Integer> outputKeys,
        int outputCount,
        CostMeter costMeter) {
    /** Returns an equal program that may run concurrently with this one. */
    public FragmentProgram recompile() {
        return new FragmentProgram(
                name,
                compiler.get(),
                compiler,
                start,
                lookback,
                identity,
                stepRowCount,
                outputKeys,
                outputCount,
                costMeter);
    }

    /** Returns the time from which an empty pipeline must read in order to be right from {@code outputFrom} on. */
    public long findWarmUpStart(long outputFrom) {
        return Math.max(start, Timestamps.subtract(outputFrom, lookback));
    }
}

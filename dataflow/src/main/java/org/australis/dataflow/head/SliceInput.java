package org.australis.dataflow.head;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.replay.ReplaySlice;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;

/** The part {@code [from, to)} of a job's slice, as the input of one step of a stable lane. One thread at a time may use it. */
final class SliceInput {
    private final ReplaySlice slice;
    private final List<Integer> scanPorts;
    private final long from;
    private final long to;
    private boolean isAccepted;
    private @Nullable Pipeline stagePipeline;

    /** {@code scanPorts} has the port of the scan of each output. It is empty if the slice has the output of the stage. */
    SliceInput(ReplaySlice slice, List<Integer> scanPorts, long from, long to) {
        this.slice = slice;
        this.scanPorts = scanPorts;
        this.from = from;
        this.to = to;
    }

    long countRows() {
        return slice.estimateRowCount(from, to);
    }

    /** Like {@link LaneOperators#computeChunk}, but runs none of the scans. */
    Pipeline.@Nullable Chunk computeChunk(LaneOperators operators, boolean allowsLargeOutput) {
        if (scanPorts.isEmpty()) {
            if (to == slice.to() && slice.stageState().getSize() > 0) {
                stagePipeline = operators.getProgram().getStage().factory().restore(new WireReader(slice.stageState()));
            }
            return new Pipeline.Chunk(to, Batch.concatenate(slice.decodeOutput(0, from, to)));
        }
        for (int output = 0; !isAccepted && output < scanPorts.size(); output++) {
            for (Batch rows : slice.decodeOutput(output, from, to)) {
                operators.addScanRows(scanPorts.get(output), rows);
            }
        }
        isAccepted = true;
        stagePipeline = operators.getStagePipeline();
        return operators.runStageChunk(to, allowsLargeOutput);
    }

    /** Returns the errors that the job has counted for the chunk that ends at {@code boundary}. */
    ErrorCounts countErrors(long boundary) {
        return boundary == slice.to()
                ? new ErrorCounts(slice.scanErrorCount(), slice.stageErrorCount())
                : new ErrorCounts(0, 0);
    }

    /** Returns the lane's operators after the last chunk. Those that only the job has run must warm up before they read rows again. */
    LaneOperators createNextOperators(LaneOperators current) {
        HeadProgram program = current.getProgram();
        if (stagePipeline != null) {
            return new LaneOperators(program, stagePipeline, to, Timestamps.BEGINNING).continueScans(current);
        }
        // The input before that of the current operators may be trimmed, since a checkpoint can have their state.
        LaneOperators empty = LaneOperators.createEmpty(program, to, Timestamps.BEGINNING);
        return empty.findInputStart() > current.findInputStart() ? empty : current;
    }
}

package org.australis.dataflow.head;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.FragmentProgram;

/**
 * A stage and the scan of each of its ports. All pipelines of one instance share mutable state, so they must not run concurrently.
 * Instances are compared by identity.
 */
final class HeadProgram {
    private final FragmentProgram stage;
    private final List<FragmentProgram> scans;
    private final List<TimeGrid> scanGrids;

    /** Each scan emits rows only just before the times of its grid. */
    HeadProgram(FragmentProgram stage, List<FragmentProgram> scans, List<TimeGrid> scanGrids) {
        this.scanGrids = scanGrids;
        this.stage = stage;
        this.scans = scans;
    }

    FragmentProgram getStage() {
        return stage;
    }

    List<FragmentProgram> getScans() {
        return scans;
    }

    /** Returns an equal program that may run concurrently with this one. */
    HeadProgram recompile() {
        return new HeadProgram(
                stage.recompile(),
                scans.stream().map(FragmentProgram::recompile).toList(),
                scanGrids);
    }

    /** Returns how far back the table rows of {@code port} can affect the output, or {@code Timestamps.END}. */
    long getLookback(int port) {
        return Timestamps.add(stage.lookback(), scans.get(port).lookback());
    }

    /** Returns the time of the first table row that can affect the output of the scan of {@code port} from {@code outputFrom} on. */
    long findScanStart(int port, long outputFrom) {
        TimeGrid grid = scanGrids.get(port);
        long firstResultTime = Timestamps.add(grid.roundDown(outputFrom), grid.width() - 1);
        return scans.get(port)
                .findWarmUpStart(Math.min(
                        firstResultTime,
                        Timestamps.add(outputFrom, scans.get(port).lookback())));
    }

    long getMaxLookback() {
        return IntStream.range(0, scans.size()).mapToLong(this::getLookback).reduce(stage.lookback(), Math::max);
    }
}

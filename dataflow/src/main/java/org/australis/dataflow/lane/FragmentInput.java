package org.australis.dataflow.lane;

import java.util.List;
import java.util.function.ObjIntConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.InputProgress;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.LineageReset;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** The stored input of a fragment: the streams of a scan, or the upstream feeds of a stage. */
public interface FragmentInput {
    List<? extends InputProgress> getChannels();

    /** Returns the time before which {@link #read} fails. */
    default long getRetainedFrom() {
        return Timestamps.BEGINNING;
    }

    /** Returns a time beyond which no output may be stable yet, whatever the channels' frontiers. */
    default long getStableLimit() {
        return Timestamps.END;
    }

    /** Returns whether some channel's producer is busy. */
    default boolean hasBusyProducer() {
        return false;
    }

    /** Returns whether the stable frontier may stand still until the stable lane has read on, which frees stored input. */
    default boolean isWaitingForReader() {
        return false;
    }

    /** Returns a time in {@code (from, limit]} up to which there are about {@code maxRowCount} rows or fewer. */
    long findStepEnd(long from, long limit, int maxRowCount);

    /**
     * Returns the first time in {@code (from, limit]} at which other input is absent than at {@code from}, or {@code
     * limit}. A bucket ends there, because it has one list of missing input, by which consumers choose between versions.
     */
    default long findAbsenceChange(long from, long limit) {
        return limit;
    }

    /** Returns a grid such that the time of every input row is 1 ns before one of its times. */
    default TimeGrid getRowGrid() {
        return TimeGrid.FINEST;
    }

    /** Returns the lineage of each channel in a span that ends by {@link #findAbsenceChange}. */
    default List<ChannelLineage> listLineages(long from, long to) {
        return List.of();
    }

    /** Returns the latest reset, or null. Only lanes whose output is tentative apply it. */
    default @Nullable LineageReset findReset() {
        return null;
    }

    /** Returns the rows of a span from a batch that {@link #read} has passed. It may be called on another thread. */
    default Batch selectRows(Batch rows, long from, long to) {
        return rows;
    }

    /** Passes the best known rows of {@code [from, to)} and their ports to {@code sink}, and returns what keeps them from being stable. */
    List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink);

    /** Returns whether a producing stage has missed a deadline, and none of its replicas is reachable. */
    default boolean hasUnreachableStage() {
        return false;
    }
}

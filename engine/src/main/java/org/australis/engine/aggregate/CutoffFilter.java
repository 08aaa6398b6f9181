package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.engine.operator.SelectionReader;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;
import org.jspecify.annotations.Nullable;

/**
 * Spares the FINAL phase of a tumbling window most groups that have no value beyond a {@link AggregateCall#cutoff}. All
 * partial states of a window have one result time, so they arrive between the same two boundaries. The filter holds them
 * until the second, and passes on all states of each key whose hash matches that of a state with such a value.
 */
final class CutoffFilter {
    /** Bounds the share of the other keys that pass. */
    private static final int FLAGS_PER_KEY = 64;

    private static final int MAX_FLAG_COUNT = 1 << 20;

    private final List<Integer> keys;
    private final int extremumColumn;

    /** The input of the current step. It is not counted as state, because the step's caller holds it as long. */
    private final List<Batch> pendingStates = new ArrayList<>();

    private CutoffFilter(List<Integer> keys, int extremumColumn) {
        this.keys = keys;
        this.extremumColumn = extremumColumn;
    }

    /** Returns a filter for the input of {@code node}, or null if none applies. */
    static @Nullable CutoffFilter tryCreate(PlanNode.WindowAggregate node, Aggregation aggregation) {
        if (!aggregation.inputIsPartial() || node.slide() != node.size() || !(node.input() instanceof PlanNode.Input)) {
            return null;
        }
        for (int index = 0; index < aggregation.states().size(); index++) {
            if (aggregation.states().get(index).cutoff() != null) {
                return new CutoffFilter(aggregation.stateKeys(), aggregation.firstStateColumns()[index]);
            }
        }
        return null;
    }

    void addStates(Batch states) {
        pendingStates.add(states);
    }

    /** Passes the states that are needed to {@code output}, and removes all. */
    void drainStates(SelectionReader output) {
        List<Batch> statesWithValues =
                pendingStates.stream().map(this::selectStatesWithValues).toList();
        long keyCount = statesWithValues.stream().mapToLong(Batch::rowCount).sum();
        if (keyCount > 0) {
            boolean[] flags =
                    new boolean[Integer.highestOneBit((int) Math.min(FLAGS_PER_KEY * keyCount, MAX_FLAG_COUNT))];
            for (Batch states : statesWithValues) {
                for (long hash : RowHash.hashKeys(states, keys)) {
                    flags[computeFlagIndex(hash, flags)] = true;
                }
            }
            pendingStates.forEach(states -> passFlaggedStates(states, flags, output));
        }
        pendingStates.clear();
    }

    private Batch selectStatesWithValues(Batch states) {
        boolean[] nulls = states.getColumn(extremumColumn).nulls();
        if (nulls == null) {
            return states;
        }
        IntArrayList rows = new IntArrayList();
        for (int row = 0, rowCount = states.rowCount(); row < rowCount; row++) {
            if (!nulls[row]) {
                rows.add(row);
            }
        }
        return states.gather(rows.elements(), rows.size());
    }

    private void passFlaggedStates(Batch states, boolean[] flags, SelectionReader output) {
        long[] hashes = RowHash.hashKeys(states, keys);
        try (ScratchArrays scratch = new ScratchArrays(ScratchArrays.MAX_ROW_COUNT, false)) {
            int[] rows = scratch.acquireInts();
            for (int row = 0; row < hashes.length; ) {
                int count = 0;
                for (; row < hashes.length && count < ScratchArrays.MAX_ROW_COUNT; row++) {
                    if (flags[computeFlagIndex(hashes[row], flags)]) {
                        rows[count++] = row;
                    }
                }
                if (count > 0) {
                    output.acceptSelection(states, new RowSelection(rows, count));
                }
            }
        }
    }

    /** The exchange partitions rows by the low bits of the same hash. */
    private static int computeFlagIndex(long hash, boolean[] flags) {
        return (int) (hash >>> Integer.SIZE) & (flags.length - 1);
    }
}

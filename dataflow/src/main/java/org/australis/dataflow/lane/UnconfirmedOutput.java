package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.Bucket;
import org.australis.dataflow.step.EncodedBucket;
import org.australis.dataflow.step.FragmentProgram;
import org.jspecify.annotations.Nullable;

/**
 * The spans of a tentative lane's output that equal the stable output, provided that their input commits unchanged.
 *
 * <p>Invariant: no input within the lookback of a listed span was absent when the lane read it, or has changed since. The
 * owner must report each change before the input's stable frontier passes it. See models/watermark.pml.
 */
final class UnconfirmedOutput {
    /** This many of the newest spans stay apart, and older ones are merged in groups of up to this many. */
    private static final int MAX_STEP_COUNT = 32;

    /** The output of consecutive steps. {@code digests} has the digest of the rows of each output partition. */
    record Entry(long from, long to, long[] digests, int rowCount, int stepCount) {
        private Entry append(Entry next) {
            long[] sums = new long[digests.length];
            Arrays.setAll(sums, index -> digests[index] + next.digests[index]);
            return new Entry(from, next.to, sums, rowCount + next.rowCount, stepCount + next.stepCount);
        }
    }

    private final FragmentProgram program;
    /** Disjoint, and in time order. */
    private final List<Entry> entries = new ArrayList<>();
    /** Before this time, the lane's output depends on input that has changed since it was read. */
    private long exactFrom = Timestamps.BEGINNING;

    UnconfirmedOutput(FragmentProgram program) {
        this.program = program;
    }

    /** Records the next output of the tentative lane. */
    void recordOutput(EncodedBucket output) {
        Bucket bucket = output.bucket();
        if (!bucket.isComplete() || bucket.from() < exactFrom) {
            return;
        }
        entries.add(new Entry(
                bucket.from(), bucket.to(), output.digests(), bucket.rows().rowCount(), 1));
        int index = entries.size() - MAX_STEP_COUNT;
        if (index > 0 && canMerge(entries.get(index - 1), entries.get(index))) {
            entries.set(index - 1, entries.get(index - 1).append(entries.remove(index)));
        }
    }

    /** Records that the input in {@code [from, to)} differs from what the lane has read. */
    void recordChange(long from, long to) {
        long affectedEnd = Timestamps.add(to, program.lookback());
        exactFrom = Math.max(exactFrom, affectedEnd);
        int end = 0;
        while (end < entries.size() && entries.get(end).from() < affectedEnd) {
            end++;
        }
        entries.subList(0, end).removeIf(entry -> entry.to() > from);
    }

    /** Forgets the spans that begin before {@code time}, and returns the first of the others. */
    @Nullable
    Entry findFirstFrom(long time) {
        while (!entries.isEmpty() && entries.getFirst().from() < time) {
            entries.removeFirst();
        }
        return entries.isEmpty() ? null : entries.getFirst();
    }

    void removeFirst() {
        entries.removeFirst();
    }

    private boolean canMerge(Entry first, Entry second) {
        return first.to() == second.from()
                && first.stepCount() + second.stepCount() <= MAX_STEP_COUNT
                && first.rowCount() + second.rowCount() <= program.stepRowCount();
    }
}

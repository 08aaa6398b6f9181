package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.jspecify.annotations.Nullable;

/**
 * The spans of tentative output that equal the stable output, provided that the sessions of their input vouch for it. No input
 * within the lookback of a listed span was absent when its lane read it.
 */
final class ConfirmableOutput {
    /** This many of the newest spans stay apart, and older ones are merged in groups of up to this many. */
    private static final int MAX_STEP_COUNT = 32;

    /**
     * The output of consecutive steps of one lane.
     *
     * @param digests the digest of the rows of each output partition
     * @param sources where the input within their lookback came from
     * @param finalState forks the operators at {@code to} of a lane that is not in the {@link LaneSet}, or returns null
     */
    record Entry(
            int laneNumber,
            long from,
            long to,
            long[] digests,
            List<ProvenanceLog.Entry> sources,
            ErrorCounts errors,
            int rowCount,
            int stepCount,
            Supplier<@Nullable Pipeline> finalState) {
        boolean isVouched() {
            return sources.stream().allMatch(source -> source.isVouched(to));
        }

        private boolean canBeVouched() {
            return sources.stream().allMatch(source -> source.canBeVouched(to));
        }

        private Entry append(Entry next) {
            long[] sums = new long[digests.length];
            Arrays.setAll(sums, index -> digests[index] + next.digests[index]);
            return new Entry(
                    laneNumber,
                    from,
                    next.to,
                    sums,
                    sources,
                    errors.add(next.errors),
                    rowCount + next.rowCount,
                    stepCount + next.stepCount,
                    next.finalState);
        }
    }

    private final int maxRowCount;

    /** Disjoint, and in time order. */
    private final List<Entry> entries = new ArrayList<>();

    ConfirmableOutput(int maxRowCount) {
        this.maxRowCount = maxRowCount;
    }

    /** Ignores an entry that overlaps a listed one. */
    void addEntry(Entry entry) {
        int index = entries.size();
        while (index > 0 && entries.get(index - 1).from() >= entry.to()) {
            index--;
        }
        if (index > 0 && entries.get(index - 1).to() > entry.from()) {
            return;
        }
        entries.add(index, entry);
        index -= MAX_STEP_COUNT;
        if (index > 0 && canMerge(entries.get(index - 1), entries.get(index))) {
            entries.set(index - 1, entries.get(index - 1).append(entries.remove(index)));
        }
    }

    /** Forgets the leading spans that begin before {@code time} or can never be confirmed, and returns the first of the others. */
    @Nullable
    Entry findFirstFrom(long time) {
        while (!entries.isEmpty()
                && (entries.getFirst().from() < time || !entries.getFirst().canBeVouched())) {
            entries.removeFirst();
        }
        return entries.isEmpty() ? null : entries.getFirst();
    }

    /**
     * Forgets each leading run of adjacent spans that is shorter than {@code minDuration} and that a span which cannot be confirmed follows.
     * The last run counts as followed by one if it ends before {@code minLastEnd}.
     */
    void discardShortRuns(long minDuration, long minLastEnd) {
        while (!entries.isEmpty()) {
            long minEnd = Timestamps.add(entries.getFirst().from(), minDuration);
            int count = 0;
            long end = entries.getFirst().from();
            while (count < entries.size()
                    && end < minEnd
                    && entries.get(count).from() == end
                    && entries.get(count).canBeVouched()) {
                end = entries.get(count++).to();
            }
            if (end >= minEnd || (count == entries.size() && end >= minLastEnd)) {
                return;
            }
            entries.subList(0, Math.max(1, count)).clear();
        }
    }

    boolean startsAfter(long time) {
        return entries.isEmpty() || entries.getFirst().from() > time;
    }

    void removeFirst() {
        entries.removeFirst();
    }

    /** Forgets the spans that end after {@code time}. */
    void discardAfter(long time) {
        entries.removeIf(entry -> entry.to() > time);
    }

    private boolean canMerge(Entry first, Entry second) {
        return first.to() == second.from()
                && first.laneNumber() == second.laneNumber()
                && first.sources().equals(second.sources())
                && first.stepCount() + second.stepCount() <= MAX_STEP_COUNT
                && first.rowCount() + second.rowCount() <= maxRowCount;
    }
}

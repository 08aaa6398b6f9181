package org.australis.ingest.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.australis.core.time.Span;
import org.australis.ingest.log.StreamSet;

/**
 * A mutable value per stream. Consecutive streams with equal values share one, as a <em>run</em>. The streams of a source
 * advance together, so the cost of a segment does not depend on their number.
 */
public final class StreamRuns<T extends StreamRuns.Value<T>> {
    /** The value of a run. */
    public interface Value<T> {
        T createCopy();

        boolean hasEqualState(T other);
    }

    private static final class Run<T> {
        private final T value;
        private int start;
        private int end;

        Run(T value, int start, int end) {
            this.value = value;
            this.start = start;
            this.end = end;
        }
    }

    private final List<Run<T>> runsByStream = new ArrayList<>();

    public int getStreamCount() {
        return runsByStream.size();
    }

    public void addStream(T value) {
        int index = runsByStream.size();
        runsByStream.add(new Run<>(value, index, index + 1));
        mergeRunsAt(index);
    }

    /** Returns the value of a stream. Do not change it, or keep it across {@link #updateValues}. */
    public T getValue(int stream) {
        return runsByStream.get(stream).value;
    }

    /** Returns the index after the last stream of the run of {@code stream}. */
    public int getRunEnd(int stream) {
        return runsByStream.get(stream).end;
    }

    /** Applies {@code action} to the values of {@code streams}, and of no others. */
    public void updateValues(StreamSet streams, Consumer<T> action) {
        int end = 0;
        for (int start = streams.nextSetBit(0); start >= 0; start = streams.nextSetBit(end)) {
            end = streams.nextClearBit(start);
            splitRunAt(start);
            splitRunAt(end);
            for (int index = start; index < end; index = getRunEnd(index)) {
                action.accept(getValue(index));
                // Runs that are updated apart would only be split again.
                if (index > start) {
                    mergeRunsAt(index);
                }
            }
        }
    }

    /** Returns those of {@code streams} whose values satisfy {@code condition}. */
    public StreamSet selectStreams(StreamSet streams, Predicate<T> condition) {
        StreamSet result = new StreamSet();
        for (int index = streams.nextSetBit(0); index >= 0; index = streams.nextSetBit(getRunEnd(index))) {
            if (condition.test(getValue(index))) {
                result.set(index, getRunEnd(index));
            }
        }
        result.and(streams);
        return result;
    }

    /** Returns whether the value of one of {@code streams} satisfies {@code condition}. */
    public boolean hasMatch(StreamSet streams, Predicate<T> condition) {
        for (int index = streams.nextSetBit(0); index >= 0; index = streams.nextSetBit(getRunEnd(index))) {
            if (condition.test(getValue(index))) {
                return true;
            }
        }
        return false;
    }

    /** Like {@link StreamSpan#collect}, with one call of {@code spanFinder} per run. */
    public List<StreamSpan> collectSpans(StreamSet streams, Function<T, List<Span>> spanFinder) {
        return StreamSpan.collectRuns(
                streams,
                index -> Math.min(getRunEnd(index), streams.nextClearBit(index)),
                index -> spanFinder.apply(getValue(index)));
    }

    private void splitRunAt(int index) {
        if (index < runsByStream.size() && runsByStream.get(index).start < index) {
            Run<T> run = runsByStream.get(index);
            if (index - run.start < run.end - index) {
                assignRun(new Run<>(run.value.createCopy(), run.start, index), run.start, index);
                run.start = index;
            } else {
                assignRun(new Run<>(run.value.createCopy(), index, run.end), index, run.end);
                run.end = index;
            }
        }
    }

    /** A run must begin at {@code index}. The shorter run is reassigned, as in a split. */
    private void mergeRunsAt(int index) {
        if (index > 0 && getValue(index - 1).hasEqualState(getValue(index))) {
            Run<T> left = runsByStream.get(index - 1);
            Run<T> right = runsByStream.get(index);
            if (index - left.start < right.end - index) {
                assignRun(right, left.start, index);
                right.start = left.start;
            } else {
                assignRun(left, index, right.end);
                left.end = right.end;
            }
        }
    }

    private void assignRun(Run<T> run, int start, int end) {
        for (int index = start; index < end; index++) {
            runsByStream.set(index, run);
        }
    }
}

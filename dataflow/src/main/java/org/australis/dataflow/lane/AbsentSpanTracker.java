package org.australis.dataflow.lane;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.AbsentSpans;
import org.australis.protocol.feed.MissingInput;

/**
 * Computes the {@link AbsentSpans} of a lane's output. The label of an input segment counts only for the event times that affect
 * the rows that were read from it, because its neighbors can belong to versions over other input.
 */
final class AbsentSpanTracker {
    private record Key(String table, String region, String fragment, String spanKey) {
        Key(MissingInput entry, String spanKey) {
            this(entry.table(), entry.region(), entry.fragment(), spanKey);
        }
    }

    /**
     * The absence of one site or fragment.
     *
     * @param closed what the steps before {@code closedEnd} lacked
     * @param input the spans in the labels of all steps from {@code inputFrom} on
     * @param output the union of both. It remains the same object until that changes for some future result.
     */
    private record History(AbsentSpans closed, long closedEnd, AbsentSpans input, long inputFrom, AbsentSpans output) {
        static final History EMPTY = new History(
                AbsentSpans.EMPTY, Timestamps.BEGINNING, AbsentSpans.EMPTY, Timestamps.BEGINNING, AbsentSpans.EMPTY);
    }

    private final String fragmentName;
    private final long lookback;
    private final Map<Key, History> histories = new HashMap<>();

    /** {@code fragmentName} is empty for a scan. */
    AbsentSpanTracker(String fragmentName, long lookback) {
        this.fragmentName = fragmentName;
        this.lookback = lookback;
    }

    void addAll(AbsentSpanTracker other) {
        histories.putAll(other.histories);
    }

    /** Records that the steps from {@code from} on lack {@code absent}. {@code grid} is {@link FragmentInput#getRowGrid}. */
    void recordChange(List<MissingInput> absent, long from, TimeGrid grid) {
        Map<Key, AbsentSpans> inputs = new HashMap<>();
        for (MissingInput entry : absent) {
            for (String spanKey : entry.listSpanKeys()) {
                inputs.merge(
                        new Key(entry, spanKey),
                        entry.spans().getOrDefault(spanKey, AbsentSpans.ALL_TIMES),
                        AbsentSpans::extendOver);
            }
        }
        inputs.keySet().forEach(key -> histories.putIfAbsent(key, History.EMPTY));
        histories.replaceAll((key, history) -> {
            AbsentSpans input = inputs.getOrDefault(key, AbsentSpans.EMPTY);
            return input.equals(history.input()) ? history : replaceInput(history, input, from, grid);
        });
    }

    /** Returns {@code entry} with the spans of each of its sites, or of its fragment. */
    MissingInput attachSpans(MissingInput entry) {
        return entry.withComputedSpans(spanKey ->
                histories.getOrDefault(new Key(entry, spanKey), History.EMPTY).output());
    }

    private History replaceInput(History history, AbsentSpans input, long from, TimeGrid grid) {
        AbsentSpans closed = history.closed();
        long closedEnd = history.closedEnd();
        if (!history.input().parts().isEmpty() && grid.roundDown(from) > history.inputFrom()) {
            closedEnd = grid.roundDown(from);
            closed = closed.extendOver(
                    convertInput(history.input(), history.inputFrom(), grid).clipEnd(closedEnd));
        }
        closed = Timestamps.add(closedEnd, lookback) <= from ? AbsentSpans.EMPTY : closed.clipStart(from);
        AbsentSpans output = closed.extendOver(convertInput(input, from, grid));
        return new History(
                closed,
                closedEnd,
                input,
                from,
                output.isEquivalentFrom(history.output(), from) ? history.output() : output);
    }

    /** Returns how the input rows from {@code from} on, whose label has {@code input}, affect the output. */
    private AbsentSpans convertInput(AbsentSpans input, long from, TimeGrid grid) {
        return input.clipStart(Timestamps.add(grid.roundDown(from), grid.width() - 1))
                .addConsumer(fragmentName, lookback);
    }
}

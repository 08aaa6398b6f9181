package org.australis.engine.aggregate;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PartialAggregateLayout;
import org.australis.engine.plan.PartialAggregateLayout.State;
import org.australis.engine.plan.SortKey;
import org.australis.engine.state.KeyTable;

/**
 * What all tables of one operator have in common, computed once so that a new table is cheap.
 *
 * @param stateKeys the key columns of a state batch
 * @param firstStateColumns the first column of each state in a state batch
 * @param statesByCall the indexes of the {@linkplain PartialAggregateLayout#listCallStates states} of each call
 * @param inputColumns the keys and arguments, each once
 * @param hasFixedWidthInput whether none of {@code inputColumns} holds byte strings
 * @param inputIsPartial whether the operator's input is state batches
 */
record Aggregation(
        List<Integer> keys,
        List<PhysicalType> keyTypes,
        List<AggregateCall> calls,
        List<State> states,
        List<Integer> stateKeys,
        int[] firstStateColumns,
        List<int[]> statesByCall,
        int[] inputColumns,
        boolean hasFixedWidthInput,
        boolean inputIsPartial) {

    static Aggregation create(Schema input, List<Integer> keys, List<AggregateCall> calls, boolean inputIsPartial) {
        List<State> states = PartialAggregateLayout.listStates(calls);
        int[] firstStateColumns = new int[states.size()];
        int columnCount = 1 + keys.size();
        for (int index = 0; index < states.size(); index++) {
            firstStateColumns[index] = columnCount;
            columnCount += states.get(index).listFields().size();
        }
        if (inputIsPartial && input.size() != columnCount) {
            throw new IllegalArgumentException(
                    "a FINAL aggregation of " + calls + " needs " + columnCount + " input columns, but has " + input);
        }
        List<Integer> stateKeys = IntStream.rangeClosed(1, keys.size()).boxed().toList();
        int[] inputColumns = IntStream.concat(
                        keys.stream().mapToInt(Integer::intValue),
                        states.stream()
                                .flatMapToInt(state -> IntStream.concat(
                                        IntStream.of(state.argument()),
                                        state.order().stream().mapToInt(SortKey::column))))
                .filter(column -> column >= 0)
                .distinct()
                .toArray();
        return new Aggregation(
                keys,
                KeyTable.listTypes(input, keys),
                calls,
                states,
                stateKeys,
                firstStateColumns,
                calls.stream()
                        .map(call -> PartialAggregateLayout.listCallStates(call).stream()
                                .mapToInt(states::indexOf)
                                .toArray())
                        .toList(),
                inputColumns,
                IntStream.of(inputColumns)
                        .noneMatch(column ->
                                !inputIsPartial && input.getType(column).physicalType() == PhysicalType.BYTES),
                inputIsPartial);
    }

    /** Returns the column of a state batch that is NULL unless the group has a value beyond an {@link AggregateCall#cutoff}, or -1. */
    int findCutoffColumn() {
        int state = findCutoffState();
        return state < 0 ? -1 : firstStateColumns[state];
    }

    /** Returns the index of the state in {@link #findCutoffColumn}, or -1. */
    int findCutoffState() {
        for (int index = 0; index < states.size(); index++) {
            if (states.get(index).cutoff() != null) {
                return index;
            }
        }
        return -1;
    }
}

package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PartialAggregateLayout;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.australis.engine.store.StoreLayout;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of each key over all of its rows so far. A {@link Step} reads the entries of its own keys, and appends the new ones.
 *
 * <p>A key restarts at a row that is more than {@code stateTtl} after its previous one. Its entry has the key, the time of its last
 * restart and the state columns. A DISTINCT call is a plain call on a copy of its argument in which each repeated value is NULL. For
 * that, each pair of a key and a value has an entry, with the time of the value's first row since the restart. A key that never
 * restarts needs those at any age, so they do not expire.
 */
final class RunningGroups {
    private final Program program;
    private final KeyedStore states;
    private final List<KeyedStore> distinctValues;

    /**
     * What the instances of one operator share.
     *
     * @param aggregation reads the copy of {@code distinctArguments[i]} as the i-th column after those of {@code input}
     */
    record Program(Schema input, Aggregation aggregation, List<Integer> distinctArguments, long stateTtl) {
        static Program create(Schema input, List<Integer> keys, List<AggregateCall> calls, long stateTtl) {
            List<Integer> arguments = calls.stream()
                    .filter(AggregateCall::distinct)
                    .map(AggregateCall::argument)
                    .distinct()
                    .toList();
            List<AggregateCall> plainCalls = calls.stream()
                    .map(call -> call.distinct()
                            ? new AggregateCall(
                                    call.kind(),
                                    input.size() + arguments.indexOf(call.argument()),
                                    call.argumentType(),
                                    false,
                                    call.result(),
                                    call.order())
                            : call)
                    .toList();
            Schema extended = input.append(input.select(arguments).fields());
            return new Program(input, Aggregation.create(extended, keys, plainCalls, false), arguments, stateTtl);
        }

        List<Integer> listPairColumns(int argument) {
            return Stream.concat(aggregation.keys().stream(), Stream.of(argument))
                    .toList();
        }
    }

    RunningGroups(Program program, @Nullable StoreFiles files) {
        this.program = program;
        Aggregation aggregation = program.aggregation();
        Schema stateSchema = program.input()
                .select(aggregation.keys())
                .append(List.of(PlanNode.RESULT_TIME_FIELD))
                .append(PartialAggregateLayout.listStateFields(aggregation.calls()));
        states = createStore(stateSchema, aggregation.keys().size(), program.stateTtl(), files);
        distinctValues = program.distinctArguments().stream()
                .map(argument -> program.input().select(program.listPairColumns(argument)))
                .map(pairSchema -> createStore(pairSchema, pairSchema.size(), Timestamps.END, files))
                .toList();
    }

    private RunningGroups(RunningGroups source) {
        program = source.program;
        states = source.states.fork();
        distinctValues = source.distinctValues.stream().map(KeyedStore::fork).toList();
    }

    RunningGroups fork() {
        return new RunningGroups(this);
    }

    /** Begins a step over a non-empty batch whose times are ascending, and later than those of all earlier steps. */
    Step beginStep(Batch rows) {
        return new Step(rows);
    }

    /** Call it at each boundary. No later row has a time below {@code timeLimit}. */
    void expireEntries(long timeLimit) {
        states.expireBefore(Timestamps.subtract(timeLimit, program.stateTtl()));
        distinctValues.forEach(store -> store.expireBefore(Timestamps.BEGINNING));
    }

    List<KeyedStore> listStores() {
        return Stream.concat(Stream.of(states), distinctValues.stream()).toList();
    }

    long estimateBytes() {
        long total = states.estimateHeapBytes();
        for (KeyedStore store : distinctValues) {
            total += store.estimateHeapBytes();
        }
        return total;
    }

    private static KeyedStore createStore(
            Schema schema, int keyColumnCount, long retention, @Nullable StoreFiles files) {
        return new KeyedStore(
                new StoreLayout(StoreLayout.listTypes(schema), listLeadingColumns(keyColumnCount), -1, 1, retention),
                StoreFiles.selectForLookback(files, retention));
    }

    /** Reads the entry of each of {@code keys}. A hot key is in many rows, so this is cheaper than a read of the rows. */
    private static Batch readEntries(KeyedStore store, KeyTable keys, int keyColumnCount) {
        return store.readHistory(keys.buildBatch(), listLeadingColumns(keyColumnCount), Timestamps.BEGINNING);
    }

    private static List<Integer> listLeadingColumns(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static int[] assignEntryIds(KeyTable keys, Batch entries, int keyColumnCount) {
        return entries.isEmpty() ? new int[0] : keys.assignIds(entries, listLeadingColumns(keyColumnCount));
    }

    /** The aggregates of the keys of one batch. A group is a key between two restarts. The caller adds each row once, in order. */
    final class Step {
        private final Aggregation aggregation = program.aggregation();
        private final KeyTable keys = new KeyTable(aggregation.keyTypes(), 0);
        private final int[] keyIds;
        private final int[] groupsByRow;
        private final int[] lastGroupsByKey;
        private final long[] lastTimesByKey;
        private final LongArrayList restartTimesByGroup = new LongArrayList();
        private final Batch rows;
        private final Accumulator[] accumulators;
        private final GroupedRows singleRow = new GroupedRows(new int[1], new int[1], 1);

        private Step(Batch input) {
            keyIds = keys.assignIds(input, aggregation.keys());
            Batch history = readEntries(states, keys, aggregation.keys().size());
            int[] historyIds = assignEntryIds(keys, history, aggregation.keys().size());
            lastGroupsByKey = new int[keys.size()];
            lastTimesByKey = BatchChunks.repeatTime(Timestamps.BEGINNING, keys.size());
            for (int row = 0; row < historyIds.length; row++) {
                lastGroupsByKey[historyIds[row]] = row;
                lastTimesByKey[historyIds[row]] = history.times()[row];
                restartTimesByGroup.add(history.getLongs(aggregation.keys().size())[row]);
            }
            groupsByRow = assignGroups(input.times());
            int columnCount = input.columns().length;
            Column[] columns = Arrays.copyOf(input.columns(), columnCount + distinctValues.size());
            for (int index = 0; index < distinctValues.size(); index++) {
                columns[columnCount + index] =
                        maskRepeatedValues(input, program.distinctArguments().get(index), distinctValues.get(index));
            }
            rows = new Batch(input.rowCount(), input.times(), columns);
            accumulators =
                    aggregation.states().stream().map(Accumulator::create).toArray(Accumulator[]::new);
            int[] historyRows = IntStream.range(0, history.rowCount()).toArray();
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index].resize(restartTimesByGroup.size());
                if (!history.isEmpty()) {
                    accumulators[index].mergeStates(
                            new GroupedRows(historyRows, historyRows, historyRows.length),
                            history,
                            aggregation.firstStateColumns()[index]);
                }
            }
        }

        private int[] assignGroups(long[] times) {
            int[] groups = new int[keyIds.length];
            for (int row = 0; row < groups.length; row++) {
                int key = keyIds[row];
                if (times[row] > Timestamps.add(lastTimesByKey[key], program.stateTtl())) {
                    lastGroupsByKey[key] = restartTimesByGroup.size();
                    restartTimesByGroup.add(times[row]);
                }
                lastTimesByKey[key] = times[row];
                groups[row] = lastGroupsByKey[key];
            }
            return groups;
        }

        private Column maskRepeatedValues(Batch input, int argument, KeyedStore entries) {
            List<Integer> pairColumns = program.listPairColumns(argument);
            KeyTable pairs = new KeyTable(KeyTable.listTypes(program.input(), pairColumns), 0);
            int[] pairIds = pairs.assignIds(input, pairColumns);
            Batch history = readEntries(entries, pairs, pairColumns.size());
            long[] firstTimes = BatchChunks.repeatTime(Timestamps.BEGINNING, pairs.size());
            int[] historyIds = assignEntryIds(pairs, history, pairColumns.size());
            for (int row = 0; row < historyIds.length; row++) {
                firstTimes[historyIds[row]] = history.times()[row];
            }
            Column values = input.getColumn(argument);
            ColumnBuilder masked = new ColumnBuilder(values.physicalType(), input.rowCount());
            int[] firstRows = new int[pairs.size()];
            Arrays.fill(firstRows, -1);
            for (int row = 0; row < pairIds.length; row++) {
                if (!values.isNull(row) && firstTimes[pairIds[row]] < restartTimesByGroup.getLong(groupsByRow[row])) {
                    firstTimes[pairIds[row]] = input.times()[row];
                    firstRows[pairIds[row]] = row;
                    masked.appendRow(values, row);
                } else {
                    masked.appendNull();
                }
            }
            int[] newRows = IntStream.of(firstRows).filter(row -> row >= 0).toArray();
            entries.append(input.selectColumns(pairColumns).gather(newRows, newRows.length));
            return masked.build();
        }

        /** Returns the index of a row's key in {@link #buildKeys}. */
        int getKeyId(int row) {
            return keyIds[row];
        }

        /** Returns each key once, with the time of its last row. */
        Batch buildKeys() {
            return new Batch(keys.size(), lastTimesByKey, keys.buildBatch().columns());
        }

        void addRow(int row) {
            singleRow.rows()[0] = row;
            singleRow.groups()[0] = groupsByRow[row];
            for (int index = 0; index < accumulators.length; index++) {
                accumulators[index].addValues(
                        singleRow, rows, aggregation.states().get(index).argument());
            }
        }

        /** Appends the current result of each call for the group of {@code row}, and returns the number of overflows. */
        int appendResults(int row, List<ColumnBuilder> results) {
            int errorCount = 0;
            for (int call = 0; call < results.size(); call++) {
                errorCount += appendResult(
                        aggregation.calls().get(call),
                        aggregation.statesByCall().get(call),
                        groupsByRow[row],
                        results.get(call));
            }
            return errorCount;
        }

        private int appendResult(AggregateCall call, int[] stateIndexes, int group, ColumnBuilder result) {
            Accumulator first = accumulators[stateIndexes[0]];
            if (first instanceof CountAccumulator rowCounts) {
                long valueCount = rowCounts.getCount(group)
                        - (call.argument() < 0
                                ? 0
                                : ((CountAccumulator) accumulators[stateIndexes[1]]).getCount(group));
                if (call.kind() != AggregateCall.Kind.COUNT) {
                    return ((SumAccumulator) accumulators[stateIndexes[2]])
                            .appendResult(call, group, valueCount, result);
                }
                result.appendLong(valueCount);
            } else {
                ((ResultAccumulator) first).appendResult(call, group, result);
            }
            return 0;
        }

        /** Stores the states, after all rows have been added. */
        void commit() {
            int groupCount = restartTimesByGroup.size();
            List<Column> columns = new ArrayList<>(List.of(buildKeys().columns()));
            columns.add(new Column.Longs(restartTimesByGroup.elements(), null).gather(lastGroupsByKey, keys.size()));
            for (Accumulator accumulator : accumulators) {
                accumulator
                        .exportStates(groupCount)
                        .forEach(state -> columns.add(state.gather(lastGroupsByKey, keys.size())));
            }
            states.append(new Batch(keys.size(), lastTimesByKey, columns.toArray(Column[]::new)));
        }
    }
}

package org.australis.engine.plan;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.PhysicalType;
import org.jspecify.annotations.Nullable;

/**
 * The columns in which a PARTIAL aggregation passes its state to the FINAL one. Calls on the same argument share
 * states, so both phases must be given the same calls. The columns for rare cases are constant otherwise, and a
 * constant integer column or a column of empty byte strings takes no space per row in encoded form.
 */
public final class PartialAggregateLayout {
    /** The number of rows of a group. Every count, sum and average that is not DISTINCT shares it. */
    public static final State ROW_COUNT = new State(StateKind.ROW_COUNT, -1, PhysicalType.LONG, List.of(), null);

    private PartialAggregateLayout() {}

    /** What a state holds for each group. */
    public enum StateKind {
        ROW_COUNT,
        NULL_COUNT,
        SUM,
        MIN,
        MAX,
        DISTINCT_VALUES,
        /** The sum of the values, and of the high and low parts of their squares. */
        MOMENTS,
        /** The first non-null value in the order of the state. */
        FIRST_VALUE,
        SORTED_VALUES,
        /** The count, the sums of two columns, and those of the high and low parts of their squares and their product. */
        COMOMENTS,
        ALL_DOUBLES
    }

    /** One state over the input column {@code argument}. The other components are as in {@link AggregateCall}. */
    public record State(
            StateKind kind,
            int argument,
            PhysicalType argumentType,
            List<SortKey> order,
            @Nullable Double cutoff) {
        public static State of(StateKind kind, AggregateCall call) {
            return new State(kind, call.argument(), call.argumentType().physicalType(), call.order(), call.cutoff());
        }

        public List<Field> listFields() {
            String name = kind.name().toLowerCase(Locale.ROOT) + (argument < 0 ? "" : "_" + argument);
            return switch (kind) {
                case ROW_COUNT, NULL_COUNT -> List.of(new Field(name, DataType.BIGINT));
                case SUM ->
                    switch (argumentType) {
                        case INT, LONG ->
                            List.of(new Field(name, DataType.BIGINT), new Field(name + "_carry", DataType.BIGINT));
                        case DOUBLE -> listDoubleSumFields(name);
                        case BYTES -> List.of(new Field(name, DataType.BINARY));
                    };
                case MIN, MAX -> List.of(new Field(name, getStorageType().withNullable(true)));
                case DISTINCT_VALUES, SORTED_VALUES, ALL_DOUBLES -> List.of(new Field(name, DataType.BINARY));
                case FIRST_VALUE -> List.of(new Field(name, DataType.BINARY.withNullable(true)));
                case COMOMENTS ->
                    Stream.concat(
                                    Stream.of(new Field(name + "_count", DataType.BIGINT)),
                                    Stream.of(
                                                    "_y",
                                                    "_x",
                                                    "_high_yy",
                                                    "_low_yy",
                                                    "_high_xx",
                                                    "_low_xx",
                                                    "_high_xy",
                                                    "_low_xy")
                                            .flatMap(suffix -> listDoubleSumFields(name + suffix).stream()))
                            .toList();
                case MOMENTS ->
                    Stream.of("_sum", "_high_squares", "_low_squares")
                            .flatMap(suffix -> listDoubleSumFields(name + suffix).stream())
                            .toList();
            };
        }

        private static List<Field> listDoubleSumFields(String name) {
            return List.of(
                    new Field(name, DataType.DOUBLE),
                    new Field(name + "_low_bits", DataType.BIGINT),
                    new Field(name + "_overflow", DataType.BINARY));
        }

        private DataType getStorageType() {
            return switch (argumentType) {
                case INT -> DataType.INT;
                case LONG -> DataType.BIGINT;
                case DOUBLE -> DataType.DOUBLE;
                case BYTES -> DataType.BINARY;
            };
        }
    }

    public static List<Field> listStateFields(List<AggregateCall> calls) {
        return listStates(calls).stream()
                .flatMap(state -> state.listFields().stream())
                .toList();
    }

    /** Lists the states that {@code calls} need, each once, in column order. */
    public static List<State> listStates(List<AggregateCall> calls) {
        return calls.stream()
                .flatMap(call -> listCallStates(call).stream())
                .distinct()
                .toList();
    }

    /** Lists the states from which one call's result is computed. */
    public static List<State> listCallStates(AggregateCall call) {
        State distinctValues = State.of(StateKind.DISTINCT_VALUES, call);
        State nullCount = State.of(StateKind.NULL_COUNT, call);
        return switch (call.kind()) {
            case MIN -> List.of(State.of(StateKind.MIN, call));
            case MAX -> List.of(State.of(StateKind.MAX, call));
            case COUNT -> {
                if (call.argument() < 0) {
                    yield List.of(ROW_COUNT);
                }
                yield call.distinct() ? List.of(distinctValues) : List.of(ROW_COUNT, nullCount);
            }
            case ARG_MIN, ARG_MAX -> List.of(State.of(StateKind.FIRST_VALUE, call));
            case PERCENTILE_CONT, PERCENTILE_DISC -> List.of(State.of(StateKind.ALL_DOUBLES, call));
            case COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 ->
                List.of(State.of(StateKind.COMOMENTS, call));
            case ARRAY_AGG -> List.of(State.of(StateKind.SORTED_VALUES, call));
            case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP ->
                call.distinct()
                        ? List.of(distinctValues)
                        : List.of(ROW_COUNT, nullCount, State.of(StateKind.MOMENTS, call));
            case SUM, AVG ->
                call.distinct()
                        ? List.of(distinctValues)
                        : List.of(ROW_COUNT, nullCount, State.of(StateKind.SUM, call));
        };
    }
}

package org.australis.engine.expression;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.selection.ColumnRange;
import org.australis.core.selection.RangeFilter;
import org.australis.engine.expression.function.Comparisons;
import org.australis.engine.expression.function.Text;
import org.jspecify.annotations.Nullable;

/** Derives the column ranges outside which a condition is not true. The condition must be unable to fail. */
final class RangeAnalysis {
    /** The functions that are monotonic in one argument while the others are constant. */
    private static final Set<String> MONOTONIC_FUNCTIONS = Set.of("convertToDouble", "compareScaled");

    private final int columnCount;

    /** Columns from index {@code columnCount} on get no range. */
    RangeAnalysis(int columnCount) {
        this.columnCount = columnCount;
    }

    RangeFilter deriveFilter(Term condition) {
        return switch (condition) {
            case Term.Control control
            when control.kind() == Term.Control.Kind.AND ->
                control.arguments().stream()
                        .map(this::deriveFilter)
                        .reduce(RangeFilter.ALL_ROWS, RangeFilter::intersect);
            case Term.Control control
            when control.kind() == Term.Control.Kind.OR ->
                RangeFilter.uniteFilters(
                        control.arguments().stream().map(this::deriveFilter).toList());
            case Term.Invoke call
            when call.method().getDeclaringClass() == Comparisons.class -> analyzeComparison(call);
            default -> RangeFilter.ALL_ROWS;
        };
    }

    private RangeFilter analyzeComparison(Term.Invoke call) {
        Term variable = findOnlyVariable(call);
        if (variable == null) {
            return RangeFilter.ALL_ROWS;
        }
        Term left = call.arguments().getFirst();
        Term right = call.arguments().getLast();
        Object constant = ((Term.Constant) (left instanceof Term.Constant ? left : right)).value();
        return switch (call.method().getName()) {
            case "isLess", "isLessOrEqual" -> analyzeInequality(call, variable);
            case "isEqual" ->
                constant instanceof Text
                        ? analyzeMembership(variable, Set.of(constant))
                        : deriveFilter(createLessOrEqual(left, right))
                                .intersect(deriveFilter(createLessOrEqual(right, left)));
            case "isMember" -> analyzeMembership(variable, constant);
            default -> RangeFilter.ALL_ROWS;
        };
    }

    private static Term createLessOrEqual(Term smaller, Term larger) {
        return Terms.createCall(Comparisons.class, "isLessOrEqual", smaller, larger);
    }

    /** Finds the bound by bisection, so that rounding, scales and signed zeros are exactly those of the evaluation. */
    private RangeFilter analyzeInequality(Term.Invoke inequality, Term variable) {
        Term.Input input = findMonotonicInput(variable);
        if (input == null) {
            return RangeFilter.ALL_ROWS;
        }
        LongPredicate passes = key -> (Boolean) evaluateTerm(inequality, decodeKey(input, key));
        boolean passesMinimum = passes.test(Long.MIN_VALUE);
        if (passesMinimum == passes.test(Long.MAX_VALUE)) {
            return RangeFilter.ALL_ROWS;
        }
        long low = Long.MIN_VALUE;
        long high = Long.MAX_VALUE;
        while (low + 1 < high) {
            long middle = low + ((high - low) >>> 1);
            if (passes.test(middle) == passesMinimum) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return RangeFilter.fromRange(
                passesMinimum
                        ? ColumnRange.createInterval(input.index(), Long.MIN_VALUE, low)
                        : ColumnRange.createInterval(input.index(), high, Long.MAX_VALUE));
    }

    private RangeFilter analyzeMembership(Term value, Object set) {
        Term operand =
                value instanceof Term.Invoke call && call.method().getName().equals("computeOrderKey")
                        ? call.arguments().getFirst()
                        : value;
        if (!(operand instanceof Term.Input input) || input.index() >= columnCount) {
            return RangeFilter.ALL_ROWS;
        }
        Stream<?> members = switch (set) {
            case Comparisons.DenseSet dense ->
                IntStream.range(0, dense.flags().length)
                        .filter(offset -> dense.flags()[offset] != 0)
                        .mapToObj(offset -> dense.minimum() + offset);
            case LongOpenHashSet keys -> keys.longStream().boxed();
            default -> ((Set<?>) set).stream();
        };
        return RangeFilter.uniteFilters(
                members.map(member -> createEquality(input.index(), member)).toList());
    }

    /** {@code value} is a key or a text. Bytes that are not UTF-8 get no range. */
    private static RangeFilter createEquality(int column, Object value) {
        if (value instanceof Long key) {
            return RangeFilter.fromRange(ColumnRange.createInterval(column, key, key));
        }
        return Text.encode(value.toString()).equals(value)
                ? RangeFilter.fromRange(ColumnRange.createText(column, value.toString()))
                : RangeFilter.ALL_ROWS;
    }

    /** Returns the numeric column of which {@code term} is a monotonic function, or null. */
    private Term.@Nullable Input findMonotonicInput(@Nullable Term term) {
        if (term instanceof Term.Invoke call
                && MONOTONIC_FUNCTIONS.contains(call.method().getName())) {
            return findMonotonicInput(findOnlyVariable(call));
        }
        return term instanceof Term.Input input
                        && input.index() < columnCount
                        && (input.type() == long.class || input.type() == double.class)
                ? input
                : null;
    }

    private static @Nullable Term findOnlyVariable(Term.Invoke call) {
        List<Term> variables = call.arguments().stream()
                .filter(argument -> !(argument instanceof Term.Constant))
                .toList();
        return variables.size() == 1 ? variables.getFirst() : null;
    }

    private static Object decodeKey(Term.Input input, long key) {
        if (input.type() == long.class) {
            return key;
        }
        return key > ColumnRange.encodeDouble(Double.POSITIVE_INFINITY) ? Double.NaN : ColumnRange.decodeDouble(key);
    }

    private static Object evaluateTerm(Term term, Object inputValue) {
        if (!(term instanceof Term.Invoke call)) {
            return term instanceof Term.Constant constant ? constant.value() : inputValue;
        }
        try {
            return call.method()
                    .invoke(
                            null,
                            call.arguments().stream()
                                    .map(argument -> evaluateTerm(argument, inputValue))
                                    .toArray());
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot evaluate " + call + " for " + inputValue, exception);
        }
    }
}

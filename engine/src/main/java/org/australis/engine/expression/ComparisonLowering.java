package org.australis.engine.expression;

import static org.australis.engine.expression.CastLowering.coerce;
import static org.australis.engine.expression.Terms.createCall;
import static org.australis.engine.expression.Terms.createCondition;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.Comparisons;
import org.australis.engine.expression.function.Text;
import org.australis.engine.expression.function.WideArithmetic;
import org.australis.engine.plan.ScalarFunction;

/** Lowers comparisons and IN. */
final class ComparisonLowering {
    private static final int MAX_DENSE_SET_RANGE = 1 << 14;

    private ComparisonLowering() {}

    static Term lowerComparison(ScalarFunction function, Operand left, Operand right) {
        return switch (function) {
            case EQUAL -> compare("isEqual", left, right);
            case NOT_EQUAL -> compare("isNotEqual", left, right);
            case LESS -> compare("isLess", left, right);
            case LESS_OR_EQUAL -> compare("isLessOrEqual", left, right);
            case GREATER -> compare("isLess", right, left);
            case GREATER_OR_EQUAL -> compare("isLessOrEqual", right, left);
            default ->
                createCondition(
                        Term.Control.Kind.COALESCE,
                        compare("isEqual", left, right),
                        createCondition(
                                Term.Control.Kind.AND,
                                createCondition(Term.Control.Kind.IS_NULL, left.term()),
                                createCondition(Term.Control.Kind.IS_NULL, right.term())));
        };
    }

    /** The members become one parameter, so that lists of all lengths have one shape. */
    static Term lowerIn(Operand value, List<Operand> members) {
        boolean hasDouble = value.isDouble() || members.stream().anyMatch(Operand::isDouble);
        DataType type = hasDouble ? DataType.DOUBLE : value.type();
        List<Object> keys = new ArrayList<>();
        List<Term> alternatives = new ArrayList<>();
        for (Operand member : members) {
            if ((hasDouble || member.scale() <= value.scale())
                    && createKey(member, type) instanceof Term.Constant key) {
                keys.add(key.value());
            } else {
                alternatives.add(compare("isEqual", value, member));
            }
        }
        if (!keys.isEmpty()) {
            Term key = createKey(value, type);
            alternatives.addFirst(createCall(Comparisons.class, "isMember", key, createSet(keys, key.type())));
        }
        return alternatives.size() == 1
                ? alternatives.getFirst()
                : new Term.Control(Term.Control.Kind.OR, alternatives, boolean.class);
    }

    private static Term createKey(Operand operand, DataType type) {
        Term term = coerce(operand, type.kind() == DataType.Kind.BOOLEAN ? DataType.INT : type);
        return term.type() == double.class ? createCall(Comparisons.class, "computeOrderKey", term) : term;
    }

    private static Term createSet(List<Object> keys, Class<?> keyType) {
        if (keyType == Text.class) {
            return new Term.Constant(new HashSet<>(keys), Set.class);
        }
        long[] values = keys.stream().mapToLong(Long.class::cast).sorted().toArray();
        long range = values[values.length - 1] - values[0];
        if (range < 0 || range >= MAX_DENSE_SET_RANGE) {
            return Terms.createConstant(new LongOpenHashSet(values));
        }
        byte[] flags = new byte[(int) range + 1];
        for (long value : values) {
            flags[(int) (value - values[0])] = 1;
        }
        return Terms.createConstant(new Comparisons.DenseSet(values[0], flags));
    }

    private static Term compare(String name, Operand left, Operand right) {
        if (left.isExact() && right.isExact()) {
            if (left.scale() == right.scale()) {
                return createCall(Comparisons.class, name, left.term(), right.term());
            }
            Term order = createCall(
                    Comparisons.class,
                    "compareScaled",
                    left.term(),
                    CastLowering.computePowerOfTen(right.scale()),
                    right.term(),
                    CastLowering.computePowerOfTen(left.scale()));
            return createCall(Comparisons.class, name, order, 0);
        }
        if ((left.isWideDecimal() || right.isWideDecimal()) && !left.isDouble() && !right.isDouble()) {
            Term order = createCall(
                    WideArithmetic.class,
                    "compareDecimals",
                    CastLowering.widenToDecimal(left),
                    CastLowering.widenToDecimal(right));
            return createCall(Comparisons.class, name, order, 0);
        }
        DataType type = selectCommonType(left, right);
        return createCall(Comparisons.class, name, coerce(left, type), coerce(right, type));
    }

    private static DataType selectCommonType(Operand left, Operand right) {
        if (left.isDouble() || right.isDouble()) {
            return DataType.DOUBLE;
        }
        DataType type = left.term().type() == Text.class ? right.type() : left.type();
        return type.kind() == DataType.Kind.BOOLEAN ? DataType.BIGINT : type;
    }
}

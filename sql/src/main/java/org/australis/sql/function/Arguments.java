package org.australis.sql.function;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.EvaluationException;
import org.australis.engine.expression.function.Text;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** The arguments of one call. The getters check an argument's type and apply implicit conversions. */
record Arguments(String functionName, List<Expression> values) {
    interface PatternCompiler {
        void compilePattern(Text pattern) throws EvaluationException;
    }

    int size() {
        return values.size();
    }

    Expression get(int index) {
        return values.get(index);
    }

    boolean hasKind(int index, DataType.Kind kind) {
        return values.get(index).type().kind() == kind;
    }

    /** Text is read as a DOUBLE. */
    Expression getNumber(int index) {
        return hasKind(index, DataType.Kind.VARCHAR)
                ? Types.castValue(get(index), DataType.DOUBLE)
                : require(index, Types.isNumeric(get(index).type()), "a number");
    }

    Expression getDouble(int index) {
        return Types.castValue(getNumber(index), DataType.DOUBLE);
    }

    Expression getInteger(int index) {
        return Literals.isNull(get(index))
                ? Types.castValue(get(index), DataType.INT)
                : require(index, Types.isInteger(get(index).type()), "an integer");
    }

    Expression getText(int index) {
        return getValue(index, DataType.VARCHAR);
    }

    Expression getBoolean(int index) {
        return getValue(index, DataType.BOOLEAN);
    }

    Expression getTimestamp(int index) {
        return getValue(index, DataType.TIMESTAMP);
    }

    Expression getConverted(int index, DataType type) {
        return switch (type.kind()) {
            case DOUBLE -> getDouble(index);
            case INT, BIGINT -> getInteger(index);
            default -> getValue(index, type);
        };
    }

    /** Returns a text literal that {@code compiler} accepts. */
    Expression getPattern(int index, PatternCompiler compiler) {
        String text = Literals.findText(get(index));
        Expression pattern = require(index, text != null, "a text literal");
        try {
            compiler.compilePattern(Text.encode(Objects.requireNonNull(text)));
        } catch (EvaluationException exception) {
            throw AustralisException.invalid(String.valueOf(exception.getMessage()));
        }
        return pattern;
    }

    /** Returns the name of a time unit, which the binder passes as a text literal. */
    String getUnit(int index) {
        return Objects.requireNonNull(
                Literals.findText(require(index, Literals.findText(get(index)) != null, "a unit")));
    }

    List<Expression> mapAll(IntFunction<Expression> getter) {
        return IntStream.range(0, size()).mapToObj(getter).toList();
    }

    AustralisException createTypeError() {
        return AustralisException.invalid(functionName + " cannot be applied to "
                + values.stream().map(value -> value.type().toString()).collect(Collectors.joining(" and ")));
    }

    private Expression getValue(int index, DataType type) {
        return Types.isUntyped(get(index))
                ? Types.castValue(get(index), type)
                : require(index, hasKind(index, type.kind()), type.kind().name());
    }

    private Expression require(int index, boolean isValid, String expected) {
        if (!isValid) {
            throw AustralisException.invalid("argument " + (index + 1) + " of " + functionName + " must be " + expected
                    + ", but is " + get(index).type());
        }
        return get(index);
    }
}

package org.australis.engine.expression;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.EvaluationException;
import org.australis.engine.expression.function.Text;
import org.jspecify.annotations.Nullable;

/** Factories for terms. */
final class Terms {
    private static final int MAX_FOLDED_TEXT_BYTES = 256;

    private Terms() {}

    static Class<?> getJavaType(DataType type) {
        return switch (type.kind()) {
            case BOOLEAN -> boolean.class;
            case INT, BIGINT, TIMESTAMP, INTERVAL -> long.class;
            case DECIMAL -> type.isWideDecimal() ? Text.class : long.class;
            case REAL, DOUBLE -> double.class;
            case VARCHAR, BINARY, ARRAY -> Text.class;
        };
    }

    static Term createConstant(Object value) {
        return switch (value) {
            case Boolean flag -> new Term.Constant(flag, boolean.class);
            case Double number -> new Term.Constant(number, double.class);
            case Integer number -> new Term.Constant(number.longValue(), long.class);
            case Long number -> new Term.Constant(number, long.class);
            default -> new Term.Constant(value, value.getClass());
        };
    }

    static Term createCondition(Term.Control.Kind kind, Term... arguments) {
        return new Term.Control(kind, List.of(arguments), boolean.class);
    }

    /**
     * Returns a call of the overload that takes the types of {@code arguments}, or its result if they are all constant.
     * An argument that is not a term is a constant.
     */
    static Term createCall(Class<?> owner, String name, Object... arguments) {
        List<Term> terms = Stream.of(arguments)
                .map(argument -> argument instanceof Term term ? term : createConstant(argument))
                .toList();
        Class<?>[] types = terms.stream().map(Term::type).toArray(Class<?>[]::new);
        Method method = findMethod(owner, name, types);
        if (method == null) {
            throw AustralisException.invalid(
                    "function " + name + " does not accept the argument types " + Arrays.toString(types));
        }
        Term.Invoke call = new Term.Invoke(method, terms);
        return terms.stream().allMatch(Term.Constant.class::isInstance) ? foldConstants(call) : call;
    }

    static @Nullable Method findMethod(Class<?> owner, String name, Class<?>[] parameterTypes) {
        try {
            return owner.getMethod(name, parameterTypes);
        } catch (NoSuchMethodException exception) {
            return null;
        }
    }

    /**
     * A call that fails is kept, so that each row reports the failure. So is one that expands its arguments to a long text, since
     * no limit counts folded constants.
     */
    private static Term foldConstants(Term.Invoke call) {
        Object[] values = call.arguments().stream()
                .map(argument -> ((Term.Constant) argument).value())
                .toArray();
        try {
            Object result = call.method().invoke(null, values);
            long argumentBytes =
                    Stream.of(values).mapToLong(Terms::countTextBytes).sum();
            return countTextBytes(result) > Math.max(MAX_FOLDED_TEXT_BYTES, argumentBytes)
                    ? call
                    : new Term.Constant(result, call.type());
        } catch (InvocationTargetException | IllegalAccessException exception) {
            if (exception.getCause() instanceof EvaluationException) {
                return call;
            }
            throw new IllegalStateException("cannot evaluate " + call, exception);
        }
    }

    private static long countTextBytes(Object value) {
        return value instanceof Text text ? text.to() - text.from() : 0;
    }
}

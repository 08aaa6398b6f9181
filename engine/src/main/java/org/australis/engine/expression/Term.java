package org.australis.engine.expression;

import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.schema.PhysicalType;

/** An expression after type resolution. Its {@code type} is the Java type of its non-null values. */
sealed interface Term {
    Class<?> type();

    default List<Term> arguments() {
        return List.of();
    }

    /** A column of the only or left input, or of the right input. */
    record Input(int index, boolean isRight, PhysicalType storage, Class<?> type) implements Term {}

    record Constant(Object value, Class<?> type) implements Term {}

    /** Replaces a {@link Constant} in a shape. */
    record Parameter(int index, Class<?> type) implements Term {}

    record Null(Class<?> type) implements Term {}

    /** A call of a static method. It is NULL if an argument is NULL or the method fails. */
    record Invoke(Method method, List<Term> arguments) implements Term {
        @Override
        public Class<?> type() {
            return method.getReturnType();
        }

        boolean canFail() {
            return method.getExceptionTypes().length > 0;
        }
    }

    /** An operation that observes NULL or skips arguments. */
    record Control(Kind kind, List<Term> arguments, Class<?> type) implements Term {
        /** The arguments are those of the {@code ScalarFunction} with the same name. */
        enum Kind {
            AND,
            OR,
            NOT,
            IS_NULL,
            CASE,
            COALESCE
        }
    }

    /** Returns this term and all terms below it. */
    default Stream<Term> streamTerms() {
        return Stream.concat(Stream.of(this), arguments().stream().flatMap(Term::streamTerms));
    }
}

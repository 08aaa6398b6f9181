package org.australis.engine.expression;

import static org.australis.engine.expression.CastLowering.coerce;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.Text;

/** Lowers a function to one static method, whose signature determines the conversions of the operands. */
record LibraryLowering(List<Operand> operands, DataType resultType) {
    /**
     * Calls the public method of {@code owner} with this name and operand count. A parameter that is not a number or text
     * is a pattern, which the owner's {@code compilePattern} creates from text.
     */
    Term callMethod(Class<?> owner, String name) {
        Method method = Stream.of(owner.getMethods())
                .filter(candidate ->
                        candidate.getName().equals(name) && candidate.getParameterCount() == operands.size())
                .findAny()
                .orElseThrow(() -> AustralisException.invalid(
                        "function " + name + " does not accept " + operands.size() + " arguments"));
        Object[] arguments = new Object[operands.size()];
        Arrays.setAll(
                arguments, index -> convertOperand(operands.get(index), method.getParameterTypes()[index], owner));
        Term call = Terms.createCall(owner, name, arguments);
        return call.type() == double.class ? coerce(new Operand(call, DataType.DOUBLE), resultType) : call;
    }

    private static Term convertOperand(Operand operand, Class<?> parameterType, Class<?> owner) {
        if (parameterType == double.class) {
            return coerce(operand, DataType.DOUBLE);
        }
        if (parameterType == long.class) {
            return coerce(operand, DataType.BIGINT);
        }
        Term text = coerce(operand, DataType.VARCHAR);
        return parameterType == Text.class ? text : Terms.createCall(owner, "compilePattern", text);
    }
}

package org.australis.engine.expression;

import static org.australis.engine.expression.CastLowering.coerce;
import static org.australis.engine.expression.Terms.createCall;
import static org.australis.engine.expression.Terms.createCondition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.Astronomy;
import org.australis.engine.expression.function.Comparisons;
import org.australis.engine.expression.function.DoubleArithmetic;
import org.australis.engine.expression.function.LikePattern;
import org.australis.engine.expression.function.Text;
import org.australis.engine.expression.function.TextFunctions;
import org.australis.engine.expression.function.TimestampField;
import org.australis.engine.expression.function.Transcendentals;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** Lowers an {@link Expression} to a {@link Term}. */
final class ExpressionLowering {
    private final int leftColumnCount;

    /** Column indexes from {@code leftColumnCount} on refer to the right input. */
    ExpressionLowering(int leftColumnCount) {
        this.leftColumnCount = leftColumnCount;
    }

    Operand lowerExpression(Expression expression) {
        DataType type = expression.type();
        Term term = switch (expression) {
            case Expression.ColumnReference column -> {
                boolean isRight = column.index() >= leftColumnCount;
                int index = isRight ? column.index() - leftColumnCount : column.index();
                yield new Term.Input(index, isRight, type.physicalType(), Terms.getJavaType(type));
            }
            case Expression.Literal literal -> lowerLiteral(literal.value(), type);
            case Expression.Call call ->
                lowerCall(
                        call.function(),
                        call.arguments().stream().map(this::lowerExpression).toList(),
                        type);
        };
        if (term.type() != Terms.getJavaType(type)) {
            throw AustralisException.invalid("the result of " + expression + " cannot have the type " + type);
        }
        return new Operand(term, type);
    }

    private static Term lowerLiteral(@Nullable String value, DataType type) {
        if (value == null) {
            return new Term.Null(Terms.getJavaType(type));
        }
        return switch (type.kind()) {
            case BOOLEAN -> Terms.createConstant(Long.parseLong(value) != 0);
            case DOUBLE -> Terms.createConstant(Double.parseDouble(value));
            case VARCHAR, BINARY -> Terms.createConstant(Text.encode(value));
            case INT, BIGINT, DECIMAL, TIMESTAMP, INTERVAL -> Terms.createConstant(Long.parseLong(value));
        };
    }

    private static Term lowerCall(ScalarFunction function, List<Operand> operands, DataType type) {
        Operand first = operands.getFirst();
        return switch (function) {
            case AND -> createControl(Term.Control.Kind.AND, operands, DataType.BOOLEAN);
            case OR -> createControl(Term.Control.Kind.OR, operands, DataType.BOOLEAN);
            case NOT -> createControl(Term.Control.Kind.NOT, operands, DataType.BOOLEAN);
            case COALESCE -> createControl(Term.Control.Kind.COALESCE, operands, type);
            case CASE -> lowerCase(operands, type);
            case IS_NULL -> createCondition(Term.Control.Kind.IS_NULL, first.term());
            case IS_NOT_NULL ->
                createCondition(Term.Control.Kind.NOT, lowerCall(ScalarFunction.IS_NULL, operands, type));
            case IS_TRUE -> replaceNullByFalse(coerce(first, DataType.BOOLEAN));
            case IS_FALSE -> replaceNullByFalse(lowerCall(ScalarFunction.NOT, operands, type));
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IS_NOT_DISTINCT_FROM ->
                ComparisonLowering.lowerComparison(function, first, operands.get(1));
            case IN -> ComparisonLowering.lowerIn(first, operands.subList(1, operands.size()));
            case CAST -> CastLowering.cast(first, type);
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO ->
                ArithmeticLowering.lowerBinary(function, first, operands.get(1), type);
            case NEGATE, ABS, SIGN, FLOOR, CEIL, ROUND, TRUNCATE ->
                ArithmeticLowering.lowerUnary(function, operands, type);
            case GREATEST -> reduceOperands(Comparisons.class, "selectGreatest", operands, type);
            case LEAST -> reduceOperands(Comparisons.class, "selectLeast", operands, type);
            case SQRT -> callWithDoubles(DoubleArithmetic.class, "computeSquareRoot", operands, type);
            case LN -> callWithDoubles(Transcendentals.class, "computeLn", operands, type);
            case LOG10 -> callWithDoubles(Transcendentals.class, "computeLog10", operands, type);
            case ASIN -> callWithDoubles(Transcendentals.class, "computeAsin", operands, type);
            case ACOS -> callWithDoubles(Transcendentals.class, "computeAcos", operands, type);
            case EXP, SIN, COS, TAN, ATAN, ATAN2 ->
                callWithDoubles(StrictMath.class, function.name().toLowerCase(Locale.ROOT), operands, type);
            case POWER -> callWithDoubles(StrictMath.class, "pow", operands, type);
            case DEGREES -> callWithDoubles(StrictMath.class, "toDegrees", operands, type);
            case RADIANS -> callWithDoubles(StrictMath.class, "toRadians", operands, type);
            case CONCAT -> reduceOperands(TextFunctions.class, "concatenate", operands, DataType.VARCHAR);
            case UPPER -> callWithText("convertToUpperCase", operands, 1);
            case LOWER -> callWithText("convertToLowerCase", operands, 1);
            case TRIM -> callWithText("trimBoth", appendDefault(operands, 2, " "), 2);
            case LTRIM -> callWithText("trimStart", appendDefault(operands, 2, " "), 2);
            case RTRIM -> callWithText("trimEnd", appendDefault(operands, 2, " "), 2);
            case CHAR_LENGTH -> callWithText("countCodePoints", operands, 1);
            case SUBSTRING -> callWithText("extractSubstring", operands, 1);
            case POSITION -> callWithText("findPosition", operands, 2);
            case SPLIT_INDEX -> callWithText("extractField", operands, 2);
            case REPLACE -> callWithText("replaceAll", operands, 3);
            case LIKE -> lowerLike(appendDefault(operands, 3, ""));
            case EXTRACT -> lowerExtract(first, operands.get(1), type);
            case ANGULAR_SEPARATION -> callWithDoubles(Astronomy.class, "computeSeparation", operands, type);
            case FROM_MJD -> createCall(Astronomy.class, "convertMjd", coerceToText(first), type.precision());
            case HMS_TO_DEG -> createCall(Astronomy.class, "convertHms", coerceToText(first));
            case DMS_TO_DEG -> createCall(Astronomy.class, "convertDms", coerceToText(first));
        };
    }

    private static Term createControl(Term.Control.Kind kind, List<Operand> operands, DataType type) {
        return new Term.Control(kind, coerceAll(operands, type), Terms.getJavaType(type));
    }

    private static Term lowerCase(List<Operand> operands, DataType type) {
        List<Term> arguments = new ArrayList<>();
        for (int index = 0; index < operands.size(); index++) {
            boolean isCondition = index % 2 == 0 && index < operands.size() - 1;
            arguments.add(coerce(operands.get(index), isCondition ? DataType.BOOLEAN : type));
        }
        return new Term.Control(Term.Control.Kind.CASE, arguments, Terms.getJavaType(type));
    }

    private static Term lowerLike(List<Operand> operands) {
        Term pattern =
                createCall(LikePattern.class, "compile", coerceToText(operands.get(1)), coerceToText(operands.get(2)));
        return createCall(LikePattern.class, "matches", coerceToText(operands.getFirst()), pattern);
    }

    private static Term lowerExtract(Operand fieldName, Operand timestamp, DataType type) {
        Term field = createCall(TimestampField.class, "parseField", coerceToText(fieldName));
        Term value = createCall(TimestampField.class, "extractField", field, coerce(timestamp, DataType.TIMESTAMP));
        return coerce(new Operand(value, DataType.BIGINT), type);
    }

    private static Term replaceNullByFalse(Term condition) {
        return createCondition(Term.Control.Kind.COALESCE, condition, Terms.createConstant(false));
    }

    private static Term reduceOperands(Class<?> owner, String name, List<Operand> operands, DataType type) {
        DataType operandType = type.kind() == DataType.Kind.BOOLEAN ? DataType.INT : type;
        Term result = coerceAll(operands, operandType).stream()
                .reduce((left, right) -> createCall(owner, name, left, right))
                .orElseThrow();
        return coerce(new Operand(result, operandType), type);
    }

    private static Term callWithDoubles(Class<?> owner, String name, List<Operand> operands, DataType type) {
        Term result =
                createCall(owner, name, coerceAll(operands, DataType.DOUBLE).toArray());
        return coerce(new Operand(result, DataType.DOUBLE), type);
    }

    /** Calls a function whose first {@code textCount} arguments are text and whose other arguments are integers. */
    private static Term callWithText(String name, List<Operand> operands, int textCount) {
        Object[] arguments = new Object[operands.size()];
        Arrays.setAll(
                arguments,
                index -> coerce(operands.get(index), index < textCount ? DataType.VARCHAR : DataType.BIGINT));
        return createCall(TextFunctions.class, name, arguments);
    }

    private static List<Operand> appendDefault(List<Operand> operands, int fullCount, String text) {
        Operand defaultOperand = new Operand(lowerLiteral(text, DataType.VARCHAR), DataType.VARCHAR);
        return Stream.concat(operands.stream(), Stream.of(defaultOperand))
                .limit(fullCount)
                .toList();
    }

    private static List<Term> coerceAll(List<Operand> operands, DataType type) {
        return operands.stream().map(operand -> coerce(operand, type)).toList();
    }

    private static Term coerceToText(Operand operand) {
        return coerce(operand, DataType.VARCHAR);
    }
}

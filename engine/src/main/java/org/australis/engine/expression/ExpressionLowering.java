package org.australis.engine.expression;

import static org.australis.engine.expression.CastLowering.coerce;
import static org.australis.engine.expression.Terms.createCall;
import static org.australis.engine.expression.Terms.createCondition;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.Astronomy;
import org.australis.engine.expression.function.BitOperations;
import org.australis.engine.expression.function.Comparisons;
import org.australis.engine.expression.function.DoubleArithmetic;
import org.australis.engine.expression.function.GalacticCoordinates;
import org.australis.engine.expression.function.Healpix;
import org.australis.engine.expression.function.JsonValues;
import org.australis.engine.expression.function.LikePattern;
import org.australis.engine.expression.function.RegularExpression;
import org.australis.engine.expression.function.Sexagesimal;
import org.australis.engine.expression.function.Text;
import org.australis.engine.expression.function.TextFunctions;
import org.australis.engine.expression.function.TimestampField;
import org.australis.engine.expression.function.TimestampFormat;
import org.australis.engine.expression.function.Transcendentals;
import org.australis.engine.expression.function.WideArithmetic;
import org.australis.engine.model.Model;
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
        if (type.isWideDecimal()) {
            return CastLowering.narrowDecimal(
                    Terms.createConstant(new BigDecimal(new BigInteger(value), type.scale())), type);
        }
        return switch (type.kind()) {
            case BOOLEAN -> Terms.createConstant(Long.parseLong(value) != 0);
            case REAL, DOUBLE -> Terms.createConstant(Double.parseDouble(value));
            case VARCHAR, BINARY, ARRAY -> Terms.createConstant(Text.encode(value));
            case INT, BIGINT, DECIMAL, TIMESTAMP, INTERVAL -> Terms.createConstant(Long.parseLong(value));
        };
    }

    private static Term lowerCall(ScalarFunction function, List<Operand> operands, DataType type) {
        Operand first = operands.getFirst();
        LibraryLowering library = new LibraryLowering(operands, type);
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
            case GREATEST -> lowerExtremum("selectGreatest", operands, type);
            case LEAST -> lowerExtremum("selectLeast", operands, type);
            case SQRT -> library.callMethod(DoubleArithmetic.class, "computeSquareRoot");
            case LN -> library.callMethod(Transcendentals.class, "computeLn");
            case LOG10 -> library.callMethod(Transcendentals.class, "computeLog10");
            case LOG2 -> library.callMethod(Transcendentals.class, "computeLog2");
            case ASIN -> library.callMethod(Transcendentals.class, "computeAsin");
            case ACOS -> library.callMethod(Transcendentals.class, "computeAcos");
            case EXP, CBRT, SINH, COSH, TANH, SIN, COS, TAN, ATAN, ATAN2 ->
                library.callMethod(StrictMath.class, function.name().toLowerCase(Locale.ROOT));
            case POWER -> library.callMethod(Transcendentals.class, "computePower");
            case POWER_V1 -> library.callMethod(StrictMath.class, "pow");
            case DEGREES -> library.callMethod(StrictMath.class, "toDegrees");
            case RADIANS -> library.callMethod(StrictMath.class, "toRadians");
            case BITAND -> library.callMethod(BitOperations.class, "computeAnd");
            case BITOR -> library.callMethod(BitOperations.class, "computeOr");
            case BITXOR -> library.callMethod(BitOperations.class, "computeXor");
            case SHIFTLEFT -> library.callMethod(BitOperations.class, "shiftLeft");
            case SHIFTRIGHT -> library.callMethod(BitOperations.class, "shiftRight");
            case FLOOR_TO_MONTHS ->
                createCall(
                        TimestampField.class,
                        "floorToMonths",
                        first.term(),
                        operands.get(1).term());
            // A missing value is no failure.
            case JSON_VALUE ->
                new Term.Control(
                        Term.Control.Kind.CASE,
                        List.of(
                                library.callMethod(JsonValues.class, "hasScalar"),
                                library.callMethod(JsonValues.class, "extractScalar"),
                                new Term.Null(Text.class)),
                        Text.class);
            case ML_PREDICT -> lowerPrediction(operands);
            case CONCAT -> reduceOperands(TextFunctions.class, "concatenate", operands, DataType.VARCHAR);
            case UPPER -> library.callMethod(TextFunctions.class, "convertToUpperCase");
            case LOWER -> library.callMethod(TextFunctions.class, "convertToLowerCase");
            case TRIM -> lowerTrim("trimBoth", operands);
            case LTRIM -> lowerTrim("trimStart", operands);
            case RTRIM -> lowerTrim("trimEnd", operands);
            case CHAR_LENGTH -> library.callMethod(TextFunctions.class, "countCodePoints");
            case SUBSTRING -> library.callMethod(TextFunctions.class, "extractSubstring");
            case POSITION -> library.callMethod(TextFunctions.class, "findPosition");
            case SPLIT_INDEX -> library.callMethod(TextFunctions.class, "extractField");
            case REPLACE -> library.callMethod(TextFunctions.class, "replaceAll");
            case LEFT -> library.callMethod(TextFunctions.class, "extractPrefix");
            case RIGHT -> library.callMethod(TextFunctions.class, "extractSuffix");
            case LPAD -> library.callMethod(TextFunctions.class, "padStart");
            case RPAD -> library.callMethod(TextFunctions.class, "padEnd");
            case REPEAT -> library.callMethod(TextFunctions.class, "repeatText");
            case REVERSE -> library.callMethod(TextFunctions.class, "reverseText");
            case REGEXP_LIKE -> library.callMethod(RegularExpression.class, "containsMatch");
            case REGEXP_EXTRACT -> library.callMethod(RegularExpression.class, "extractGroup");
            case REGEXP_REPLACE -> library.callMethod(RegularExpression.class, "replaceMatches");
            case REGEXP_REPLACE_V1 -> library.callMethod(RegularExpression.class, "replaceMatchesV1");
            case DATE_FORMAT -> library.callMethod(TimestampFormat.class, "formatTimestamp");
            case LIKE -> lowerLike(appendDefault(operands, 3, ""));
            case EXTRACT -> lowerExtract(first, operands.get(1), type);
            case ANGULAR_SEPARATION -> library.callMethod(Astronomy.class, "computeCheckedSeparation");
            case ANGULAR_SEPARATION_V1 -> library.callMethod(Astronomy.class, "computeSeparation");
            case FROM_MJD -> createCall(Astronomy.class, "convertMjd", coerceToText(first), type.precision());
            case TO_MJD -> library.callMethod(Astronomy.class, "convertToMjd");
            case DISPERSION_DELAY -> library.callMethod(Astronomy.class, "computeDispersionDelay");
            case HMS_TO_DEG -> library.callMethod(Sexagesimal.class, "convertHms");
            case DMS_TO_DEG -> library.callMethod(Sexagesimal.class, "convertDms");
            case HMS_TO_DEG_V1 -> library.callMethod(Sexagesimal.class, "convertHmsIgnoringUnits");
            case DMS_TO_DEG_V1 -> library.callMethod(Sexagesimal.class, "convertDmsIgnoringUnits");
            case DEG_TO_HMS -> library.callMethod(Sexagesimal.class, "formatHms");
            case DEG_TO_DMS -> library.callMethod(Sexagesimal.class, "formatDms");
            case HEALPIX -> library.callMethod(Healpix.class, "computeIndex");
            case HEALPIX_V1 -> library.callMethod(Healpix.class, "computeIndexV1");
            case HEALPIX_TO_RA -> library.callMethod(Healpix.class, "computeCenterRa");
            case HEALPIX_TO_DEC -> library.callMethod(Healpix.class, "computeCenterDeclination");
            case GALACTIC_LONGITUDE -> library.callMethod(GalacticCoordinates.class, "computeLongitude");
            case GALACTIC_LATITUDE -> library.callMethod(GalacticCoordinates.class, "computeLatitude");
            case GALACTIC_TO_RA -> library.callMethod(GalacticCoordinates.class, "computeRa");
            case GALACTIC_TO_DEC -> library.callMethod(GalacticCoordinates.class, "computeDeclination");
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

    private static Term lowerPrediction(List<Operand> operands) {
        Model model = Model.compileFile(Model.decodeFile(
                ((Term.Constant) operands.get(1).term()).value().toString()));
        List<Term> values = coerceAll(operands.subList(3, operands.size()), DataType.DOUBLE);
        Term features = createCall(Model.class, "createFeatures", values.getFirst());
        for (Term value : values.subList(1, values.size())) {
            features = createCall(Model.class, "appendFeature", features, value);
        }
        return createCall(Model.class, "predictValue", model, operands.get(2).term(), features);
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

    private static Term lowerExtremum(String name, List<Operand> operands, DataType type) {
        if (!type.isWideDecimal()) {
            return reduceOperands(Comparisons.class, name, operands, type);
        }
        Term result = operands.stream()
                .map(CastLowering::widenToDecimal)
                .reduce((left, right) -> createCall(WideArithmetic.class, name, left, right))
                .orElseThrow();
        return CastLowering.narrowDecimal(result, type);
    }

    private static Term reduceOperands(Class<?> owner, String name, List<Operand> operands, DataType type) {
        DataType operandType = type.kind() == DataType.Kind.BOOLEAN ? DataType.INT : type;
        Term result = coerceAll(operands, operandType).stream()
                .reduce((left, right) -> createCall(owner, name, left, right))
                .orElseThrow();
        return coerce(new Operand(result, operandType), type);
    }

    private static Term lowerTrim(String name, List<Operand> operands) {
        return new LibraryLowering(appendDefault(operands, 2, " "), DataType.VARCHAR)
                .callMethod(TextFunctions.class, name);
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

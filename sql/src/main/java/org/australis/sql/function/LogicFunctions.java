package org.australis.sql.function;

import static org.australis.sql.function.FunctionTable.UNLIMITED;
import static org.australis.sql.function.FunctionTable.createCall;
import static org.australis.sql.logical.Expressions.createPredicate;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;

/** Boolean logic, comparisons and conditional expressions. */
final class LogicFunctions {
    private LogicFunctions() {}

    static void registerFunctions(FunctionTable table) {
        for (ScalarFunction function : List.of(ScalarFunction.AND, ScalarFunction.OR)) {
            table.addFunction(
                    function.name(),
                    1,
                    UNLIMITED,
                    arguments -> Expressions.combineOperands(function, arguments.mapAll(arguments::getBoolean)));
        }
        table.addFunction("NOT", 1, 1, arguments -> negatePredicate(arguments.getBoolean(0)));
        registerComparisons(table);
        registerTests(table);
        table.addFunction("CASE", 3, UNLIMITED, LogicFunctions::bindCase);
        table.addFunction("IF", 3, 3, LogicFunctions::bindCase);
        table.addFunction("NULLIF", 2, 2, arguments -> {
            Expression isEqual = compareValues(ScalarFunction.EQUAL, arguments.get(0), arguments.get(1));
            return FunctionTable.bindCall("CASE", List.of(isEqual, Literals.NULL, arguments.get(0)));
        });
        for (ScalarFunction function : List.of(ScalarFunction.GREATEST, ScalarFunction.LEAST)) {
            table.addFunction(function.name(), 1, UNLIMITED, arguments -> bindInCommonType(function, arguments));
        }
        table.addFunction("COALESCE", 1, UNLIMITED, LogicFunctions::bindCoalesce);
        table.addAlias("IFNULL", "COALESCE");
    }

    private static Expression bindInCommonType(ScalarFunction function, Arguments arguments) {
        DataType type = Types.findCommonType(arguments.values());
        List<Expression> values = Lists.map(arguments.values(), value -> Types.castValue(value, type));
        return values.size() == 1 ? values.getFirst() : createCall(function, type, values);
    }

    /** A value that can overflow the common type is tested before its cast, whose failure would select the next value. */
    private static Expression bindCoalesce(Arguments arguments) {
        DataType type = Types.findCommonType(arguments.values());
        List<Expression> tested = arguments.values().subList(0, arguments.size() - 1);
        boolean canOverflow = type.kind() == DataType.Kind.DECIMAL
                && tested.stream()
                        .anyMatch(value -> Types.isExact(value.type())
                                && Types.countIntegerDigits(value.type()) > Types.countIntegerDigits(type));
        if (!canOverflow) {
            return bindInCommonType(ScalarFunction.COALESCE, arguments);
        }
        List<Expression> branches = new ArrayList<>();
        for (Expression value : tested) {
            branches.add(createPredicate(ScalarFunction.IS_NOT_NULL, value));
            branches.add(value);
        }
        branches.add(arguments.values().getLast());
        return FunctionTable.bindCall("CASE", branches);
    }

    static Expression negatePredicate(Expression predicate) {
        return createPredicate(ScalarFunction.NOT, predicate);
    }

    private static void registerComparisons(FunctionTable table) {
        addComparison(table, "=", ScalarFunction.EQUAL);
        addComparison(table, "<>", ScalarFunction.NOT_EQUAL);
        addComparison(table, "<", ScalarFunction.LESS);
        addComparison(table, "<=", ScalarFunction.LESS_OR_EQUAL);
        addComparison(table, ">", ScalarFunction.GREATER);
        addComparison(table, ">=", ScalarFunction.GREATER_OR_EQUAL);
        addComparison(table, "IS NOT DISTINCT FROM", ScalarFunction.IS_NOT_DISTINCT_FROM);
        addNegation(table, "IS DISTINCT FROM", "IS NOT DISTINCT FROM");
        table.addFunction(
                "BETWEEN ASYMMETRIC",
                3,
                3,
                arguments -> bindBetween(arguments.get(0), arguments.get(1), arguments.get(2)));
        table.addFunction(
                "BETWEEN SYMMETRIC",
                3,
                3,
                arguments -> createPredicate(
                        ScalarFunction.OR,
                        bindBetween(arguments.get(0), arguments.get(1), arguments.get(2)),
                        bindBetween(arguments.get(0), arguments.get(2), arguments.get(1))));
        addNegation(table, "NOT BETWEEN ASYMMETRIC", "BETWEEN ASYMMETRIC");
        addNegation(table, "NOT BETWEEN SYMMETRIC", "BETWEEN SYMMETRIC");
        table.addFunction("IN", 2, UNLIMITED, LogicFunctions::bindIn);
        addNegation(table, "NOT IN", "IN");
    }

    private static void registerTests(FunctionTable table) {
        table.addFunction("IS NULL", 1, 1, arguments -> createPredicate(ScalarFunction.IS_NULL, arguments.get(0)));
        table.addFunction(
                "IS NOT NULL", 1, 1, arguments -> createPredicate(ScalarFunction.IS_NOT_NULL, arguments.get(0)));
        table.addFunction(
                "IS TRUE", 1, 1, arguments -> createPredicate(ScalarFunction.IS_TRUE, arguments.getBoolean(0)));
        table.addFunction(
                "IS FALSE", 1, 1, arguments -> createPredicate(ScalarFunction.IS_FALSE, arguments.getBoolean(0)));
        addNegation(table, "IS NOT TRUE", "IS TRUE");
        addNegation(table, "IS NOT FALSE", "IS FALSE");
        table.addAlias("IS UNKNOWN", "IS NULL");
        table.addAlias("IS NOT UNKNOWN", "IS NOT NULL");
    }

    private static void addComparison(FunctionTable table, String name, ScalarFunction function) {
        table.addFunction(name, 2, 2, arguments -> compareValues(function, arguments.get(0), arguments.get(1)));
    }

    static void addNegation(FunctionTable table, String name, String negatedName) {
        table.addFunction(
                name,
                1,
                UNLIMITED,
                arguments -> negatePredicate(FunctionTable.bindCall(negatedName, arguments.values())));
    }

    private static Expression compareValues(ScalarFunction function, Expression left, Expression right) {
        DataType type = Types.findCommonType(List.of(left, right));
        return createPredicate(function, convertOperand(left, type), convertOperand(right, type));
    }

    /** The engine compares exact numbers of different types exactly, so a cast could only add an overflow. */
    private static Expression convertOperand(Expression operand, DataType commonType) {
        boolean needsCast = Types.isUntyped(operand)
                || commonType.kind() == DataType.Kind.REAL
                || (commonType.kind() == DataType.Kind.DOUBLE && operand instanceof Expression.Literal);
        return needsCast ? Types.castValue(operand, commonType) : operand;
    }

    private static Expression bindBetween(Expression value, Expression lower, Expression upper) {
        return createPredicate(
                ScalarFunction.AND,
                compareValues(ScalarFunction.GREATER_OR_EQUAL, value, lower),
                compareValues(ScalarFunction.LESS_OR_EQUAL, value, upper));
    }

    /** Literals of the value's own kind form one set lookup. Every other item is an equality. */
    private static Expression bindIn(Arguments arguments) {
        Expression value = arguments.get(0);
        List<Expression> lookup = new ArrayList<>(List.of(value));
        List<Expression> alternatives = new ArrayList<>();
        for (Expression item : arguments.values().subList(1, arguments.size())) {
            Expression operand = convertOperand(item, Types.findCommonType(List.of(value, item)));
            if (value.type().kind() == DataType.Kind.BIGINT && operand.type().kind() == DataType.Kind.INT) {
                operand = Types.castValue(operand, DataType.BIGINT);
            }
            if (operand instanceof Expression.Literal
                    && !Literals.isNull(operand)
                    && operand.type().kind() == value.type().kind()
                    && operand.type().scale() == value.type().scale()) {
                lookup.add(operand);
            } else {
                alternatives.add(compareValues(ScalarFunction.EQUAL, value, item));
            }
        }
        if (lookup.size() > 1) {
            alternatives.addFirst(createCall(ScalarFunction.IN, DataType.BOOLEAN, List.copyOf(lookup)));
        }
        return Expressions.combineOperands(ScalarFunction.OR, List.copyOf(alternatives));
    }

    /** The arguments are condition and result pairs, then the ELSE result. */
    private static Expression bindCase(Arguments arguments) {
        List<Integer> resultIndexes = Lists.filter(
                Lists.createRange(0, arguments.size()), index -> index % 2 == 1 || index == arguments.size() - 1);
        DataType type = Types.findCommonType(Lists.map(resultIndexes, arguments::get));
        return createCall(
                ScalarFunction.CASE,
                type,
                arguments.mapAll(index -> index % 2 == 1 || index == arguments.size() - 1
                        ? Types.castValue(arguments.get(index), type)
                        : arguments.getBoolean(index)));
    }
}

package org.australis.sql.bind;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlNode;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.RoutineDefinition;
import org.australis.engine.model.Model;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.function.AggregateFunctions;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TermBudget;
import org.jspecify.annotations.Nullable;

/** Binds the calls of functions and models in one query. A function's expression is inlined, so the plan does not depend on the catalog. */
public final class RoutineBinder implements SyntaxTree.ExpressionExtension {
    private static final int MAX_CALL_DEPTH = 16;

    private final SqlCatalog catalog;
    private final TermBudget termBudget;
    private final Consumer<String> dependencyListener;
    private final Map<String, Expression> bodiesByName = new HashMap<>();
    private int callDepth;

    RoutineBinder(SqlCatalog catalog, TermBudget termBudget, Consumer<String> dependencyListener) {
        this.catalog = catalog;
        this.termBudget = termBudget;
        this.dependencyListener = dependencyListener;
    }

    /** Checks a new routine, and returns its dependencies. {@code contentPosition} is that of a function's expression. */
    public static List<String> validateRoutine(
            RoutineDefinition routine, Position contentPosition, SqlCatalog catalog) {
        contentPosition.locateErrors(() -> requireFreeName(routine.name()));
        Set<String> dependencies = new LinkedHashSet<>();
        if (routine.kind() == RoutineDefinition.Kind.MODEL) {
            contentPosition.locateErrors(() -> validateModel(routine));
        } else {
            new RoutineBinder(catalog, new TermBudget(), dependencies::add).bindBody(routine, contentPosition);
        }
        if (dependencies.contains(RoutineDefinition.formatDependency(routine.name()))) {
            throw contentPosition.createError("function '" + routine.name() + "' would call itself");
        }
        return List.copyOf(dependencies);
    }

    private static String requireFreeName(String name) {
        String upperCaseName = name.toUpperCase(Locale.ROOT);
        if (FunctionTable.isReservedName(upperCaseName)
                || AggregateFunctions.isAggregate(upperCaseName)
                || SyntaxTree.isReservedWord(upperCaseName)
                || TableArguments.isTableFunction(upperCaseName)) {
            throw AustralisException.invalid(
                    "'" + name + "' is a built-in function or a reserved word; choose another name");
        }
        return name;
    }

    private static Model validateModel(RoutineDefinition routine) {
        Model model = Model.compileFile(Model.decodeFile(routine.content()));
        if (model.getInputCount() != routine.inputs().size()
                || model.getOutputCount() != routine.outputs().size()) {
            throw AustralisException.invalid("the model maps " + model.getInputCount() + " features to "
                    + model.getOutputCount() + " values, but INPUT has "
                    + routine.inputs().size() + " columns and OUTPUT has "
                    + routine.outputs().size() + "; a classifier gives its label, and then the score of each class");
        }
        if (!routine.inputs().append(routine.outputs().fields()).fields().stream()
                .map(Field::type)
                .allMatch(Types::isNumeric)) {
            throw AustralisException.invalid("each column of INPUT and OUTPUT must have a numeric type");
        }
        return model;
    }

    /** A routine precedes a built-in function, which can have its name only if a later release has added it. */
    @Override
    public @Nullable Expression tryBind(SyntaxTree tree, SqlNode node, Function<SqlNode, Expression> operandBinder) {
        if (!(node instanceof SqlCall call)
                || !(call.getOperator() instanceof SqlFunction)
                || call.getFunctionQuantifier() != null) {
            return null;
        }
        RoutineDefinition routine =
                findRoutine(ExpressionBinder.getFunctionName(call).toLowerCase(Locale.ROOT));
        if (routine == null) {
            return null;
        }
        Position position = tree.getPosition(call);
        List<Expression> arguments = Lists.map(call.getOperandList(), operandBinder);
        if (routine.outputs().size() > 1) {
            throw position.createError(
                    "model '" + routine.name() + "' has several outputs; use FROM ML_PREDICT(TABLE t, MODEL "
                            + routine.name() + ", DESCRIPTOR(...))");
        }
        return bindCall(routine, arguments, position).getFirst();
    }

    @Nullable
    RoutineDefinition findRoutine(String name) {
        RoutineDefinition routine = catalog.findRoutine(name);
        if (routine != null) {
            dependencyListener.accept(RoutineDefinition.formatDependency(name));
        }
        return routine;
    }

    /** Returns the expression of each output. */
    List<Expression> bindCall(RoutineDefinition routine, List<Expression> arguments, Position position) {
        if (arguments.size() != routine.inputs().size()) {
            throw position.createError("the argument count of " + routine.name() + " must be "
                    + routine.inputs().size() + ", but is " + arguments.size());
        }
        List<Expression> values = position.locateErrors(() -> Lists.map(
                Lists.createRange(0, arguments.size()),
                index -> convertValue(
                        arguments.get(index),
                        routine.inputs().getType(index),
                        "argument " + (index + 1) + " of " + routine.name())));
        if (routine.kind() == RoutineDefinition.Kind.MODEL) {
            return Lists.map(
                    Lists.createRange(0, routine.outputs().size()),
                    output -> createPrediction(routine, output, values));
        }
        Expression body = bodiesByName.get(routine.name());
        if (body == null) {
            if (++callDepth > MAX_CALL_DEPTH) {
                throw position.createError(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "functions call each other more than " + MAX_CALL_DEPTH + " levels deep");
            }
            body = bindBody(routine, new Position("function " + routine.name(), 1, 1));
            callDepth--;
            bodiesByName.put(routine.name(), body);
        }
        Expression template = body;
        Expression result = position.locateErrors(() -> Expressions.substituteColumns(template, values));
        termBudget.addTerms(Expressions.countTerms(result), position);
        return List.of(result);
    }

    private Expression bindBody(RoutineDefinition function, Position start) {
        SyntaxTree tree = SyntaxTree.parseExpression(new SqlText(function.content(), start))
                .withExtension(this);
        Expression body =
                new ExpressionBinder(tree, Scope.fromSchema("", function.inputs())).bindExpression(tree.getRoot());
        return start.locateErrors(
                () -> convertValue(body, function.outputs().getType(0), "the result of " + function.name()));
    }

    private static Expression createPrediction(RoutineDefinition model, int output, List<Expression> features) {
        List<Expression> arguments = Lists.concatenate(
                List.of(
                        Literals.createText(model.name()),
                        Literals.createText(model.content()),
                        Literals.createNumber(BigDecimal.valueOf(output))),
                Lists.map(features, feature -> Types.castValue(feature, DataType.DOUBLE)));
        return Types.castValue(
                new Expression.Call(ScalarFunction.ML_PREDICT, arguments, DataType.DOUBLE.withNullable(true)),
                model.outputs().getType(output));
    }

    /** Only a conversion that loses a fraction or changes the kind of value needs a CAST. */
    private static Expression convertValue(Expression value, DataType type, String description) {
        boolean isImplicit = Types.isUntyped(value)
                || value.type().kind() == type.kind()
                || (Types.isNumeric(value.type())
                        && Types.isNumeric(type)
                        && (Types.isInteger(value.type()) || !Types.isInteger(type)));
        if (!isImplicit) {
            throw AustralisException.invalid(
                    description + " must be " + type + ", but is " + value.type() + "; add a CAST");
        }
        return Types.castValue(value, type);
    }
}

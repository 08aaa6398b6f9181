package org.australis.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.bind.BoundQuery;
import org.australis.sql.bind.ExpressionBinder;
import org.australis.sql.bind.NameResolver;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Types;
import org.australis.sql.physical.OperatorPlanner;
import org.australis.sql.physical.OperatorTree;
import org.australis.sql.stage.StagePlanner;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.syntax.SqlText;

/**
 * Turns SELECT text into plans. The methods are deterministic and thread-safe, and the first call loads Calcite. Every
 * error is an {@link AustralisException} that names the line, the column and the cause.
 */
public final class QueryPlanner {
    /** Raise it with each change to the result of a plan, so that stored plans are checked after an upgrade. */
    public static final int VERSION = 1;

    private QueryPlanner() {}

    public static QueryPlan plan(SqlText select, SqlCatalog catalog, PlannerOptions options) {
        BoundQuery query = NameResolver.createForQuery(catalog, options.isMaterializedView())
                .bindQuery(select);
        OperatorTree tree = OperatorPlanner.planQuery(query.relation(), query.schema(), select.start(), options);
        QueryPlan plan = StagePlanner.planStages(tree, makeNamesUnique(query.schema()), options);
        return select.start().locateErrors(() -> requireCompilable(plan));
    }

    /** Checks the syntax, names and types of a view. Whether its state is bounded depends on the query that reads it. */
    public static ViewDescription validateView(SqlText select, SqlCatalog catalog) {
        NameResolver resolver = new NameResolver(catalog);
        return new ViewDescription(resolver.bindQuery(select).schema(), resolver.listDependencies());
    }

    /** Returns the tables and views that the SQL of a query or a materialized view reads. */
    public static List<String> listDependencies(SqlText select, SqlCatalog catalog) {
        NameResolver resolver = NameResolver.createForQuery(catalog, true);
        resolver.bindQuery(select);
        return resolver.listDependencies();
    }

    /**
     * Compiles a scalar expression over the text fields {@code input}, and converts its value to {@code resultType}. FROM_MJD
     * rounds to the precision of a TIMESTAMP {@code resultType}. For an integer {@code resultType}, a fraction is a failure.
     */
    public static Expression compileExpression(SqlText expression, Schema input, DataType resultType) {
        Expression value = ExpressionBinder.bindAssignment(expression, input, resultType);
        Expression rounded = resultType.kind() == DataType.Kind.TIMESTAMP ? setMjdType(value, resultType) : value;
        // A cast truncates a number, but refuses text that has a fraction.
        boolean mayTruncate =
                Types.isInteger(resultType) && Types.isNumeric(value.type()) && !Types.isInteger(value.type());
        Expression source = mayTruncate ? Types.castValue(value, DataType.VARCHAR) : rounded;
        return acceptMinusSign(expression.start().locateErrors(() -> Types.castValue(source, resultType)));
    }

    /** Makes each cast of text to a number read U+2212, the minus sign of typeset tables. */
    private static Expression acceptMinusSign(Expression expression) {
        if (!(expression instanceof Expression.Call call)) {
            return expression;
        }
        boolean castsToNumber = call.function() == ScalarFunction.CAST && Types.isNumeric(call.type());
        return Expressions.mapArguments(
                call,
                argument -> castsToNumber && argument.type().kind() == DataType.Kind.VARCHAR
                        ? new Expression.Call(
                                ScalarFunction.REPLACE,
                                List.of(
                                        acceptMinusSign(argument),
                                        Literals.createText("\u2212"),
                                        Literals.createText("-")),
                                argument.type())
                        : acceptMinusSign(argument));
    }

    /** Reports the engine's own limits now, and not when a node starts a fragment of the stored plan. */
    private static QueryPlan requireCompilable(QueryPlan plan) {
        PlanSizeLimit.checkPlan(plan);
        Map<String, Batch> emptyTables = new HashMap<>();
        plan.referenceTables().forEach(name -> emptyTables.put(name, Batch.EMPTY));
        PipelineOptions options = new PipelineOptions(Timestamps.BEGINNING, emptyTables, Long.MAX_VALUE);
        plan.scans()
                .forEach(scan -> PipelineCompiler.compile(scan.root(), options).create());
        plan.stages()
                .forEach(
                        stage -> PipelineCompiler.compile(stage.root(), options).create());
        return plan;
    }

    private static Expression setMjdType(Expression expression, DataType type) {
        if (!(expression instanceof Expression.Call call)) {
            return expression;
        }
        return call.function() == ScalarFunction.FROM_MJD
                ? new Expression.Call(call.function(), call.arguments(), type.withNullable(true))
                : Expressions.mapArguments(call, argument -> setMjdType(argument, type));
    }

    /** As in Flink, a repeated name gets a number: ts, ts0, ts1. */
    public static Schema makeNamesUnique(Schema schema) {
        Set<String> reservedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        schema.fields().forEach(field -> reservedNames.add(field.name()));
        Map<String, Integer> nextSuffixes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        List<Field> fields = new ArrayList<>();
        for (Field field : schema.fields()) {
            String name = field.name();
            Integer nextSuffix = nextSuffixes.putIfAbsent(name, 0);
            if (nextSuffix != null) {
                int suffix = nextSuffix;
                do {
                    name = field.name() + suffix++;
                } while (!reservedNames.add(name));
                nextSuffixes.put(field.name(), suffix);
            }
            fields.add(new Field(name, field.type()));
        }
        return new Schema(fields);
    }
}

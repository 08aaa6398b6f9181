package org.australis.sql.bind;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDynamicParam;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/** Binds what is constant within one execution of a one-shot SELECT: parameters, the current time and uncorrelated subqueries. */
final class ConstantBinder implements SyntaxTree.ExpressionExtension {
    private static final int MAX_IN_VALUE_COUNT = 10_000;
    private static final Set<String> CURRENT_TIME_NAMES = Set.of("CURRENT_TIMESTAMP", "LOCALTIMESTAMP");
    private static final long DAY = 86_400 * Timestamps.SECOND;

    private final QueryBinder queries;
    private final OneShotContext context;

    ConstantBinder(QueryBinder queries, OneShotContext context) {
        this.queries = queries;
        this.context = context;
    }

    @Override
    public @Nullable Expression tryBind(SyntaxTree tree, SqlNode node, Function<SqlNode, Expression> operandBinder) {
        if (context.inference() != null && node instanceof SqlCall call) {
            context.inference().visitCall(queries.tree(), call, operandBinder);
        }
        return switch (node) {
            case SqlDynamicParam parameter -> bindParameter(parameter);
            case SqlIdentifier name
            when name.isSimple() -> bindTimeName(name.getSimple().toUpperCase(Locale.ROOT));
            case SqlCall call
            when call.operandCount() == 0 ->
                ExpressionBinder.getFunctionName(call).equals("NOW") ? createTimestamp(Timestamps.MICROSECOND) : null;
            case SqlCall call when call.isA(SqlKind.QUERY) -> bindScalarSubquery(call);
            case SqlCall call
            when call.getKind() == SqlKind.EXISTS ->
                evaluateRows(queries.bindQuery(call.operand(0)), 1).isEmpty() ? Literals.FALSE : Literals.TRUE;
            case SqlCall call
            when call.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN))
                    && call.getOperandList().getLast().isA(SqlKind.QUERY) ->
                bindMembership(call, operandBinder.apply(call.operand(0)));
            default -> null;
        };
    }

    private Expression bindParameter(SqlDynamicParam parameter) {
        int number = queries.tree().getParameterNumber(parameter);
        if (context.inference() != null) {
            return context.inference().createPlaceholder(number - 1);
        }
        if (number < 1 || number > context.parameters().size()) {
            throw queries.tree().createError(parameter, "parameter $" + number + " has no value");
        }
        return context.parameters().get(number - 1);
    }

    private @Nullable Expression bindTimeName(String name) {
        if (name.equals("CURRENT_DATE")) {
            return createTimestamp(DAY);
        }
        return CURRENT_TIME_NAMES.contains(name) ? createTimestamp(Timestamps.MICROSECOND) : null;
    }

    private Expression createTimestamp(long resolution) {
        return new Expression.Literal(
                Long.toString(Math.floorDiv(context.currentTime(), resolution) * resolution), DataType.TIMESTAMP);
    }

    private Expression bindScalarSubquery(SqlCall node) {
        BoundQuery query = queries.bindColumnQuery(node);
        Batch rows = evaluateRows(query, 2);
        if (rows.rowCount() > 1) {
            throw queries.tree()
                    .createError(node, "the scalar subquery has more than one row; add an aggregate or LIMIT 1");
        }
        DataType type = query.schema().getType(0).withNullable(true);
        // A bare literal would adapt to its operands, so the result's type would depend on the value.
        return Expressions.createNullUnlessTrue(
                rows.isEmpty() ? new Expression.Literal(null, type) : Literals.readLiteral(rows.getColumn(0), 0, type),
                Literals.TRUE);
    }

    private Expression bindMembership(SqlCall call, Expression value) {
        Position position = queries.tree().getPosition(call);
        BoundQuery query = queries.bindColumnQuery(call.operand(1)).removeDuplicates(true, position);
        Batch rows = evaluateRows(query, MAX_IN_VALUE_COUNT + 1);
        if (rows.rowCount() > MAX_IN_VALUE_COUNT) {
            throw position.createError(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the subquery has more than " + MAX_IN_VALUE_COUNT
                            + " distinct values; use [NOT] EXISTS or a join");
        }
        if (rows.isEmpty()) {
            return Expressions.createNullUnlessTrue(
                    call.getKind() == SqlKind.IN ? Literals.FALSE : Literals.TRUE, Literals.TRUE);
        }
        List<Expression> operands = Lists.concatenate(
                List.of(value),
                Lists.map(
                        Lists.createRange(0, rows.rowCount()),
                        row -> Literals.readLiteral(
                                rows.getColumn(0), row, query.schema().getType(0))));
        return position.locateErrors(() -> FunctionTable.bindCall(
                ExpressionBinder.getFunctionName(call),
                unifyNumbers(operands, query.schema().getType(0))));
    }

    /** Only items of the tested value's type form a set lookup, and thousands of equalities exceed the limits of an expression. */
    private static List<Expression> unifyNumbers(List<Expression> operands, DataType itemType) {
        DataType valueType = operands.getFirst().type();
        if (!Types.isNumeric(valueType) || !Types.isNumeric(itemType)) {
            return operands;
        }
        DataType type = Types.findCommonType(valueType, itemType);
        boolean canOverflow = type.kind() == DataType.Kind.DECIMAL
                && Types.countIntegerDigits(type)
                        < Math.max(Types.countIntegerDigits(valueType), Types.countIntegerDigits(itemType));
        return canOverflow
                ? operands
                : Lists.map(operands, operand -> {
                    Expression converted = Types.castValue(operand, type);
                    return operand instanceof Expression.Literal ? Literals.evaluateConstant(converted) : converted;
                });
    }

    private Batch evaluateRows(BoundQuery query, int maxRowCount) {
        return context.subqueryEvaluator()
                .apply(new BoundQuery(new Relation.Sort(query.relation(), List.of(), 0, maxRowCount), query.schema()));
    }
}

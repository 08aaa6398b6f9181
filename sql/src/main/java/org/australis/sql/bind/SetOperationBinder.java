package org.australis.sql.bind;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlSetOperator;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/** Binds UNION, INTERSECT, EXCEPT and VALUES. Each is a UNION ALL, which a grouping may follow. */
final class SetOperationBinder {
    private final QueryBinder queries;
    private final SyntaxTree tree;

    SetOperationBinder(QueryBinder queries) {
        this.queries = queries;
        tree = queries.tree();
    }

    BoundQuery bindOperation(SqlCall call) {
        List<BoundQuery> inputs = Lists.map(call.getOperandList(), queries::bindQuery);
        Position position = tree.getPosition(call.operand(1));
        requireEqualColumnCounts(inputs, "the inputs of " + call.getOperator().getName(), position);
        boolean keepsDuplicates = ((SqlSetOperator) call.getOperator()).isAll();
        if (call.getKind() == SqlKind.UNION) {
            BoundQuery union = uniteInputs(inputs, position);
            return keepsDuplicates ? union : union.removeDuplicates(true, position);
        }
        if (keepsDuplicates) {
            throw position.createError(call.getOperator().getName()
                    + " is not supported; remove ALL, or number equal rows with ROW_NUMBER");
        }
        return selectByOrigin(inputs, call.getKind() == SqlKind.INTERSECT, position);
    }

    BoundQuery bindValues(SqlCall values) {
        Position position = tree.getPosition(values);
        queries.resolver().countOperators(values.operandCount(), position);
        ExpressionBinder binder = new ExpressionBinder(tree, new Scope(List.of(), null));
        List<BoundQuery> rows = Lists.map(values.getOperandList(), row -> {
            List<Expression> items = Lists.map(((SqlCall) row).getOperandList(), binder::bindExpression);
            return new BoundQuery(
                    new Relation.Calc(new Relation.SingleRow(), new Selection(List.of(), items)),
                    new Schema(Lists.map(
                            Lists.createRange(0, items.size()),
                            index -> new Field("EXPR$" + index, items.get(index).type()))));
        });
        requireEqualColumnCounts(rows, "the rows of VALUES", position);
        return uniteInputs(rows, position);
    }

    /** Returns the distinct rows of the first input that the second has or, unless {@code isInSecond}, lacks. */
    private static BoundQuery selectByOrigin(List<BoundQuery> inputs, boolean isInSecond, Position position) {
        BoundQuery union = uniteInputs(
                List.of(appendOrigin(inputs.getFirst(), Literals.FALSE), appendOrigin(inputs.getLast(), Literals.TRUE)),
                position);
        int keyCount = union.schema().size() - 1;
        Schema schema = union.schema().select(Lists.createRange(0, keyCount));
        List<Expression> keys = Expressions.referenceColumns(schema);
        DataType type = DataType.BOOLEAN.withNullable(true);
        List<Aggregation> extremes = Lists.map(
                List.of(AggregateCall.Kind.MIN, AggregateCall.Kind.MAX),
                kind -> new Aggregation(
                        kind, new Expression.ColumnReference(keyCount, DataType.BOOLEAN), false, type, List.of()));
        List<Expression> conjuncts = List.of(
                Expressions.createPredicate(ScalarFunction.IS_FALSE, new Expression.ColumnReference(keyCount, type)),
                Expressions.createPredicate(
                        isInSecond ? ScalarFunction.IS_TRUE : ScalarFunction.IS_FALSE,
                        new Expression.ColumnReference(keyCount + 1, type)));
        return new BoundQuery(
                new Relation.Calc(
                        new Relation.Aggregate(union.relation(), keys, extremes, true, position),
                        new Selection(conjuncts, keys)),
                schema);
    }

    private static BoundQuery appendOrigin(BoundQuery input, Expression isSecond) {
        return new BoundQuery(
                new Relation.Calc(
                        input.relation(),
                        new Selection(List.of(), Lists.concatenate(listUnionColumns(input), List.of(isSecond)))),
                input.schema().append(List.of(new Field("is_second", DataType.BOOLEAN))));
    }

    private static void requireEqualColumnCounts(List<BoundQuery> inputs, String subject, Position position) {
        int expectedCount = inputs.getFirst().schema().size();
        for (BoundQuery input : inputs) {
            if (input.schema().size() != expectedCount) {
                throw position.createError(subject + " have " + expectedCount + " and "
                        + input.schema().size() + " columns");
            }
        }
    }

    private static BoundQuery uniteInputs(List<BoundQuery> inputs, Position position) {
        Schema first = inputs.getFirst().schema();
        List<List<Expression>> columnsByInput = Lists.map(inputs, SetOperationBinder::listUnionColumns);
        Schema schema = new Schema(Lists.map(Lists.createRange(0, first.size()), column -> {
            List<Expression> values = Lists.map(columnsByInput, columns -> columns.get(column));
            return new Field(first.getField(column).name(), position.locateErrors(() -> Types.findCommonType(values)));
        }));
        List<Relation> relations = Lists.map(Lists.createRange(0, inputs.size()), input -> {
            List<Expression> projections = position.locateErrors(() -> Lists.map(
                    Lists.createRange(0, schema.size()),
                    column -> Types.castValue(columnsByInput.get(input).get(column), schema.getType(column))));
            return new Relation.Calc(inputs.get(input).relation(), new Selection(List.of(), projections));
        });
        return new BoundQuery(new Relation.Union(relations), schema);
    }

    /** Returns references to the columns, except that a NULL stays a literal and so adapts to the other input. */
    private static List<Expression> listUnionColumns(BoundQuery input) {
        List<Expression> columns = Expressions.referenceColumns(input.schema());
        if (!(input.relation() instanceof Relation.Calc calc)) {
            return columns;
        }
        List<Expression> projections = calc.selection().projections();
        return Lists.map(
                Lists.createRange(0, columns.size()),
                index -> Literals.isNull(projections.get(index)) ? projections.get(index) : columns.get(index));
    }
}

package org.australis.sql.bind;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Ranking;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation.Frame;
import org.australis.sql.logical.Relation.Ordering;
import org.australis.sql.logical.Types;
import org.australis.sql.logical.WindowFunction;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/** Binds the function and the window of one OVER call. */
final class WindowCallBinder {
    private final SyntaxTree tree;
    private final ExpressionBinder binder;
    private final SqlCall function;
    private final Position position;
    private final WindowSpecification window;
    private final List<Expression> keys;
    private final List<Ordering> order;

    WindowCallBinder(SyntaxTree tree, SqlCall over, List<SqlNode> namedWindows, ExpressionBinder binder) {
        this.tree = tree;
        this.binder = binder;
        function = over.operand(0);
        position = tree.getPosition(over);
        window = WindowSpecification.resolveWindow(tree, over.operand(1), namedWindows);
        keys = Lists.map(window.partitionKeys(), binder::bindExpression);
        order = Lists.map(window.orderTerms(), binder::bindOrdering);
    }

    WindowCall bindCall() {
        window.refuseFrameOptions(position);
        String name = ExpressionBinder.getFunctionName(function);
        return switch (name) {
            case "ROW_NUMBER", "RANK", "DENSE_RANK" -> {
                requireForm(name + "()", 0, 0);
                yield createSortedCall(new WindowFunction.Rank(Ranking.valueOf(name)));
            }
            case "LAG", "LEAD" -> {
                requireForm(name + "(value [, offset [, default]])", 1, 3);
                yield bindOffset(name);
            }
            default -> bindAggregate();
        };
    }

    private void requireForm(String signature, int minArgumentCount, int maxArgumentCount) {
        if (function.operandCount() < minArgumentCount
                || function.operandCount() > maxArgumentCount
                || function.getFunctionQuantifier() != null
                || order.isEmpty()
                || window.hasFrame()) {
            throw position.createError(
                    "expected " + signature + " OVER ([PARTITION BY ...] ORDER BY ...), without a frame");
        }
    }

    private WindowCall bindOffset(String name) {
        Expression value = binder.bindExpression(function.operand(0));
        int rowCount =
                function.operandCount() > 1 ? binder.bindRowOffset(function.operand(1), "the offset of " + name) : 1;
        Expression defaultValue =
                function.operandCount() > 2 ? binder.bindExpression(function.operand(2)) : Literals.NULL;
        return position.locateErrors(() -> {
            DataType type = Types.findCommonType(List.of(value, defaultValue));
            return createSortedCall(new WindowFunction.Offset(
                    Types.castValue(value, type),
                    Types.castValue(defaultValue, type),
                    name.equals("LAG") ? -rowCount : rowCount));
        });
    }

    private WindowCall bindAggregate() {
        Aggregation aggregation = AggregateCallBinder.bindAggregation(tree, function, binder, order);
        if (order.isEmpty() && !window.hasFrame()) {
            return new WindowCall.RangeCall(new Frame(keys, null, 0), aggregation);
        }
        if (!window.hasTimeRange()) {
            return createSortedCall(new WindowFunction.Aggregate(aggregation, window.bindRowFrame(binder, position)));
        }
        if (order.size() != 1
                || order.getFirst().descending()
                || order.getFirst().value().type().kind() != DataType.Kind.TIMESTAMP) {
            throw position.createError(
                    "a RANGE frame must be ordered by one time column, ascending; use ROWS for another order");
        }
        return new WindowCall.RangeCall(
                new Frame(keys, order.getFirst().value(), window.bindTimeRange(binder, position)), aggregation);
    }

    private WindowCall createSortedCall(WindowFunction sortedFunction) {
        return new WindowCall.SortedCall(new WindowCall.SortedWindow(keys, order), sortedFunction);
    }
}

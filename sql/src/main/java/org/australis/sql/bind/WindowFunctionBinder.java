package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWindow;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Relation.Frame;
import org.australis.sql.logical.Relation.Ordering;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/**
 * Binds the OVER calls of one SELECT. Until its placeholders are resolved, call k appears in an expression as column
 * {@code -1 - k}.
 */
final class WindowFunctionBinder {
    private final QueryBinder queries;
    private final SyntaxTree tree;
    private final SqlSelect select;
    private final ExpressionBinder binder;
    private final List<WindowCall> calls = new ArrayList<>();
    private final Map<WindowCall, Position> positions = new HashMap<>();
    private final Map<WindowCall, Integer> outputColumns = new HashMap<>();

    private sealed interface WindowCall {}

    private record FrameCall(Frame frame, Aggregation aggregation) implements WindowCall {}

    private record RowNumberCall(List<Expression> keys, List<Ordering> order) implements WindowCall {}

    WindowFunctionBinder(QueryBinder queries, SqlSelect select, ExpressionBinder binder) {
        this.queries = queries;
        this.select = select;
        this.binder = binder;
        tree = queries.tree();
    }

    /** Returns the placeholder of an OVER call. */
    Expression bindCall(SqlCall over) {
        queries.resolver().countOperator(tree.getPosition(over));
        SqlCall function = over.operand(0);
        SqlWindow window = resolveWindow(over.operand(1));
        List<Expression> keys = Lists.map(window.getPartitionList(), binder::bindExpression);
        List<Ordering> order = Lists.map(window.getOrderList(), this::bindOrdering);
        WindowCall call;
        DataType type = DataType.BIGINT;
        if (ExpressionBinder.getFunctionName(function).equals("ROW_NUMBER")) {
            if (function.operandCount() > 0 || order.isEmpty() || window.getLowerBound() != null) {
                throw tree.createError(over, "ROW_NUMBER needs ORDER BY, and takes neither an argument nor a frame");
            }
            call = new RowNumberCall(keys, order);
        } else {
            Aggregation aggregation = GroupingBinder.bindAggregation(tree, function, binder);
            call = new FrameCall(bindFrame(over, window, keys, order), aggregation);
            type = aggregation.type();
        }
        positions.putIfAbsent(call, tree.getPosition(over));
        return new Expression.ColumnReference(-1 - Lists.addIfAbsent(calls, call), type);
    }

    /**
     * Appends a column for each call. Aggregates come first, so that a filter on a row number reaches its operator.
     *
     * @param rewriter rewrites an operand over the columns of {@code input}
     */
    Relation applyFunctions(Relation input, BiFunction<Expression, Position, Expression> rewriter) {
        Map<Frame, List<FrameCall>> callsByFrame = new LinkedHashMap<>();
        for (WindowCall call : calls) {
            if (call instanceof FrameCall frameCall) {
                callsByFrame
                        .computeIfAbsent(frameCall.frame(), _ -> new ArrayList<>())
                        .add(frameCall);
            }
        }
        Relation relation = input;
        for (List<FrameCall> group : callsByFrame.values()) {
            Position position = assignColumns(group, relation);
            UnaryOperator<Expression> rewrite = operand -> rewriter.apply(operand, position);
            Frame frame = group.getFirst().frame();
            Expression time = frame.time() == null ? null : rewrite.apply(frame.time());
            relation = new Relation.Over(
                    relation,
                    new Frame(Lists.map(frame.keys(), rewrite), time, frame.preceding()),
                    Lists.map(group, call -> call.aggregation().mapArgument(rewrite)),
                    position);
        }
        for (WindowCall call : calls) {
            if (call instanceof RowNumberCall rowNumber) {
                Position position = assignColumns(List.of(rowNumber), relation);
                List<Ordering> order = Lists.map(
                        rowNumber.order(),
                        term -> new Ordering(
                                rewriter.apply(term.value(), position), term.descending(), term.nullsFirst()));
                List<Expression> keys = Lists.map(rowNumber.keys(), key -> rewriter.apply(key, position));
                relation = new Relation.RowNumber(relation, keys, order, position);
            }
        }
        return relation;
    }

    Expression resolvePlaceholders(Expression expression) {
        return Expressions.mapColumnIndexes(
                expression,
                index -> index >= 0 ? index : Objects.requireNonNull(outputColumns.get(calls.get(-1 - index))));
    }

    /** Places the calls after the columns of {@code input}, and returns the position of the first. */
    private Position assignColumns(List<? extends WindowCall> group, Relation input) {
        for (int index = 0; index < group.size(); index++) {
            outputColumns.put(group.get(index), input.getColumnCount() + index);
        }
        return Objects.requireNonNull(positions.get(group.getFirst()));
    }

    private SqlWindow resolveWindow(SqlNode node) {
        if (node instanceof SqlWindow window) {
            if (window.getRefName() != null) {
                throw tree.createError(
                        node, "a window cannot extend a named window; write OVER name, or the whole window");
            }
            return window;
        }
        String name = ((SqlIdentifier) node).getSimple();
        for (SqlNode declaration : select.getWindowList()) {
            SqlIdentifier declaredName = ((SqlWindow) declaration).getDeclName();
            if (declaredName != null && declaredName.getSimple().equalsIgnoreCase(name)) {
                return resolveWindow(declaration);
            }
        }
        throw tree.createError(node, "window '" + name + "' is not in the WINDOW clause");
    }

    /** As in Flink, NULL is the smallest value unless the term says otherwise. */
    private Ordering bindOrdering(SqlNode term) {
        boolean hasNullOrder = term.getKind() == SqlKind.NULLS_FIRST || term.getKind() == SqlKind.NULLS_LAST;
        SqlNode directed = hasNullOrder ? ((SqlCall) term).operand(0) : term;
        boolean descending = directed.getKind() == SqlKind.DESCENDING;
        SqlNode value = descending ? ((SqlCall) directed).operand(0) : directed;
        boolean nullsFirst = hasNullOrder ? term.getKind() == SqlKind.NULLS_FIRST : !descending;
        return new Ordering(binder.bindExpression(value), descending, nullsFirst);
    }

    private Frame bindFrame(SqlCall over, SqlWindow window, List<Expression> keys, List<Ordering> order) {
        SqlNode lower = window.getLowerBound();
        SqlNode upper = window.getUpperBound();
        if (order.isEmpty() && lower == null) {
            return new Frame(keys, null, 0);
        }
        boolean hasBoundedStart =
                lower != null && (lower.getKind() == SqlKind.PRECEDING || SqlWindow.isCurrentRow(lower));
        if (lower == null
                || !hasBoundedStart
                || window.isRows()
                || !window.isAllowPartial()
                || (upper != null && !SqlWindow.isCurrentRow(upper))
                || !SqlWindow.isExcludeNoOthers(window.getExclude())) {
            throw tree.createError(
                    over,
                    "this frame keeps state for every key forever or is not supported; use RANGE BETWEEN INTERVAL '...'"
                            + " PRECEDING AND CURRENT ROW");
        }
        if (order.size() != 1
                || order.getFirst().descending()
                || order.getFirst().value().type().kind() != DataType.Kind.TIMESTAMP) {
            throw tree.createError(over, "a RANGE frame must be ordered by one time column, ascending");
        }
        long preceding =
                lower instanceof SqlCall bound ? binder.bindDuration(bound.operand(0), "the PRECEDING bound", 0) : 0;
        return new Frame(keys, order.getFirst().value(), preceding);
    }
}

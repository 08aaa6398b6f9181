package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlSelect;
import org.australis.engine.plan.Expression;
import org.australis.sql.bind.WindowCall.RangeCall;
import org.australis.sql.bind.WindowCall.SortedCall;
import org.australis.sql.bind.WindowCall.SortedWindow;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Relation.Frame;
import org.australis.sql.logical.WindowFunction;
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

    WindowFunctionBinder(QueryBinder queries, SqlSelect select, ExpressionBinder binder) {
        this.queries = queries;
        this.select = select;
        this.binder = binder;
        tree = queries.tree();
    }

    /** Returns the placeholder of an OVER call. */
    Expression bindCall(SqlCall over) {
        queries.resolver().countOperator(tree.getPosition(over));
        WindowCall call = new WindowCallBinder(tree, over, select.getWindowList(), binder).bindCall();
        positions.putIfAbsent(call, tree.getPosition(over));
        return new Expression.ColumnReference(-1 - Lists.addIfAbsent(calls, call), call.getType());
    }

    /**
     * Appends a column for each call. Rankings come last, so that a filter on a rank reaches its operator.
     *
     * @param rewriter rewrites an operand over the columns of {@code input}
     */
    Relation applyFunctions(Relation input, BiFunction<Expression, Position, Expression> rewriter) {
        Map<Frame, List<RangeCall>> callsByFrame = new LinkedHashMap<>();
        Map<SortedWindow, List<SortedCall>> callsByWindow = new LinkedHashMap<>();
        for (WindowCall call : calls) {
            switch (call) {
                case RangeCall range ->
                    callsByFrame
                            .computeIfAbsent(range.frame(), _ -> new ArrayList<>())
                            .add(range);
                case SortedCall sorted ->
                    callsByWindow
                            .computeIfAbsent(sorted.window(), _ -> new ArrayList<>())
                            .add(sorted);
            }
        }
        Relation relation = input;
        for (List<RangeCall> group : callsByFrame.values()) {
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
        List<List<SortedCall>> sortedGroups = new ArrayList<>(callsByWindow.values());
        sortedGroups.sort(Comparator.comparing(
                group -> group.size() == 1 && group.getFirst().function() instanceof WindowFunction.Rank));
        for (List<SortedCall> group : sortedGroups) {
            Position position = assignColumns(group, relation);
            UnaryOperator<Expression> rewrite = operand -> rewriter.apply(operand, position);
            SortedWindow window = group.getFirst().window();
            relation = new Relation.OrderedOver(
                    relation,
                    Lists.map(window.keys(), rewrite),
                    Lists.map(window.order(), term -> term.mapValue(rewrite)),
                    Lists.map(group, call -> call.function().mapOperands(rewrite)),
                    position);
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
}

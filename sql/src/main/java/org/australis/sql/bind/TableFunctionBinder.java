package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/** Binds one call of TUMBLE, HOP or SESSION. */
final class TableFunctionBinder {
    private static final long MAX_WINDOWS_PER_ROW = 100_000;
    private static final String WINDOW_TIME = "window_time";
    private static final Map<String, List<String>> PARAMETERS = Map.of(
            "TUMBLE", List.of("DATA", "TIMECOL", "SIZE"),
            "HOP", List.of("DATA", "TIMECOL", "SLIDE", "SIZE"),
            "SESSION", List.of("DATA", "TIMECOL", "GAP"));

    private final QueryBinder queries;
    private final SyntaxTree tree;
    private final SqlCall call;
    private final String name;
    private final List<SqlNode> partitionKeys = new ArrayList<>();
    private final Map<String, SqlNode> arguments = new HashMap<>();

    TableFunctionBinder(QueryBinder queries, SqlCall call) {
        this.queries = queries;
        this.call = call;
        tree = queries.tree();
        name = ExpressionBinder.getFunctionName(call);
    }

    FromItem bindCall() {
        assignArguments();
        SqlNode data = getArgument("DATA");
        BoundQuery input = data instanceof SqlIdentifier table ? queries.bindName(table) : queries.bindQuery(data);
        ExpressionBinder binder = new ExpressionBinder(tree, Scope.fromSchema("", input.schema()));
        SqlNode timeNode = unwrapDescriptor(getArgument("TIMECOL"));
        Expression time = binder.bindExpression(timeNode);
        if (time.type().kind() != DataType.Kind.TIMESTAMP) {
            throw tree.createError(
                    timeNode, "the time column of " + name + " must be a TIMESTAMP, but is " + time.type());
        }
        Position position = tree.getPosition(timeNode);
        if (name.equals("SESSION")) {
            long gap = binder.bindDuration(getArgument("GAP"), "the gap", 1);
            List<Expression> keys = Lists.map(partitionKeys, binder::bindExpression);
            return createItem(new Relation.Session(input.relation(), time, keys, gap, position), input, time, gap);
        }
        if (!partitionKeys.isEmpty()) {
            throw tree.createError(partitionKeys.getFirst(), name + " takes no PARTITION BY; put the keys in GROUP BY");
        }
        long size = binder.bindDuration(getArgument("SIZE"), "the window size", 1);
        long slide = name.equals("HOP") ? binder.bindDuration(getArgument("SLIDE"), "the slide", 1) : size;
        long pane = Timestamps.computeGcd(slide, size);
        if (Math.max(size, slide) / pane > MAX_WINDOWS_PER_ROW) {
            throw tree.getPosition(call)
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "the size and the slide of HOP must be at most " + MAX_WINDOWS_PER_ROW
                                    + " times their greatest common divisor");
        }
        return createItem(new Relation.Window(input.relation(), time, slide, size, position), input, time, pane);
    }

    private void assignArguments() {
        List<String> parameters = PARAMETERS.get(name);
        if (parameters == null) {
            throw tree.createError(call, "table function " + name + " is not supported; use TUMBLE, HOP or SESSION");
        }
        for (SqlNode operand : call.getOperandList()) {
            if (arguments.size() == 1 && !partitionKeys.isEmpty() && operand instanceof SqlIdentifier) {
                // The parser reads the b of PARTITION BY a, b as the next argument.
                partitionKeys.add(operand);
                continue;
            }
            SqlNode value = operand;
            String parameter = arguments.size() < parameters.size() ? parameters.get(arguments.size()) : "";
            if (operand instanceof SqlCall assignment && operand.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
                value = assignment.operand(0);
                parameter = assignment.<SqlIdentifier>operand(1).getSimple().toUpperCase(Locale.ROOT);
            }
            if (!parameters.contains(parameter) || arguments.put(parameter, unwrapPartitioning(value)) != null) {
                throw tree.createError(
                        operand, "unexpected argument; " + name + " takes " + String.join(", ", parameters));
            }
        }
    }

    private SqlNode unwrapPartitioning(SqlNode argument) {
        if (!(argument instanceof SqlCall table) || argument.getKind() != SqlKind.SET_SEMANTICS_TABLE) {
            return argument;
        }
        if (!table.<SqlNodeList>operand(2).isEmpty()) {
            throw tree.createError(table.operand(2), "the table argument of " + name + " takes no ORDER BY");
        }
        partitionKeys.addAll(table.<SqlNodeList>operand(1));
        return table.operand(0);
    }

    private SqlNode unwrapDescriptor(SqlNode argument) {
        if (argument instanceof SqlCall descriptor
                && ExpressionBinder.getFunctionName(descriptor).equals("DESCRIPTOR")
                && descriptor.operandCount() == 1
                && descriptor.operand(0) instanceof SqlIdentifier column) {
            return column;
        }
        throw tree.createError(argument, "expected DESCRIPTOR(column) with the time column of " + name);
    }

    private SqlNode getArgument(String parameter) {
        SqlNode argument = arguments.get(parameter);
        if (argument == null) {
            throw tree.createError(call, name + " lacks its argument " + parameter);
        }
        return argument;
    }

    /**
     * Names the output. The window columns replace input columns of the same names. window_time is the last instant of
     * the window at the time column's precision, which is at least milliseconds and divides {@code grid}.
     */
    private static FromItem createItem(Relation relation, BoundQuery input, Expression time, long grid) {
        Schema schema = input.schema().append(PlanNode.WINDOW_FIELDS);
        List<Expression> columns = Expressions.referenceColumns(schema);
        long resolution = Math.min(
                Timestamps.MILLISECOND, Math.powExact(10L, 9 - time.type().precision()));
        while (grid % resolution != 0) {
            resolution /= 10;
        }
        Expression windowTime = new Expression.Call(
                ScalarFunction.SUBTRACT,
                List.of(columns.getLast(), Literals.createInterval(resolution)),
                DataType.TIMESTAMP);
        Schema windowSchema =
                new Schema(PlanNode.WINDOW_FIELDS).append(List.of(new Field(WINDOW_TIME, DataType.TIMESTAMP)));
        List<Integer> kept = Lists.filter(
                Lists.createRange(0, schema.size()),
                index -> index >= input.schema().size()
                        || windowSchema.indexOf(schema.getField(index).name()) < 0);
        Selection selection =
                new Selection(List.of(), Lists.concatenate(Lists.map(kept, columns::get), List.of(windowTime)));
        Schema outputSchema =
                schema.select(kept).append(List.of(windowSchema.fields().getLast()));
        return FromItem.fromQuery(new BoundQuery(new Relation.Calc(relation, selection), outputSchema), "");
    }
}

package org.australis.sql.bind;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/** Binds one call of TUMBLE, HOP, CUMULATE, SESSION, CLUSTER or THROTTLE. */
final class TableFunctionBinder {
    private static final long MAX_WINDOWS_PER_ROW = 100_000;
    private static final Field WINDOW_TIME_FIELD = new Field("window_time", DataType.TIMESTAMP);

    private final SyntaxTree tree;
    private final SqlCall call;
    private final String name;
    private final TableArguments arguments;
    private final BoundQuery input;
    private final ExpressionBinder binder;
    private final Expression time;
    private final Position timePosition;

    TableFunctionBinder(QueryBinder queries, SqlCall call) {
        this.call = call;
        tree = queries.tree();
        name = ExpressionBinder.getFunctionName(call);
        arguments = new TableArguments(tree, call);
        SqlNode data = arguments.getArgument("DATA");
        input = data instanceof SqlIdentifier table ? queries.bindName(table) : queries.bindQuery(data);
        binder = new ExpressionBinder(tree, Scope.fromSchema("", input.schema()));
        SqlNode timeNode = arguments.getColumn("TIMECOL", "the time column");
        time = binder.bindExpression(timeNode);
        timePosition = tree.getPosition(timeNode);
    }

    FromItem bindCall() {
        if (time.type().kind() != DataType.Kind.TIMESTAMP) {
            throw timePosition.createError(
                    "the time column of " + name + " must be a TIMESTAMP, but is " + time.type());
        }
        List<Expression> keys = Lists.map(arguments.getPartitionKeys(), binder::bindExpression);
        return switch (name) {
            case "SESSION" -> bindSession(keys);
            case "CLUSTER" -> bindCluster(keys);
            case "THROTTLE" -> bindThrottle(keys);
            default -> bindAlignedWindow();
        };
    }

    private FromItem bindSession(List<Expression> keys) {
        long gap = bindDuration("GAP", "the gap");
        return createItem(new Relation.Session(input.relation(), time, keys, gap, timePosition), List.of(), gap);
    }

    private FromItem bindCluster(List<Expression> keys) {
        long gap = bindDuration("GAP", "the gap");
        SqlNode valueNode = arguments.getColumn("VALUECOL", "the value column");
        Expression value = binder.bindExpression(valueNode);
        if (!Types.isNumeric(value.type())) {
            throw tree.createError(
                    valueNode,
                    "the value column of CLUSTER must be a number, but is " + value.type()
                            + "; use PARTITION BY to require equal values");
        }
        if (value.type().isWideDecimal()) {
            throw tree.createError(
                    valueNode,
                    "the value column of CLUSTER is " + value.type()
                            + "; cast it to a DOUBLE, or to a DECIMAL of at most 18 digits");
        }
        SqlNode toleranceNode = arguments.getArgument("TOLERANCE");
        if (!(toleranceNode instanceof SqlNumericLiteral literal)
                || literal.getValueAs(BigDecimal.class).signum() < 0) {
            throw tree.createError(toleranceNode, "the tolerance must be a number literal of at least 0, such as 3.5");
        }
        // Exact values differ by whole units of their scale, so further digits of the tolerance have no effect.
        BigDecimal number = literal.getValueAs(BigDecimal.class);
        BigDecimal limit =
                Types.isExact(value.type()) ? number.setScale(value.type().scale(), RoundingMode.DOWN) : number;
        DataType type = switch (value.type().kind()) {
            case INT, BIGINT -> DataType.BIGINT;
            case DECIMAL -> Types.createDecimal(DataType.MAX_NARROW_PRECISION - limit.scale(), limit.scale());
            default -> DataType.DOUBLE;
        };
        Expression.Literal tolerance =
                tree.getPosition(toleranceNode).locateErrors(() -> Literals.parseLiteral(limit.toString(), type));
        long maxDuration = bindDuration("MAX_DURATION", "the maximum duration");
        return createItem(
                new Relation.Cluster(
                        input.relation(),
                        time,
                        keys,
                        gap,
                        Types.castValue(value, type),
                        tolerance,
                        maxDuration,
                        timePosition),
                List.of(PlanNode.CLUSTER_ID_FIELD),
                Timestamps.computeGcd(gap, maxDuration));
    }

    private FromItem bindThrottle(List<Expression> keys) {
        List<Relation.Ordering> order = Lists.map(arguments.getOrderTerms(), binder::bindOrdering);
        long holdOff = bindDuration("HOLD_OFF", "the hold-off");
        Relation throttle = new Relation.Throttle(input.relation(), time, keys, order, holdOff, timePosition);
        return FromItem.fromQuery(new BoundQuery(throttle, input.schema()), "");
    }

    private FromItem bindAlignedWindow() {
        if (!arguments.getPartitionKeys().isEmpty()) {
            throw tree.createError(
                    arguments.getPartitionKeys().getFirst(), name + " takes no PARTITION BY; put the keys in GROUP BY");
        }
        long size = bindDuration("SIZE", "the window size");
        long slide = switch (name) {
            case "HOP" -> bindDuration("SLIDE", "the slide");
            case "CUMULATE" -> bindDuration("STEP", "the step");
            default -> size;
        };
        boolean cumulative = name.equals("CUMULATE");
        if (cumulative && size % slide != 0) {
            throw tree.createError(
                    arguments.getArgument("SIZE"),
                    "the window size of CUMULATE must be a multiple of its step, such as "
                            + Durations.formatDuration(Math.ceilDiv(size, slide) * slide));
        }
        long pane = Timestamps.computeGcd(slide, size);
        if (Math.max(size, slide) / pane > MAX_WINDOWS_PER_ROW) {
            throw tree.getPosition(call)
                    .createError(
                            AustralisException.Code.LIMIT_EXCEEDED,
                            "the two intervals of " + name + " must be at most " + MAX_WINDOWS_PER_ROW
                                    + " times their greatest common divisor");
        }
        return createItem(
                new Relation.Window(input.relation(), time, slide, size, cumulative, timePosition), List.of(), pane);
    }

    private long bindDuration(String parameter, String description) {
        return binder.bindDuration(arguments.getArgument(parameter), description, 1);
    }

    /**
     * Names the output of a relation that appends {@code extraFields} and the window bounds. The new columns replace
     * input columns of the same names. window_time is the last instant of the window at the time column's precision,
     * which is at least milliseconds and divides {@code grid}.
     */
    private FromItem createItem(Relation relation, List<Field> extraFields, long grid) {
        Schema appended = new Schema(extraFields).append(PlanNode.WINDOW_FIELDS);
        Schema schema = input.schema().append(appended.fields());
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
        Schema newColumns = appended.append(List.of(WINDOW_TIME_FIELD));
        List<Integer> kept = Lists.filter(
                Lists.createRange(0, schema.size()),
                index -> index >= input.schema().size()
                        || newColumns.indexOf(schema.getField(index).name()) < 0);
        Selection selection =
                new Selection(List.of(), Lists.concatenate(Lists.map(kept, columns::get), List.of(windowTime)));
        Schema outputSchema = schema.select(kept).append(List.of(WINDOW_TIME_FIELD));
        return FromItem.fromQuery(new BoundQuery(new Relation.Calc(relation, selection), outputSchema), "");
    }
}

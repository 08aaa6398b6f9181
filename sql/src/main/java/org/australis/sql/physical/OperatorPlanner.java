package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.schema.Field;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.explain.ExpressionFormatter;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.TermBudget;
import org.australis.sql.time.RowTimes;
import org.australis.sql.time.TimeAnalysis;
import org.jspecify.annotations.Nullable;

/** Plans relations, and holds what the planners of the individual operators share. */
public final class OperatorPlanner {
    private static final int MAX_NAME_LENGTH = 48;

    private final Position queryPosition;
    private final TieColumns tieColumns;
    private final TermBudget termBudget = new TermBudget();
    private final List<TableDefinition> tables = new ArrayList<>();
    private final List<String> referenceTables = new ArrayList<>();
    private final TimeAnalysis times;
    private final @Nullable Long stateTtl;
    private boolean isStateTtlUsed;

    private OperatorPlanner(
            Position queryPosition,
            TieColumns tieColumns,
            Function<TableDefinition, RowTimes> tableTimes,
            @Nullable Long stateTtl) {
        this.stateTtl = stateTtl;
        times = new TimeAnalysis(port -> tableTimes.apply(tables.get(port)));
        this.tieColumns = tieColumns;
        this.queryPosition = queryPosition;
    }

    public static OperatorTree planQuery(Relation relation, Schema schema, Position position, PlannerOptions options) {
        return planQuery(relation, schema, position, RowTimes::forTable, options);
    }

    /** {@code tableTimes} returns what is known about the timestamps of a table's rows. */
    public static OperatorTree planQuery(
            Relation relation, Schema schema, Position position, Function<TableDefinition, RowTimes> tableTimes) {
        return planQuery(relation, schema, position, tableTimes, PlannerOptions.DEFAULT);
    }

    private static OperatorTree planQuery(
            Relation relation,
            Schema schema,
            Position position,
            Function<TableDefinition, RowTimes> tableTimes,
            PlannerOptions options) {
        TieColumns tieColumns = new TieColumns();
        Selection request = new Selection(List.of(), Expressions.referenceColumns(schema));
        while (true) {
            int extensionCount = tieColumns.getExtensionCount();
            OperatorPlanner planner = new OperatorPlanner(position, tieColumns, tableTimes, options.stateTtl());
            Long emitInterval = options.emitInterval();
            ViewPlanner.View view = emitInterval == null
                    ? null
                    : new ViewPlanner(planner, position).planView(relation, request, emitInterval);
            PlanNode root = view == null ? planner.planRelation(relation, request) : view.root();
            if (options.stateTtl() != null && !planner.isStateTtlUsed) {
                throw position.createError(
                        "option state_ttl has no effect on this query; it applies to a materialized view, a join without time bounds, and ROW_NUMBER or a frame from UNBOUNDED PRECEDING outside a window");
            }
            if (tieColumns.getExtensionCount() == extensionCount) {
                return new OperatorTree(
                        root,
                        planner.tables,
                        List.copyOf(planner.referenceTables),
                        planner.times,
                        view == null ? null : view.log());
            }
        }
    }

    boolean hasStateTtl() {
        return stateTtl != null;
    }

    /** Returns the option state_ttl, or else {@code Timestamps.END}, for an operator that applies it. */
    long applyStateTtl() {
        isStateTtlUsed = true;
        return Objects.requireNonNullElse(stateTtl, Timestamps.END);
    }

    /** Returns a plan whose output is exactly {@code request} applied to {@code relation}. */
    PlanNode planRelation(Relation relation, Selection request) {
        boolean breaksTies = relation instanceof Relation.OrderedOver
                || relation instanceof Relation.Throttle
                || (relation instanceof Relation.Join join && join.limit() != null);
        List<Expression> otherColumns = breaksTies ? tieColumns.addRead(relation, request) : List.of();
        if (otherColumns.isEmpty()) {
            return planOperator(relation, request);
        }
        PlanNode node = planOperator(
                relation, new Selection(request.conjuncts(), Lists.concatenate(request.projections(), otherColumns)));
        List<Expression> columns = Expressions.referenceColumns(node.schema());
        return applySelection(
                node,
                new Selection(
                        List.of(), columns.subList(0, request.projections().size())));
    }

    private PlanNode planOperator(Relation relation, Selection request) {
        return switch (relation) {
            case Relation.Calc calc -> planRelation(calc.input(), composeSelections(request, calc.selection()));
            case Relation.Table table -> planTable(table.definition(), request);
            case Relation.Union union -> planUnion(union, request);
            case Relation.Window window -> new WindowPlanner(this).planWindow(window, request);
            case Relation.Session session -> new WindowPlanner(this).planSession(session, request);
            case Relation.Over over -> new WindowPlanner(this).planOver(over, request);
            case Relation.Cluster cluster -> new WindowPlanner(this).planCluster(cluster, request);
            case Relation.Throttle throttle -> new WindowPlanner(this).planThrottle(throttle, request);
            case Relation.OrderedOver over -> new OrderedOverPlanner(this).planOver(over, request);
            case Relation.Aggregate aggregate -> new AggregatePlanner(this).planAggregate(aggregate, request);
            case Relation.Join join -> new JoinPlanner(this).planJoin(join, request);
            case Relation.Snapshot snapshot ->
                throw snapshot.position()
                        .createError(
                                "a subquery of FOR SYSTEM_TIME AS OF cannot test another subquery; move that test to the outer WHERE");
            case Relation.SingleRow _, Relation.Sort _ ->
                throw queryPosition.createError("constant rows, ORDER BY and LIMIT have no result time");
            case Relation.Unpruned unpruned -> planUnpruned(unpruned, request);
        };
    }

    /** Merges {@code selection} with all the filters and projections at the top of {@code relation}. */
    Relation.Calc fuseCalcs(Relation relation, Selection selection) {
        return relation instanceof Relation.Calc calc
                ? fuseCalcs(calc.input(), composeSelections(selection, calc.selection()))
                : new Relation.Calc(relation, selection);
    }

    PlanNode addInput(TableDefinition table) {
        return new PlanNode.Input(Lists.addIfAbsent(tables, table), table.schema());
    }

    void addReferenceTable(String name) {
        Lists.addIfAbsent(referenceTables, name);
    }

    RowTimes getTimes(PlanNode node) {
        return times.getTimes(node);
    }

    /** Refuses a column that cannot be the time column of {@code operatorName}. */
    TimeColumn requireTimeColumn(PlanNode input, int column, String operatorName, Position position) {
        RowTimes inputTimes = getTimes(input);
        if (!inputTimes.isBounded(column)) {
            throw position.createError(
                    "'" + input.schema().getField(column).name() + "' cannot be the time column of "
                            + operatorName
                            + ", because it can be NULL or arbitrarily far from the time at which its row is known;"
                            + " use a table's time column, or window_start, window_end or window_time (after SESSION: window_end)");
        }
        return new TimeColumn(column, inputTimes.getMaxOffset(column));
    }

    /** Returns the key that determines earliest when a group is complete, and refuses keys that have no time column. */
    TimeColumn requireTimeKey(PlanNode input, List<Integer> keys, String clause, Position position) {
        RowTimes inputTimes = getTimes(input);
        List<TimeColumn> candidates = Lists.map(
                Lists.filter(keys, inputTimes::isBounded), key -> new TimeColumn(key, inputTimes.getMaxOffset(key)));
        // Both window columns of CUMULATE have the same range, but window_end is complete first.
        return candidates.stream()
                .min(Comparator.comparingLong((TimeColumn key) -> inputTimes.getOffsetRange(key.index()))
                        .thenComparingLong(key -> inputTimes.computeMaxLag(key, candidates)))
                .orElseThrow(
                        () -> position.createError(clause + " includes no time column, so no group is ever complete"
                                + " and the state would grow without bound; include window_start and window_end of TUMBLE, HOP or"
                                + " SESSION, or make this the outermost operation of a MATERIALIZED VIEW"));
    }

    /**
     * Returns the conjuncts that keep or drop whole groups of the given key columns, and so can be evaluated first. A DOUBLE
     * key is excluded because 0.0 and -0.0 share a group although an expression can tell them apart.
     */
    public static List<Expression> listKeyConjuncts(List<Expression> conjuncts, List<Expression> keys) {
        List<Expression> safeKeys = Lists.filter(
                keys, key -> key instanceof ColumnReference && key.type().physicalType() != PhysicalType.DOUBLE);
        Set<Integer> indexes = Expressions.collectColumns(safeKeys).keySet();
        return Lists.filter(conjuncts, conjunct -> Expressions.referencesOnly(conjunct, indexes::contains));
    }

    /** Returns {@code input} with the selection applied, or {@code input} itself if the selection changes nothing. */
    public static PlanNode applySelection(PlanNode input, Selection selection) {
        Schema schema = input.schema();
        List<Integer> indexes = Lists.map(
                selection.projections(),
                projection -> projection instanceof ColumnReference column ? column.index() : -1);
        if (selection.conjuncts().isEmpty() && indexes.equals(Lists.createRange(0, schema.size()))) {
            return input;
        }
        List<Field> fields = Lists.map(
                selection.projections(),
                projection -> new Field(
                        abbreviateName(ExpressionFormatter.formatExpression(projection, schema)), projection.type()));
        return new PlanNode.Calc(
                input,
                Expressions.combineConjuncts(selection.conjuncts()),
                selection.projections(),
                new Schema(fields));
    }

    /** Shortens the generated name of an intermediate column, which only EXPLAIN shows. */
    static String abbreviateName(String name) {
        return name.codePointCount(0, name.length()) <= MAX_NAME_LENGTH
                ? name
                : name.substring(0, name.offsetByCodePoints(0, MAX_NAME_LENGTH)) + "...";
    }

    private Selection composeSelections(Selection outer, Selection inner) {
        Selection composed = queryPosition.locateErrors(() -> outer.composeWith(inner));
        composed.listExpressions().forEach(this::countTerms);
        return composed;
    }

    /** Shared subexpressions count each time, since the next rewrite copies them. */
    private void countTerms(Expression expression) {
        if (expression instanceof Expression.Literal literal && literal.value() != null) {
            termBudget.addText(literal.value(), queryPosition);
        }
        termBudget.addTerms(1, queryPosition);
        if (expression instanceof Expression.Call call) {
            call.arguments().forEach(this::countTerms);
        }
    }

    private PlanNode planTable(TableDefinition table, Selection request) {
        if (table.reference()) {
            throw queryPosition.createError("reference table '" + table.name() + "' has no event time; it can only be"
                    + " filtered, projected and joined to a stream table, and not as the outer side of the join");
        }
        return applySelection(addInput(table), request);
    }

    private PlanNode planUnpruned(Relation.Unpruned unpruned, Selection request) {
        List<Expression> columns = new ArrayList<>(unpruned.columns());
        List<Expression> projections = Lists.map(
                request.projections(),
                value -> value instanceof ColumnReference
                        ? value
                        : new ColumnReference(Lists.addIfAbsent(columns, value), value.type()));
        return applySelection(
                planRelation(unpruned.input(), new Selection(request.conjuncts(), columns)),
                new Selection(List.of(), projections));
    }

    private PlanNode planUnion(Relation.Union union, Selection request) {
        List<PlanNode> inputs = new ArrayList<>();
        for (Relation input : union.inputs()) {
            PlanNode node = planRelation(input, request);
            inputs.addAll(node instanceof PlanNode.Union nested ? nested.inputs() : List.of(node));
        }
        return new PlanNode.Union(List.copyOf(inputs));
    }
}

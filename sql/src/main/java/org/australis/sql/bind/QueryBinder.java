package org.australis.sql.bind;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.Types;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;

/**
 * Binds the queries of one text: SELECT, UNION ALL and WITH.
 *
 * @param commonTables the WITH items in scope. Each use binds its item again, so that it counts against the size limit.
 */
record QueryBinder(NameResolver resolver, SyntaxTree tree, Map<String, Supplier<BoundQuery>> commonTables) {
    BoundQuery bindQuery(SqlNode node) {
        resolver.countOperator(tree.getPosition(node));
        return switch (node) {
            case SqlSelect select -> new SelectBinder(this, select).bindSelect();
            case SqlWith with -> bindWith(with);
            case SqlOrderBy orderBy ->
                throw tree.createError(
                        orderBy.orderList.isEmpty() ? orderBy : orderBy.orderList.getFirst(),
                        "ORDER BY and LIMIT would wait for the end of the stream; results are ordered by time, and"
                                + " ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY ...) ranks a window");
            case SqlCall call when call.getKind() == SqlKind.EXPLICIT_TABLE -> bindName(call.operand(0));
            case SqlCall call
            when call.getKind() == SqlKind.UNION
                    && call.getOperator() instanceof SqlSetOperator union
                    && union.isAll() -> bindUnion(call);
            case SqlCall call
            when call.isA(SqlKind.SET_QUERY) ->
                throw tree.createError(
                        call.operand(1),
                        call.getOperator().getName() + " would keep every row of the stream; use UNION ALL, or"
                                + " [NOT] EXISTS with a time bound");
            default ->
                throw tree.createError(
                        node, node.getKind() + " is not supported as a query; " + suggestRewrite(node.getKind()));
        };
    }

    /** Binds the name of a table, a view or a WITH item. */
    BoundQuery bindName(SqlIdentifier identifier) {
        String name = String.join(".", identifier.names).toLowerCase(Locale.ROOT);
        Supplier<BoundQuery> commonTable = commonTables.get(name);
        return commonTable != null ? commonTable.get() : resolver.resolveName(name, tree.getPosition(identifier));
    }

    /** Returns the names that {@code AS t} or {@code AS t (a, b)} gives to the columns of {@code schema}. */
    Scope createAliasScope(Schema schema, SqlCall alias) {
        return Scope.fromSchema(
                alias.<SqlIdentifier>operand(1).getSimple(),
                renameColumns(schema, alias.getOperandList().subList(2, alias.operandCount())));
    }

    /** Applies a column list, as in {@code t (a, b)}. */
    private Schema renameColumns(Schema schema, List<SqlNode> names) {
        if (names.isEmpty()) {
            return schema;
        }
        if (names.size() != schema.size()) {
            throw tree.createError(
                    names.getFirst(), "the list has " + names.size() + " names for " + schema.size() + " columns");
        }
        return new Schema(Lists.map(
                Lists.createRange(0, names.size()),
                index -> new Field(((SqlIdentifier) names.get(index)).getSimple(), schema.getType(index))));
    }

    private static String suggestRewrite(SqlKind kind) {
        return switch (kind) {
            case VALUES -> "load the rows into a REFERENCE TABLE";

            case PIVOT -> "use one aggregate with FILTER (WHERE ...) for each column";
            case UNPIVOT -> "use UNION ALL with one SELECT for each column";
            case UNNEST -> "join the rows before they are aggregated";
            case TABLESAMPLE -> "filter on a column, as in WHERE MOD(id, 10) = 0";
            default -> "use SELECT";
        };
    }

    private BoundQuery bindWith(SqlWith with) {
        QueryBinder binder = this;
        for (SqlNode node : with.withList) {
            SqlWithItem item = (SqlWithItem) node;
            if (item.recursive.booleanValue()) {
                throw tree.createError(
                        item.name,
                        "WITH RECURSIVE is not supported; use CLUSTER for transitive links, or THROTTLE for a hold-off");
            }
            QueryBinder itemBinder = binder;
            Map<String, Supplier<BoundQuery>> tables = new HashMap<>(binder.commonTables);
            tables.put(item.name.getSimple().toLowerCase(Locale.ROOT), () -> {
                BoundQuery query = itemBinder.bindQuery(item.query);
                List<SqlNode> names = item.columnList == null ? List.of() : item.columnList;
                return new BoundQuery(query.relation(), renameColumns(query.schema(), names));
            });
            resolver.countOperator(tree.getPosition(item.name));
            binder = new QueryBinder(resolver, tree, tables);
        }
        return binder.bindQuery(with.body);
    }

    private BoundQuery bindUnion(SqlCall union) {
        List<BoundQuery> inputs = Lists.map(union.getOperandList(), this::bindQuery);
        Schema first = inputs.getFirst().schema();
        Position position = tree.getPosition(union.operand(1));
        if (first.size() != inputs.getLast().schema().size()) {
            throw position.createError("the inputs of UNION ALL have " + first.size() + " and "
                    + inputs.getLast().schema().size() + " columns");
        }
        List<List<Expression>> columnsByInput = Lists.map(inputs, QueryBinder::listUnionColumns);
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

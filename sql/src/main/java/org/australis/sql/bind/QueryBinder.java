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
import org.australis.sql.logical.Lists;
import org.australis.sql.parse.SyntaxTree;

/**
 * Binds the queries of one text: SELECT, UNION ALL and WITH.
 *
 * @param commonTables the WITH items in scope. Each use binds its item again, so that it counts against the size limit.
 */
record QueryBinder(NameResolver resolver, SyntaxTree tree, Map<String, Supplier<BoundQuery>> commonTables) {
    /** Returns the tree. In a one-shot SELECT, its expressions can have subqueries over {@code commonTables}. */
    @Override
    public SyntaxTree tree() {
        OneShotContext context = resolver.getOneShotContext();
        return context == null ? tree : tree.withExtension(new ConstantBinder(this, context));
    }

    /** Binds a subquery that must have one column. */
    BoundQuery bindColumnQuery(SqlNode node) {
        BoundQuery query = bindQuery(node);
        if (query.schema().size() != 1) {
            throw tree.createError(
                    node,
                    "the subquery must have one column, but has "
                            + query.schema().size());
        }
        return query;
    }

    BoundQuery bindQuery(SqlNode node) {
        resolver.countOperator(tree.getPosition(node));
        return switch (node) {
            case SqlSelect select -> new SelectBinder(this, select).bindSelect(null);
            case SqlWith with -> declareItems(with).bindQuery(with.body);
            case SqlOrderBy orderBy when resolver.isOneShot() -> bindOrderedQuery(orderBy.query, orderBy);
            case SqlCall call
            when resolver.isOneShot() && call.isA(SqlKind.SET_QUERY) ->
                new SetOperationBinder(this).bindOperation(call);
            case SqlCall call
            when resolver.isOneShot() && call.getKind() == SqlKind.VALUES ->
                new SetOperationBinder(this).bindValues(call);
            case SqlOrderBy orderBy ->
                throw tree.createError(
                        orderBy.orderList.isEmpty() ? orderBy : orderBy.orderList.getFirst(),
                        "ORDER BY and LIMIT would wait for the end of the stream; results are ordered by time, and"
                                + " ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY ...) ranks a window");
            case SqlCall call when call.getKind() == SqlKind.EXPLICIT_TABLE -> bindName(call.operand(0));
            case SqlCall call
            when call.getKind() == SqlKind.UNION
                    && call.getOperator() instanceof SqlSetOperator union
                    && union.isAll() -> new SetOperationBinder(this).bindOperation(call);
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

    private BoundQuery bindOrderedQuery(SqlNode node, SqlOrderBy orderBy) {
        if (node instanceof SqlWith with) {
            return declareItems(with).bindOrderedQuery(with.body, orderBy);
        }
        SortBinder sort = new SortBinder(tree(), orderBy);
        return node instanceof SqlSelect select
                ? new SelectBinder(this, select).bindSelect(sort)
                : sort.sortResult(bindQuery(node));
    }

    private QueryBinder declareItems(SqlWith with) {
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
                return resolver.recordRead(
                        new BoundQuery(query.relation(), renameColumns(query.schema(), names)),
                        tree.getPosition(item.name));
            });
            resolver.countOperator(tree.getPosition(item.name));
            binder = new QueryBinder(resolver, tree, tables);
        }
        return binder;
    }
}

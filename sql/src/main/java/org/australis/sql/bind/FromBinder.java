package org.australis.sql.bind;

import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSnapshot;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause: tables, subqueries, aliases and joins. */
final class FromBinder {
    private final QueryBinder queries;
    private final SyntaxTree tree;

    private final @Nullable Scope probeScope;

    FromBinder(QueryBinder queries) {
        this(queries, null);
    }

    /** Creates a binder for the right side of a join. FOR SYSTEM_TIME AS OF can name the columns of {@code probeScope}. */
    FromBinder(QueryBinder queries, @Nullable Scope probeScope) {
        this.queries = queries;
        this.probeScope = probeScope;
        tree = queries.tree();
    }

    FromItem bindFromClause(SqlSelect select) {
        SqlNode from = select.getFrom();
        if (from == null && queries.resolver().isOneShot()) {
            return new FromItem(new Relation.SingleRow(), new Scope(List.of(), null));
        }
        if (from == null) {
            throw tree.createError(
                    select,
                    "a SELECT needs a FROM clause; select from a table, or load constants into a REFERENCE TABLE");
        }
        return bindItem(from);
    }

    FromItem bindItem(SqlNode node) {
        queries.resolver().countOperator(tree.getPosition(node));
        FromItem item = switch (node.getKind()) {
            case IDENTIFIER -> {
                SqlIdentifier name = (SqlIdentifier) node;
                yield FromItem.fromQuery(queries.bindName(name), name.names.getLast());
            }
            case AS -> applyAlias(bindItem(((SqlCall) node).operand(0)), (SqlCall) node);
            case JOIN -> new JoinBinder(queries, (SqlJoin) node).bindJoin();
            case COLLECTION_TABLE -> {
                SqlCall call = ((SqlCall) node).operand(0);
                yield ExpressionBinder.getFunctionName(call).equals(PredictionBinder.FUNCTION_NAME)
                        ? PredictionBinder.bindCall(queries, call)
                        : new TableFunctionBinder(queries, call).bindCall();
            }
            case LATERAL ->
                throw tree.createError(
                        node,
                        "LATERAL must be the right side of an inner or LEFT join; write stream LEFT JOIN LATERAL (...) ON TRUE");
            case SNAPSHOT -> bindSnapshot((SqlSnapshot) node);
            default -> FromItem.fromQuery(queries.bindQuery(node), "");
        };
        SelectItem.checkColumnCount(item.scope().entries().size(), tree.getPosition(node));
        return item;
    }

    FromItem applyAlias(FromItem item, SqlCall alias) {

        List<Scope.Entry> entries = item.scope().listEntries("");
        Schema schema = new Schema(Lists.map(
                entries, entry -> new Field(entry.name(), entry.value().type())));
        List<Expression> values = Lists.map(entries, Scope.Entry::value);
        Relation relation = values.equals(item.scope().listColumns())
                ? item.relation()
                : new Relation.Calc(item.relation(), new Selection(List.of(), values));
        return new FromItem(
                relation,
                queries.createAliasScope(schema, alias)
                        .hideEntries(index -> entries.get(index).isHidden()));
    }

    private FromItem bindSnapshot(SqlSnapshot snapshot) {
        SqlNode period = snapshot.getPeriod();
        FromItem item = new FromBinder(queries).bindItem(snapshot.getTableRef());
        if (!(item.relation() instanceof Relation.Table table)
                || table.definition().primaryKey().isEmpty()) {
            throw tree.createError(
                    snapshot.getTableRef(),
                    "FOR SYSTEM_TIME AS OF needs a table with a PRIMARY KEY; declare one in"
                            + " CREATE TABLE, name that table here, and put its filters in ON");
        }
        if (probeScope == null) {
            throw tree.createError(
                    snapshot.getTableRef(),
                    "FOR SYSTEM_TIME AS OF needs a stream row to take the time from; write"
                            + " stream [LEFT] JOIN table FOR SYSTEM_TIME AS OF stream.ts");
        }
        Expression time = new ExpressionBinder(tree, probeScope).bindExpression(period);
        return new FromItem(new Relation.Snapshot(table.definition(), time, tree.getPosition(period)), item.scope());
    }
}

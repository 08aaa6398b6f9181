package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.parse.SyntaxTree;

/** Binds a FROM clause: tables, subqueries, aliases and joins. */
final class FromBinder {
    private final QueryBinder queries;
    private final SyntaxTree tree;

    FromBinder(QueryBinder queries) {
        this.queries = queries;
        tree = queries.tree();
    }

    FromItem bindFromClause(SqlSelect select) {
        SqlNode from = select.getFrom();
        if (from == null) {
            throw tree.createError(select, "a SELECT needs a FROM clause");
        }
        return bindItem(from);
    }

    private FromItem bindItem(SqlNode node) {
        queries.resolver().countOperator(tree.getPosition(node));
        return switch (node.getKind()) {
            case IDENTIFIER -> {
                SqlIdentifier name = (SqlIdentifier) node;
                yield FromItem.fromQuery(queries.bindName(name), name.names.getLast());
            }
            case AS -> bindAlias((SqlCall) node);
            case JOIN -> bindJoin((SqlJoin) node);
            case COLLECTION_TABLE -> new TableFunctionBinder(queries, ((SqlCall) node).operand(0)).bindCall();
            case LATERAL -> throw tree.createError(node, "LATERAL is not supported; use a join and a ROW_NUMBER top-N");
            case SNAPSHOT ->
                throw tree.createError(
                        node, "FOR SYSTEM_TIME AS OF is not supported; use a reference table or an interval join");
            default -> FromItem.fromQuery(queries.bindQuery(node), "");
        };
    }

    private FromItem bindAlias(SqlCall alias) {
        FromItem item = bindItem(alias.operand(0));
        String qualifier = alias.<SqlIdentifier>operand(1).getSimple();
        List<Scope.Entry> entries = item.scope().listEntries("");
        Schema schema = queries.renameColumns(
                new Schema(Lists.map(
                        entries, entry -> new Field(entry.name(), entry.value().type()))),
                alias.getOperandList().subList(2, alias.operandCount()));
        List<Scope.Entry> renamed = Lists.map(
                Lists.createRange(0, entries.size()),
                index -> new Scope.Entry(
                        qualifier,
                        schema.getField(index).name(),
                        entries.get(index).value(),
                        false));
        return new FromItem(item.relation(), new Scope(renamed, null));
    }

    /** A RIGHT join is a LEFT join of the swapped inputs. Its scope keeps the columns in their written order. */
    private FromItem bindJoin(SqlJoin join) {
        JoinType type = translateJoinType(join);
        boolean isSwapped = join.getJoinType() == org.apache.calcite.sql.JoinType.RIGHT;
        FromItem writtenLeft = bindItem(join.getLeft());
        FromItem writtenRight = bindItem(join.getRight());
        FromItem left = isSwapped ? writtenRight : writtenLeft;
        FromItem right = isSwapped ? writtenLeft : writtenRight;
        int leftCount = left.relation().getColumnCount();
        Scope leftScope = left.scope();
        Scope rightScope = right.scope()
                .mapValues(value -> Expressions.replaceColumns(value, column -> {
                    DataType columnType =
                            column.type().withNullable(column.type().nullable() || type == JoinType.LEFT);
                    return new Expression.ColumnReference(column.index() + leftCount, columnType);
                }));
        List<Scope.Entry> entries = isSwapped
                ? Lists.concatenate(rightScope.entries(), leftScope.entries())
                : Lists.concatenate(leftScope.entries(), rightScope.entries());
        List<Expression> conjuncts = new ArrayList<>();
        SqlNode condition = join.getCondition();
        if (condition != null && join.getConditionType() == JoinConditionType.USING) {
            entries = bindUsing((SqlNodeList) condition, leftScope, rightScope, entries, conjuncts);
        } else if (condition != null) {
            ExpressionBinder binder = new ExpressionBinder(tree, new Scope(entries, null));
            conjuncts.addAll(Expressions.splitConjuncts(binder.bindCondition(condition)));
        } else if (type == JoinType.LEFT) {
            throw tree.createError(join, "an outer join needs ON or USING");
        }
        Relation relation =
                new Relation.Join(left.relation(), right.relation(), type, conjuncts, tree.getPosition(join));
        return new FromItem(relation, new Scope(entries, null));
    }

    /** Adds the equalities to {@code conjuncts}, and returns the entries with one unqualified copy of each column first. */
    private List<Scope.Entry> bindUsing(
            SqlNodeList names, Scope left, Scope right, List<Scope.Entry> entries, List<Expression> conjuncts) {
        List<Scope.Entry> common = new ArrayList<>();
        for (SqlNode node : names) {
            String name = ((SqlIdentifier) node).names.getLast();
            conjuncts.add(tree.getPosition(node).locateErrors(() -> {
                Scope.Entry entry = left.getEntry("", name);
                common.add(new Scope.Entry("", entry.name(), entry.value(), false));
                return FunctionTable.bindCall(
                        "=", List.of(entry.value(), right.getEntry("", name).value()));
            }));
        }
        Scope commonScope = new Scope(common, null);
        return Lists.concatenate(
                common,
                Lists.map(
                        entries,
                        entry -> commonScope.findEntry("", entry.name()) == null
                                ? entry
                                : new Scope.Entry(entry.qualifier(), entry.name(), entry.value(), true)));
    }

    private JoinType translateJoinType(SqlJoin join) {
        if (join.isNatural()) {
            throw tree.createError(join, "NATURAL JOIN is not supported; write the condition with ON or USING");
        }
        return switch (join.getJoinType()) {
            case INNER, CROSS, COMMA -> JoinType.INNER;
            case LEFT, RIGHT -> JoinType.LEFT;
            default ->
                throw tree.createError(
                        join,
                        join.getJoinType()
                                + " JOIN is not supported; combine a LEFT JOIN and NOT EXISTS with UNION ALL");
        };
    }
}

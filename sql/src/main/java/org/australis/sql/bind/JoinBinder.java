package org.australis.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.sql.function.FunctionTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/** Binds one join of a FROM clause. RIGHT and FULL joins are expressed by LEFT and ANTI joins. */
final class JoinBinder {
    private enum Kind {
        INNER,
        LEFT,
        RIGHT,
        FULL,
        SEMI,
        ANTI
    }

    private final QueryBinder queries;
    private final SyntaxTree tree;
    private final SqlJoin join;
    private final Position position;
    private final Kind kind;

    JoinBinder(QueryBinder queries, SqlJoin join) {
        this.queries = queries;
        this.join = join;
        tree = queries.tree();
        position = tree.getPosition(join);
        if (join.isNatural()) {
            throw position.createError("NATURAL JOIN is not supported; write the condition with ON or USING");
        }
        kind = switch (join.getJoinType()) {
            case INNER, CROSS, COMMA -> Kind.INNER;
            case LEFT ->
                tree.beginsWith(join, "SEMI") ? Kind.SEMI : tree.beginsWith(join, "ANTI") ? Kind.ANTI : Kind.LEFT;
            case RIGHT -> Kind.RIGHT;
            case FULL -> Kind.FULL;
            default -> throw position.createError(join.getJoinType() + " JOIN is not supported; use LEFT JOIN LATERAL");
        };
    }

    FromItem bindJoin() {
        if (kind != Kind.INNER && join.getCondition() == null) {
            throw position.createError(
                    "a " + kind + " JOIN has no condition; add ON or USING, or ON TRUE after LATERAL");
        }
        int initialOperatorCount = queries.resolver().getOperatorCount();
        boolean keepsRight = kind == Kind.RIGHT || kind == Kind.FULL;
        SqlJoin commaJoin = keepsRight ? liftComma(join) : null;
        if (commaJoin != null) {
            return new JoinBinder(queries, commaJoin).bindJoin();
        }
        FromItem left = new FromBinder(queries).bindItem(join.getLeft());
        if (LateralBinder.isLateral(join.getRight()) && (kind == Kind.INNER || kind == Kind.LEFT)) {
            return new LateralBinder(queries, join, left).bindJoin(kind == Kind.LEFT ? JoinType.LEFT : JoinType.INNER);
        }
        FromItem right = new FromBinder(queries, keepsRight ? null : left.scope()).bindItem(join.getRight());
        Scope leftScope = left.scope().mapValues(value -> moveColumns(value, 0, keepsRight));
        Scope rightScope = right.scope()
                .mapValues(value ->
                        moveColumns(value, left.relation().getColumnCount(), kind == Kind.LEFT || kind == Kind.FULL));
        Scope scope = new Scope(Lists.concatenate(leftScope.entries(), rightScope.entries()), null);
        List<String> commonNames = listUsingNames();
        SqlNode condition = join.getCondition();
        List<Expression> conjuncts = condition == null
                ? List.of()
                : commonNames.isEmpty()
                        ? Expressions.splitConjuncts(new ExpressionBinder(tree, scope).bindCondition(condition))
                        : combineUsingColumns("=", leftScope, rightScope);
        if (kind == Kind.FULL) {
            // The plan has two copies of each input.
            queries.resolver().countOperators(queries.resolver().getOperatorCount() - initialOperatorCount, position);
        }
        Relation relation = createRelation(prepareInput(left), prepareInput(right), conjuncts, scope.listColumns());
        if (kind == Kind.SEMI || kind == Kind.ANTI) {
            return new FromItem(relation, left.scope());
        }
        if (commonNames.isEmpty()) {
            return new FromItem(relation, scope);
        }
        Scope commonSource = kind == Kind.RIGHT ? rightScope : leftScope;
        return prependCommonColumns(
                new FromItem(relation, scope),
                commonNames,
                kind == Kind.FULL
                        ? combineUsingColumns("COALESCE", leftScope, rightScope)
                        : Lists.map(
                                commonNames,
                                name -> commonSource.getEntry("", name).value()));
    }

    /**
     * Returns {@code a, (b JOIN c)} for the parser's {@code (a, b) JOIN c}, since JOIN has a higher precedence than a comma. Returns null if
     * {@code node} has no comma.
     */
    private static @Nullable SqlJoin liftComma(SqlNode node) {
        if (!(node instanceof SqlJoin join)) {
            return null;
        }
        if (join.getJoinType() == org.apache.calcite.sql.JoinType.COMMA) {
            return join;
        }
        SqlJoin comma = liftComma(join.getLeft());
        return comma == null
                ? null
                : replaceInputs(comma, comma.getLeft(), replaceInputs(join, comma.getRight(), join.getRight()));
    }

    private static SqlJoin replaceInputs(SqlJoin join, SqlNode left, SqlNode right) {
        SqlJoin copy = SqlNode.clone(join);
        copy.setLeft(left);
        copy.setRight(right);
        return copy;
    }

    private Relation prepareInput(FromItem input) {
        return kind == Kind.FULL
                ? Relation.Unpruned.wrapInput(input.relation(), input.scope().listColumns())
                : input.relation();
    }

    /** Returns a relation with {@code columns}, the left and then the right ones, or only the left ones for SEMI and ANTI. */
    private Relation createRelation(
            Relation left, Relation right, List<Expression> conjuncts, List<Expression> columns) {
        JoinType type = switch (kind) {
            case INNER -> JoinType.INNER;
            case LEFT, RIGHT, FULL -> JoinType.LEFT;
            case SEMI -> JoinType.SEMI;
            case ANTI -> JoinType.ANTI;
        };
        Relation.Join written = new Relation.Join(left, right, type, conjuncts, position);
        if (kind == Kind.RIGHT) {
            return new Relation.Calc(
                    written.swapInputs(type), new Selection(List.of(), Lists.map(columns, written::swapColumns)));
        }
        if (kind != Kind.FULL) {
            return written;
        }
        List<Expression> padded = Lists.map(
                columns,
                column -> Expressions.referencesOnly(column, index -> index < left.getColumnCount())
                        ? new Expression.Literal(null, column.type())
                        : written.swapColumns(column));
        return new Relation.Union(List.of(
                new Relation.Calc(written, new Selection(List.of(), columns)),
                new Relation.Calc(written.swapInputs(JoinType.ANTI), new Selection(List.of(), padded))));
    }

    private List<SqlNode> listUsingNodes() {
        return join.getConditionType() == JoinConditionType.USING && join.getCondition() instanceof SqlNodeList names
                ? names
                : List.of();
    }

    private List<String> listUsingNames() {
        List<String> names = new ArrayList<>();
        for (SqlNode node : listUsingNodes()) {
            String name = ((SqlIdentifier) node).names.getLast();
            if (names.stream().anyMatch(name::equalsIgnoreCase)) {
                throw tree.createError(node, "USING lists column '" + name + "' twice; remove one");
            }
            names.add(name);
        }
        return names;
    }

    /** Applies a function to the two columns of each USING name. */
    private List<Expression> combineUsingColumns(String function, Scope left, Scope right) {
        return Lists.map(listUsingNodes(), node -> {
            String name = ((SqlIdentifier) node).names.getLast();
            return tree.getPosition(node)
                    .locateErrors(() -> FunctionTable.bindCall(
                            function,
                            List.of(
                                    left.getEntry("", name).value(),
                                    right.getEntry("", name).value())));
        });
    }

    /** Adds an unqualified column for each USING name. They come first in the scope, and hide the inputs' columns. */
    private static FromItem prependCommonColumns(FromItem item, List<String> names, List<Expression> values) {
        List<Expression> columns = item.scope().listColumns();
        Scope common = new Scope(
                Lists.map(
                        Lists.createRange(0, names.size()),
                        index -> new Scope.Entry(
                                "",
                                item.scope().entries().stream()
                                        .map(Scope.Entry::name)
                                        .filter(names.get(index)::equalsIgnoreCase)
                                        .findFirst()
                                        .orElseThrow(),
                                new Expression.ColumnReference(
                                        columns.size() + index,
                                        values.get(index).type()),
                                false)),
                null);
        List<Scope.Entry> others = Lists.map(
                item.scope().entries(),
                entry -> common.findEntry("", entry.name()) == null
                        ? entry
                        : new Scope.Entry(entry.qualifier(), entry.name(), entry.value(), true, entry.isHidden()));
        return new FromItem(
                new Relation.Calc(item.relation(), new Selection(List.of(), Lists.concatenate(columns, values))),
                new Scope(Lists.concatenate(common.entries(), others), null));
    }

    private static Expression moveColumns(Expression value, int distance, boolean isNullExtended) {
        return Expressions.replaceColumns(
                value,
                column -> new Expression.ColumnReference(
                        column.index() + distance,
                        column.type().withNullable(column.type().nullable() || isNullExtended)));
    }
}

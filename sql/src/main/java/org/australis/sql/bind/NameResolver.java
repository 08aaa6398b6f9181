package org.australis.sql.bind;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Relation;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TermBudget;

/** Resolves the table and view names of one query. It expands views, and limits the size of the expansion. */
public final class NameResolver {
    private static final int MAX_OPERATOR_COUNT = 300;

    private final SqlCatalog catalog;
    private final Set<String> dependencies = new LinkedHashSet<>();
    private final Set<String> expandingViews = new HashSet<>();
    private final Map<String, SyntaxTree> viewTrees = new HashMap<>();
    private final TermBudget termBudget = new TermBudget();
    private int operatorCount;

    public NameResolver(SqlCatalog catalog) {
        this.catalog = catalog;
    }

    public BoundQuery bindQuery(SqlText select) {
        return bindTree(SyntaxTree.parseQuery(select, termBudget));
    }

    /** Returns the tables and views that have been resolved. */
    public List<String> listDependencies() {
        return List.copyOf(dependencies);
    }

    BoundQuery resolveName(String name, Position position) {
        dependencies.add(name);
        TableDefinition table = catalog.findTable(name);
        if (table != null) {
            return new BoundQuery(new Relation.Table(table), table.schema());
        }
        String text = catalog.findViewText(name);
        if (text == null) {
            throw position.createError("table or view '" + name + "' does not exist");
        }
        if (!expandingViews.add(name)) {
            throw position.createError("view '" + name + "' refers to itself");
        }
        BoundQuery view = bindTree(viewTrees.computeIfAbsent(
                name, _ -> SyntaxTree.parseQuery(new SqlText(text, new Position("view " + name, 1, 1)), termBudget)));
        expandingViews.remove(name);
        return view;
    }

    /** Counts a query block, a FROM item or a window function against the limit. */
    void countOperator(Position position) {
        countOperators(1, position);
    }

    int getOperatorCount() {
        return operatorCount;
    }

    void countOperators(int count, Position position) {
        operatorCount += count;
        if (operatorCount > MAX_OPERATOR_COUNT) {
            throw position.createError(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the query, with its views and grouping sets expanded, has more than " + MAX_OPERATOR_COUNT
                            + " SELECTs, FROM items and window functions");
        }
    }

    private BoundQuery bindTree(SyntaxTree tree) {
        return new QueryBinder(this, tree, Map.of()).bindQuery(tree.getRoot());
    }
}

package org.australis.sql.bind;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.core.AustralisException;
import org.australis.core.schema.TableDefinition;
import org.australis.engine.plan.UpsertLog;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Relation;
import org.australis.sql.parse.SyntaxTree;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;
import org.australis.sql.syntax.TermBudget;
import org.jspecify.annotations.Nullable;

/** Resolves the table and view names of one query. It expands views, and limits the size of the expansion. */
public final class NameResolver {
    private static final int MAX_OPERATOR_COUNT = 300;

    private final SqlCatalog catalog;
    private final Set<String> dependencies = new LinkedHashSet<>();
    private final Set<String> expandingViews = new HashSet<>();
    private final Map<String, SyntaxTree> viewTrees = new HashMap<>();
    private final TermBudget termBudget = new TermBudget();
    private final RoutineBinder routines;
    private int operatorCount;
    private boolean isMaterializedView;

    private final @Nullable OneShotContext oneShotContext;
    private final Map<Position, Integer> readCounts = new HashMap<>();

    public NameResolver(SqlCatalog catalog) {
        this(catalog, null);
    }

    /** {@code oneShotContext} is null for a continuous query. */
    public NameResolver(SqlCatalog catalog, @Nullable OneShotContext oneShotContext) {
        this.catalog = catalog;
        this.oneShotContext = oneShotContext;
        routines = new RoutineBinder(catalog, termBudget, dependencies::add);
    }

    public static NameResolver createForQuery(SqlCatalog catalog, boolean isMaterializedView) {
        NameResolver resolver = new NameResolver(catalog);
        resolver.isMaterializedView = isMaterializedView;
        return resolver;
    }

    /** Returns whether an aggregate may lack GROUP BY. */
    boolean allowsGlobalAggregate() {
        return isOneShot() || isMaterializedView;
    }

    /** Returns the positions of the views and WITH items that a one-shot SELECT has read more than once. */
    public Set<Position> listRepeatedDefinitions() {
        return readCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 1)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    RoutineBinder getRoutines() {
        return routines;
    }

    boolean isOneShot() {
        return oneShotContext != null;
    }

    @Nullable
    OneShotContext getOneShotContext() {
        return oneShotContext;
    }

    /** Records one read of a view or WITH item, and returns what that read computes. */
    BoundQuery recordRead(BoundQuery query, Position definition) {
        if (oneShotContext == null) {
            return query;
        }
        readCounts.merge(definition, 1, Integer::sum);
        return oneShotContext.unprunedDefinitions().contains(definition)
                ? new BoundQuery(
                        Relation.Unpruned.wrapInput(query.relation(), Expressions.referenceColumns(query.schema())),
                        query.schema())
                : query;
    }

    public BoundQuery bindQuery(SqlText select) {
        return bindTree(SyntaxTree.parseQuery(select, termBudget));
    }

    /** Returns the tables, views and routines that have been resolved. */
    public List<String> listDependencies() {
        return List.copyOf(dependencies);
    }

    BoundQuery resolveName(String qualifiedName, Position position) {
        String name = qualifiedName.replaceFirst("^public\\.", "");
        TableDefinition table = catalog.findTable(name);
        String text = table == null ? catalog.findViewText(name) : null;
        if (table == null && text == null && oneShotContext != null) {
            RecordTable record = catalog.findRecord(Objects.requireNonNullElse(RecordTable.findQueryName(name), name));
            UpsertLog log = record == null ? null : record.plan().upsertLog();
            if (record != null && log != null && RecordTable.findQueryName(name) == null) {
                dependencies.add(record.definition().name());
                return CurrentRows.bindView(record, log, oneShotContext, position);
            }
            table = record == null ? null : record.definition();
        }
        dependencies.add(table == null ? name : table.name());
        if (table != null) {
            return new BoundQuery(new Relation.Table(table), table.schema());
        }
        if (text == null) {
            throw position.createError(
                    (isOneShot() ? "table, view or query '" : "table or view '") + name + "' does not exist");
        }
        if (!expandingViews.add(name)) {
            throw position.createError("view '" + name + "' refers to itself");
        }
        Position start = new Position("view " + name, 1, 1);
        BoundQuery view = bindTree(
                viewTrees.computeIfAbsent(name, _ -> SyntaxTree.parseQuery(new SqlText(text, start), termBudget)));
        expandingViews.remove(name);
        return recordRead(view, start);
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
        return new QueryBinder(this, tree.withExtension(routines), Map.of()).bindQuery(tree.getRoot());
    }

    /** Returns the size of what has been bound. */
    public long estimateBytes() {
        return termBudget.estimateBytes();
    }
}

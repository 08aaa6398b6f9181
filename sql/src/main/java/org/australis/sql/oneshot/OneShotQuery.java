package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.QueryPlanner;
import org.australis.sql.bind.BoundQuery;
import org.australis.sql.bind.NameResolver;
import org.australis.sql.bind.OneShotContext;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Selection;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.SqlText;

/** A bound SELECT that runs once. It is immutable. */
public final class OneShotQuery {
    /** Each use of a subquery's result is a literal, and a constant of the compiled expression. */
    private static final int CONSTANT_COPY_COUNT = 2;

    private final SqlText text;
    private final SqlCatalog catalog;
    private final OneShotContext context;
    private final BoundQuery query;
    private final List<String> dependencies;
    private final Set<Position> repeatedDefinitions;
    private final boolean hasSubqueries;
    private final long boundBytes;

    /** Checks names and types, and reads no rows. {@code currentTime} is the value of NOW(). */
    public OneShotQuery(SqlText text, SqlCatalog catalog, List<Expression.Literal> parameters, long currentTime) {
        this.text = text;
        this.catalog = catalog;
        List<BoundQuery> subqueries = new ArrayList<>();
        context = new OneShotContext(
                currentTime,
                parameters,
                subquery -> {
                    subqueries.add(subquery);
                    return Batch.EMPTY;
                },
                Set.of());
        NameResolver resolver = new NameResolver(catalog, context);
        query = resolver.bindQuery(text);
        dependencies = resolver.listDependencies();
        repeatedDefinitions = resolver.listRepeatedDefinitions();
        hasSubqueries = !subqueries.isEmpty();
        boundBytes = resolver.estimateBytes();
    }

    /** Returns the size of this object, in which views and {@code *} are expanded. */
    public long estimateBytes() {
        return boundBytes;
    }

    public Schema getSchema() {
        return QueryPlanner.makeNamesUnique(query.schema());
    }

    /** Returns the names of all tables, views and records that an execution may read. */
    public List<String> listDependencies() {
        return dependencies;
    }

    /** Passes the result to {@code output}, in order and in non-empty batches. If it throws, those rows are not the whole result. */
    public void execute(Execution execution, Consumer<Batch> output) {
        RelationRunner runner = new RelationRunner(execution, catalog, text.start());
        try (Execution.Account constants = execution.openAccount(() -> {})) {
            BoundQuery executable = bindForExecution(runner, constants);
            runner.runInOrder(
                    executable.relation(), selectAll(executable), rows -> BatchChunks.emitChunks(rows, output));
        } catch (RuntimeException exception) {
            // A cancelled operator throws an exception of its own.
            execution.throwIfCancelled();
            throw exception;
        }
    }

    /** Ties break by the computed columns, so reads of one definition that are planned separately must compute the same ones. */
    private BoundQuery bindForExecution(RelationRunner runner, Execution.Account constants) {
        if (!hasSubqueries
                && (repeatedDefinitions.isEmpty()
                        || runner.tryPlanContinuous(query.relation(), selectAll(query)) != null)) {
            return query;
        }
        Map<BoundQuery, Batch> subqueryRows = new HashMap<>();
        Function<BoundQuery, Batch> evaluator = subquery -> {
            Batch result = subqueryRows.computeIfAbsent(subquery, _ -> {
                try (RowCollector rows = new RowCollector(runner.getExecution())) {
                    runner.runInOrder(subquery.relation(), selectAll(subquery), rows);
                    return rows.takeRows();
                }
            });
            constants.addBytes(CONSTANT_COPY_COUNT * result.estimateBytes());
            return result;
        };
        return new NameResolver(
                        catalog,
                        new OneShotContext(context.currentTime(), context.parameters(), evaluator, repeatedDefinitions))
                .bindQuery(text);
    }

    private static Selection selectAll(BoundQuery query) {
        return new Selection(List.of(), Expressions.referenceColumns(query.schema()));
    }
}

package org.australis.sql;

import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.syntax.SqlText;

/**
 * Turns SELECT text into plans. The methods are deterministic and thread-safe, and the first call loads Calcite. Every
 * error is an {@link AustralisException} that names the line, the column and the cause.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class QueryPlanner {
    private QueryPlanner() {}

    public static QueryPlan plan(SqlText select, SqlCatalog catalog, PlannerOptions options) {
        throw new UnsupportedOperationException();
    }

    /** Checks the syntax, names and types of a view. Whether its state is bounded depends on the query that reads it. */
    public static ViewDescription validateView(SqlText select, SqlCatalog catalog) {
        throw new UnsupportedOperationException();
    }

    /** Compiles a scalar expression over the columns of {@code input}, and casts its value to {@code resultType}. */
    public static Expression compileExpression(SqlText expression, Schema input, DataType resultType) {
        throw new UnsupportedOperationException();
    }
}

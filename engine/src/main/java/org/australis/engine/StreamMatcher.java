package org.australis.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/** Decides from a stream's name and site whether a scan can read rows of that stream. */
public final class StreamMatcher {
    private final TableDefinition table;
    private final @Nullable Projection predicate;
    /** Null if the predicate reads the stream column. */
    private final @Nullable Map<String, Boolean> resultsBySite;

    private StreamMatcher(TableDefinition table, @Nullable Expression predicate) {
        this.table = table;
        this.predicate = predicate == null ? null : Projection.compile(List.of(predicate));
        resultsBySite = predicate == null || readsColumn(predicate, table.streamColumn()) ? null : new HashMap<>();
    }

    /**
     * Compiles a matcher.
     *
     * @param streamPredicate a condition on the table's stream and site columns, or null to match every stream
     */
    public static StreamMatcher compile(TableDefinition table, @Nullable Expression streamPredicate) {
        return new StreamMatcher(table, streamPredicate);
    }

    /** A stream or site name that is not a value of its column's type matches, because pruning must be conservative. */
    public boolean matches(String stream, String site) {
        return resultsBySite == null
                ? evaluatePredicate(stream, site)
                : resultsBySite.computeIfAbsent(site, _ -> evaluatePredicate(null, site));
    }

    private static boolean readsColumn(Expression expression, int column) {
        return (expression instanceof Expression.ColumnReference reference && reference.index() == column)
                || (expression instanceof Expression.Call call
                        && call.arguments().stream().anyMatch(argument -> readsColumn(argument, column)));
    }

    private boolean evaluatePredicate(@Nullable String stream, String site) {
        if (predicate == null) {
            return true;
        }
        // The rows of a stream without a site have NULL in the site column.
        String siteText = site.isEmpty() ? null : site;
        BatchBuilder builder = new BatchBuilder(table.schema(), 1);
        for (int index = 0; index < table.schema().size(); index++) {
            String text = index == table.streamColumn() ? stream : index == table.siteColumn() ? siteText : null;
            try {
                Values.appendText(
                        builder.getColumn(index), table.schema().getType(index).withNullable(true), text);
            } catch (AustralisException exception) {
                return true;
            }
        }
        builder.endRow(0);
        return predicate.evaluate(builder.build()).batch().getInts(0)[0] != 0;
    }
}

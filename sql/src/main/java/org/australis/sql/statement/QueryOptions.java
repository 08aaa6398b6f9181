package org.australis.sql.statement;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.schema.Schema;
import org.australis.sql.syntax.Position;

/**
 * The options of CREATE QUERY, with the defaults applied.
 *
 * @param regions the regions that each get a whole chain, or empty if the cluster chooses
 * @param keyColumnNames empty for all columns
 * @param retentionNanos {@code Timestamps.END} if unlimited
 * @param keyPosition the position of the {@code key} option's value
 */
public record QueryOptions(
        long maxDelayNanos,
        int replicaCount,
        List<String> regions,
        PlannerOptions plannerOptions,
        StartOption start,
        List<String> keyColumnNames,
        long retentionNanos,
        Position keyPosition) {
    /** Returns the indexes of the key columns in the query's result. */
    public List<Integer> resolveKeyColumns(Schema schema) {
        if (keyColumnNames.isEmpty()) {
            return IntStream.range(0, schema.size()).boxed().toList();
        }
        for (String name : keyColumnNames) {
            if (schema.indexOf(name) < 0) {
                throw keyPosition.createError("key column '" + name + "' is not a column of the query's result");
            }
        }
        return keyColumnNames.stream().map(schema::indexOf).distinct().toList();
    }
}

package org.australis.core.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;

/**
 * A stream table or a reference table. A column index is -1 where the table has no such column.
 *
 * @param options the remaining WITH options by lower-case name, such as retention and the file layout
 * @param primaryKey if not empty, each row is a version of its key, and is valid until the next one
 * @param addedColumnCount how many of the last columns ALTER TABLE has added. Rows may lack these, and then have NULL.
 */
public record TableDefinition(
        String name,
        Schema schema,
        boolean reference,
        int timeColumn,
        int streamColumn,
        int siteColumn,
        Map<String, String> options,
        List<Integer> primaryKey,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int addedColumnCount) {
    private static final String DEFAULT_RETENTION = "7d";

    public TableDefinition(
            String name,
            Schema schema,
            boolean reference,
            int timeColumn,
            int streamColumn,
            int siteColumn,
            Map<String, String> options) {
        this(name, schema, reference, timeColumn, streamColumn, siteColumn, options, List.of(), 0);
    }

    /** Returns how much event time of its rows the table keeps, or {@code Timestamps.END}. */
    public long resolveRetentionNanos() {
        String retention = options.getOrDefault("retention", DEFAULT_RETENTION);
        return retention.equalsIgnoreCase("unlimited") ? Timestamps.END : Durations.parseDuration(retention);
    }

    /** Returns the table with some options added or replaced, and without {@code removedOptions}. */
    public TableDefinition withOptions(Map<String, String> changedOptions, List<String> removedOptions) {
        Map<String, String> merged = new TreeMap<>(options);
        removedOptions.forEach(merged::remove);
        merged.putAll(changedOptions);
        return new TableDefinition(
                name, schema, reference, timeColumn, streamColumn, siteColumn, merged, primaryKey, addedColumnCount);
    }

    /** Returns the number of columns with which the table was created, and which every row has. */
    public int countInitialColumns() {
        return schema.size() - addedColumnCount;
    }

    /** Returns the table with {@code newSchema}, which has its initial columns and any added ones. */
    public TableDefinition withSchema(Schema newSchema) {
        return new TableDefinition(
                name,
                newSchema,
                reference,
                timeColumn,
                streamColumn,
                siteColumn,
                options,
                primaryKey,
                newSchema.size() - countInitialColumns());
    }
}

package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.Expression;
import org.jspecify.annotations.Nullable;

/** Selects, among the first {@code streamCount} streams of a table, those up to {@code lastMembershipVersion} that {@code predicate} may accept. */
public record StreamFilter(@Nullable Expression predicate, long lastMembershipVersion, int streamCount) {
    public StreamFilter(@Nullable Expression predicate) {
        this(predicate, Long.MAX_VALUE, Integer.MAX_VALUE);
    }

    /** Equal filters share the result until the table's entry changes. */
    public List<TableEntry.Stream> selectStreams(CatalogSnapshot snapshot, String tableName) {
        return snapshot.deriveValue(TableEntry.KIND, tableName, this, table -> {
            StreamMatcher matcher = StreamMatcher.compile(table.definition(), predicate);
            return table.streams().stream()
                    .limit(streamCount)
                    .filter(stream -> stream.membershipVersion() <= lastMembershipVersion
                            && matcher.matches(stream.name(), stream.site()))
                    .toList();
        });
    }
}

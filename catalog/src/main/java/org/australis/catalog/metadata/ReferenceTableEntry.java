package org.australis.catalog.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a loaded reference table in the form of {@code BatchCodec}. The latest are stored under the table's name, and earlier ones
 * under {@link #formatEarlierName} for as long as a query may need them.
 *
 * @param generation the number of earlier loads
 */
public record ReferenceTableEntry(
        String table,
        byte[] batch,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long generation) {
    public static final CatalogKind<ReferenceTableEntry> KIND =
            new CatalogKind<>("reference", ReferenceTableEntry.class, true, null);

    public static String formatEarlierName(String table, long generation) {
        return table + "@" + generation;
    }

    /** Returns null if the rows of {@code generation} have been deleted. */
    public static @Nullable ReferenceTableEntry findGeneration(
            CatalogSnapshot snapshot, String table, long generation) {
        ReferenceTableEntry earlier = snapshot.find(KIND, formatEarlierName(table, generation));
        ReferenceTableEntry entry = earlier != null ? earlier : snapshot.find(KIND, table);
        return entry != null && entry.generation == generation ? entry : null;
    }

    /** Returns the earlier generations that are stored, without decoding their rows. */
    public static List<Long> listEarlierGenerations(CatalogSnapshot snapshot, String table) {
        ReferenceTableEntry latest = snapshot.find(KIND, table);
        return LongStream.range(0, latest == null ? 0 : latest.generation)
                .filter(generation -> snapshot.getEntryVersion(KIND, formatEarlierName(table, generation)) != 0)
                .boxed()
                .toList();
    }
}

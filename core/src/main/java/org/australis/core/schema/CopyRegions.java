package org.australis.core.schema;

import java.util.Arrays;
import java.util.List;

/** The table option {@code copy_regions}: the regions that each have a member of every ingest partition, besides its home region. */
public final class CopyRegions {
    public static final String OPTION = "copy_regions";

    private CopyRegions() {}

    /** Returns an empty list if the cluster chooses one region. */
    public static List<String> listRegions(TableDefinition table) {
        String text = table.options().get(OPTION);
        return text == null
                ? List.of()
                : Arrays.stream(text.split(",", -1)).map(String::strip).toList();
    }
}

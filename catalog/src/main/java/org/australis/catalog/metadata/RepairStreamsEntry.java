package org.australis.catalog.metadata;

import java.util.List;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a repair whose version {@link RecordEndEntry#lacksStreamCounts lacks stream counts}.
 *
 * @param streamCounts as in {@link RecordEndEntry}
 * @param isTrial whether the repair only tests these counts, so that no replica may copy its output
 */
public record RepairStreamsEntry(List<Integer> streamCounts, boolean isTrial) {
    public static final CatalogKind<RepairStreamsEntry> KIND =
            new CatalogKind<>("repair_streams", RepairStreamsEntry.class);

    public static @Nullable RepairStreamsEntry find(CatalogSnapshot snapshot, QueryEntry repair) {
        return snapshot.find(KIND, formatName(repair));
    }

    public static boolean isTrialRepair(CatalogSnapshot snapshot, QueryEntry repair) {
        RepairStreamsEntry entry = find(snapshot, repair);
        return entry != null && entry.isTrial;
    }

    public static String formatName(QueryEntry repair) {
        return Long.toString(repair.id());
    }
}

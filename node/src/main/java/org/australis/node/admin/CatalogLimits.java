package org.australis.node.admin;

import java.util.Map;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogState;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;

/** Bounds the heap that the catalog takes on every node. See journal/request-memory.md. */
final class CatalogLimits {
    /** A voter writes the catalog as one record. */
    private static final long MAX_COMPRESSED_BYTES = 24 << 20;
    /** Decoded entries take about twice the size of their JSON. */
    private static final long MAX_JSON_BYTES = Runtime.getRuntime().maxMemory() / 10;

    /** One node may have a replica of every query. */
    private static final int MAX_QUERY_COUNT =
            Math.clamp(Math.round(Runtime.getRuntime().maxMemory() / (double) (512 << 20)), 1, 4) * 5_000;

    private record CountLimit(int maxCount, String subject) {}

    private static final Map<CatalogKind<?>, CountLimit> COUNT_LIMITS = Map.of(
            RoutineEntry.KIND,
            new CountLimit(2_000, "functions and models"),
            QueryEntry.KIND,
            new CountLimit(MAX_QUERY_COUNT, "queries, including those dropped without PURGE"),
            TableEntry.KIND,
            new CountLimit(2_000, "tables"),
            ViewEntry.KIND,
            new CountLimit(MAX_QUERY_COUNT, "views"));

    private CatalogLimits() {}

    /** Throws LIMIT_EXCEEDED if {@code state}, which has the new entry {@code name}, exceeds a limit. */
    static void checkNewEntry(CatalogState state, CatalogKind<?> kind, String name) {
        CountLimit limit = COUNT_LIMITS.get(kind);
        if (limit != null && state.exceedsCount(kind, counted -> !isReplacedVersion(kind, counted), limit.maxCount())) {
            throw createError(name, "a cluster has at most " + limit.maxCount() + " " + limit.subject());
        }
        if (state.getSizeBytes() > MAX_COMPRESSED_BYTES) {
            throw createError(
                    name, "it would make the catalog larger than its limit of " + MAX_COMPRESSED_BYTES + " bytes");
        }
        if (limit != null && state.computeJsonBytes() > MAX_JSON_BYTES) {
            throw createError(
                    name,
                    "the catalog would exceed " + MAX_JSON_BYTES + " bytes uncompressed, a tenth of the node's heap");
        }
    }

    private static boolean isReplacedVersion(CatalogKind<?> kind, String name) {
        return kind.equals(QueryEntry.KIND)
                && !QueryEntry.resolveQueryName(name).equals(name);
    }

    private static AustralisException createError(String name, String cause) {
        return new AustralisException(AustralisException.Code.LIMIT_EXCEEDED, "cannot create '" + name + "': " + cause);
    }
}

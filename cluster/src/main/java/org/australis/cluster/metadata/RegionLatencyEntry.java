package org.australis.cluster.metadata;

import java.util.Map;
import org.australis.cluster.catalog.CatalogKind;

/** The measured round trips from one region to each region, stored under the region's name. */
public record RegionLatencyEntry(String region, Map<String, Long> roundTripNanosByRegion) {
    public static final CatalogKind<RegionLatencyEntry> KIND = new CatalogKind<>("latency", RegionLatencyEntry.class);
}

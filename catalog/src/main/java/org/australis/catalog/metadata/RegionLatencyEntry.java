package org.australis.catalog.metadata;

import java.util.Map;
import org.australis.catalog.CatalogKind;

/** The measured round trips from one region to each region, stored under the region's name. */
public record RegionLatencyEntry(String region, Map<String, Long> roundTripNanosByRegion) {
    public static final CatalogKind<RegionLatencyEntry> KIND = new CatalogKind<>("latency", RegionLatencyEntry.class);
}

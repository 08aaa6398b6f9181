package org.australis.lab.skywatch.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A shape of Sky Watch query. The name of each query is its family's name and an index. */
public enum QueryFamily {
    SITE_CLUSTER("site", "sky_cell", "dm_bin"),
    BEAM_HEALTH("stream_id"),
    SKY_HOTSPOT("sky_cell"),
    PAIR_COINCIDENCE("sky_cell", "site_a", "site_b", "dm_a", "dm_b"),
    CONE_COINCIDENCE("site_a", "site_b", "dm", "snr_a", "snr_b"),
    BRIGHTEST("stream_id", "ts", "snr"),
    RFI_VETO("stream_id", "ts", "snr"),
    COUNTERPART("notice_id", "site", "ts", "snr"),
    BURST_SESSION("sky_cell"),
    TRANSIENT_ALERT("sky_cell");

    /** Every query has this column: the earliest event time at which the row can be known. */
    public static final String DUE_COLUMN = "due_ts";

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<String> identityColumns;

    QueryFamily(String... keyColumns) {
        identityColumns =
                Stream.concat(Stream.of(keyColumns), Stream.of(DUE_COLUMN)).toList();
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether the query has an interval join, whose cost per row grows with the rate of the row's key. */
    public boolean joinsStreams() {
        return switch (this) {
            case PAIR_COINCIDENCE, CONE_COINCIDENCE, RFI_VETO, COUNTERPART, TRANSIENT_ALERT -> true;
            case SITE_CLUSTER, BEAM_HEALTH, SKY_HOTSPOT, BRIGHTEST, BURST_SESSION -> false;
        };
    }

    /** Returns the columns that are equal in the tentative and the stable form of one alert. */
    public List<String> getIdentityColumns() {
        return identityColumns;
    }

    /**
     * Returns the columns that must be equal in the results over a smaller and a larger input for the row to exist over
     * every input between them. A transient alert is vetoed and ranked by aggregates that grow with the input.
     */
    public List<String> listInvariantColumns() {
        return this == TRANSIENT_ALERT
                ? Stream.concat(identityColumns.stream(), Stream.of("dm", "pair_snr"))
                        .toList()
                : identityColumns;
    }

    /** Returns the columns that are sums or averages of doubles, which DuckDB rounds in an unspecified order. */
    public List<String> listRoundedColumns() {
        return switch (this) {
            case BEAM_HEALTH -> List.of("mean_snr", "total_width_ms");
            case SKY_HOTSPOT -> List.of("mean_dm");
            default -> List.of();
        };
    }
}

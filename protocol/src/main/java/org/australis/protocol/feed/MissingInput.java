package org.australis.protocol.feed;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.List;

/**
 * A reason why output is not stable.
 *
 * @param region the region of the streams, or empty if a fragment is missing
 * @param sites the affected sites, or stream names for streams without a site
 * @param fragment the name of the missing fragment, or empty
 * @param since the event time from which the input is missing
 * @param includesUnknownSites whether the entry also stands for added sites of the table, in any region, that the replica cannot know
 */
@JsonIgnoreProperties("returned") // The alert state files of earlier releases have this field.
public record MissingInput(
        Cause cause,
        String table,
        String region,
        List<String> sites,
        String fragment,
        long since,
        boolean includesUnknownSites) {
    /** The ordinals are part of the wire format. */
    public enum Cause {
        /** The input has not arrived, so rows may be absent or wrong. */
        ABSENT,
        /** The input has arrived but is not yet durable on every ingest member. */
        UNCOMMITTED,
        /** Earlier input is still being transferred or processed. */
        BACKLOG,
        /** The streams are paused or closed, so none of their input is expected. Only a producer's stall report has this cause. */
        PAUSED,
        /**
         * The sources are connected, but no input has come from them. Only a producer's stall report has this cause. Another
         * replica would not do better, so it causes no failover. Users see it as {@link #ABSENT}.
         */
        SILENT
    }

    public MissingInput(Cause cause, String table, String region, List<String> sites, String fragment, long since) {
        this(cause, table, region, sites, fragment, since, false);
    }

    /** Describes a fragment. Its name counts stages and partitions from 1, as EXPLAIN does. */
    public static MissingInput ofFragment(Cause cause, String queryName, int stage, int partition, long since) {
        return new MissingInput(
                cause,
                "",
                "",
                List.of(),
                queryName + "/stage-" + (stage + 1) + (partition == 0 ? "" : "/partition-" + (partition + 1)),
                since);
    }

    /** Names the fallback head of a query, in output that is tentative although it lacks no input. */
    public static MissingInput ofFallbackHead(String queryName, long since) {
        return new MissingInput(Cause.BACKLOG, "", "", List.of(), queryName + "/fallback", since);
    }

    @JsonIgnore
    public boolean isAbsentFragment() {
        return cause == Cause.ABSENT && !fragment.isEmpty();
    }

    public MissingInput withSince(long time) {
        return new MissingInput(cause, table, region, sites, fragment, time, includesUnknownSites);
    }

    public MissingInput withCause(Cause newCause) {
        return new MissingInput(newCause, table, region, sites, fragment, since, includesUnknownSites);
    }
}

package org.australis.protocol.feed;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A reason why output is not stable.
 *
 * @param region the region of the streams, or empty if a fragment is missing
 * @param sites the affected sites, or stream names for streams without a site
 * @param fragment the name of the missing fragment, or empty
 * @param since the event time from which the input is missing
 * @param returned whether the input is absent only before the segment's span, within the lookback
 * @param spans what is absent of each site, or under the empty name of the fragment. Only the labels of segments have it.
 */
public record MissingInput(
        Cause cause,
        String table,
        String region,
        List<String> sites,
        String fragment,
        long since,
        boolean returned,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, AbsentSpans> spans) {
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

    public MissingInput {
        spans = Objects.requireNonNullElse(spans, Map.of());
    }

    public MissingInput(
            Cause cause,
            String table,
            String region,
            List<String> sites,
            String fragment,
            long since,
            boolean returned) {
        this(cause, table, region, sites, fragment, since, returned, Map.of());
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

    public MissingInput withSince(long time) {
        return new MissingInput(cause, table, region, sites, fragment, time, returned, spans);
    }

    public MissingInput withReturned(boolean hasReturned) {
        return new MissingInput(cause, table, region, sites, fragment, since, hasReturned, spans);
    }

    public MissingInput withCause(Cause newCause) {
        return new MissingInput(newCause, table, region, sites, fragment, since, returned, spans);
    }

    public MissingInput withSpans(Map<String, AbsentSpans> newSpans) {
        return new MissingInput(cause, table, region, sites, fragment, since, returned, newSpans);
    }

    /** Returns this entry with {@code span} for each of its sites, or for its fragment. */
    public MissingInput withSpan(AbsentSpans span) {
        return withComputedSpans(_ -> span);
    }

    /** Returns this entry with the spans that {@code function} returns for each of {@link #listSpanKeys}, unless that is null. */
    public MissingInput withComputedSpans(Function<String, @Nullable AbsentSpans> function) {
        Map<String, AbsentSpans> newSpans = new HashMap<>();
        for (String key : listSpanKeys()) {
            AbsentSpans span = function.apply(key);
            if (span != null) {
                newSpans.put(key, span);
            }
        }
        return withSpans(Map.copyOf(newSpans));
    }

    /** Returns whether this entry stands for streams that may have been added, and that a scan or its consumer does not know yet. */
    public boolean namesUnknownStreams() {
        return cause == Cause.ABSENT && !region.isEmpty() && sites.isEmpty();
    }

    /** Returns the keys that {@link #spans} can have. */
    public List<String> listSpanKeys() {
        return fragment.isEmpty() ? sites : List.of("");
    }
}

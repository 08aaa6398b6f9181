package org.australis.lab.skywatch.select;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;

/** Creates the Sky Watch tables and queries, sends a finite input as fast as the cluster commits it, and closes its streams. */
public final class StoredWorkload {
    /** The record of the cone search, which has about one in 24 detections. */
    static final String CANDIDATES_SELECT =
            "SELECT ts, site, ra, decl, dm, snr FROM detections WHERE stream_id % 24 = 0";

    private StoredWorkload() {}

    /** Spreads the regions of {@code input} over {@code regions}. It does nothing if the cluster already has a table. */
    public static void loadWorkload(
            AustralisClient client, List<String> regions, SkyWatchInput input, List<SkyWatchQuery> queries) {
        if (!client.executeSql("SHOW TABLES").getFirst().rows().isEmpty()) {
            return;
        }
        client.executeSql(
                SkyWatchWorkload.formatSchemaSql(null).replace("WITH (", "WITH (max_clock_skew = 'unlimited', "));
        client.loadReferenceTable(
                SkyWatchWorkload.KNOWN_SOURCES_TABLE, input.traffic().getKnownSources());
        client.executeSql(IntStream.range(0, input.countRegions())
                .mapToObj(index -> SkyWatchWorkload.formatStreamSql(index)
                        .replace(LocalClusterOptions.formatRegionName(index), regions.get(index % regions.size())))
                .collect(Collectors.joining()));
        client.executeSql(queries.stream().map(SkyWatchQuery::sql).collect(Collectors.joining())
                + "CREATE QUERY candidates AS " + CANDIDATES_SELECT);
        try (Source detections = client.openSource(SkyWatchWorkload.DETECTIONS_TABLE);
                Source notices = client.openSource(SkyWatchWorkload.NOTICES_TABLE)) {
            LongStream.range(0, input.tickCount()).forEach(tick -> {
                sendTick(
                        notices,
                        List.of(SkyWatchWorkload.NOTICE_STREAM),
                        input,
                        tick,
                        input.traffic().generateNotices(tick));
                IntStream.range(0, input.traffic().siteCount())
                        .parallel()
                        .forEach(site -> sendTick(
                                detections,
                                SkyWatchWorkload.listStreamNames(site),
                                input,
                                tick,
                                input.traffic().generateDetections(site, tick)));
            });
            detections.flush();
            notices.flush();
        }
    }

    /** The segments are those of the live benchmark. */
    private static void sendTick(Source source, List<String> streams, SkyWatchInput input, long tick, Batch rows) {
        var _ = source.send(
                streams,
                tick == 0 ? Timestamps.BEGINNING : input.traffic().getTickStart(tick),
                tick + 1 == input.tickCount() ? Timestamps.END : input.traffic().getTickStart(tick + 1),
                rows);
    }
}

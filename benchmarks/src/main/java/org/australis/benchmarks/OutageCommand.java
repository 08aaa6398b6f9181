package org.australis.benchmarks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.flink.util.FileUtils;
import org.australis.benchmarks.flink.FlinkOutage;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.OutageInput;
import org.australis.benchmarks.workload.OutageOutput;
import org.australis.benchmarks.workload.RecordedInput;
import org.australis.benchmarks.workload.Workload;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.australis.sql.LocalQuery;
import org.australis.sql.statement.PlannerOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code australis bench peers outage}. It exits with 1 if the final rows of Australis are not the expected ones. */
@Command(
        name = "outage",
        description = "Silence one of 12 sources for 20 s, on Flink and on a local Australis cluster.")
final class OutageCommand implements Callable<Integer> {
    private static final String QUERY_NAME = "cells";
    private static final int REGION_COUNT = 3;

    @Mixin
    CommonOptions options = new CommonOptions();

    @Override
    public Integer call() throws Exception {
        Path directory = Files.createTempDirectory("australis-outage-");
        // Flink leaves files in the directory that this property names, and still deletes some after its job has ended.
        System.setProperty("java.io.tmpdir", directory.toString());
        try {
            return compareEngines(directory.resolve("cluster"));
        } finally {
            FileUtils.deleteDirectoryQuietly(directory.toFile());
        }
    }

    private int compareEngines(Path clusterDirectory) throws Exception {
        Workload workload = Workload.create("A");
        OutageOutput expected = computeExpectedRows(workload, new OutageInput(options.seed));
        OutageOutput.Figures australis = runCluster(clusterDirectory, workload, new OutageInput(options.seed))
                .compareWith(expected);
        Map<String, OutageOutput.Figures> figures = new LinkedHashMap<>();
        figures.put("australis", australis);
        figures.put(
                "flink",
                FlinkOutage.runQuery(workload, new OutageInput(options.seed), null)
                        .compareWith(expected));
        figures.put(
                "flink_with_idleness",
                FlinkOutage.runQuery(workload, new OutageInput(options.seed), Duration.ofSeconds(2))
                        .compareWith(expected));
        figures.forEach((engine, result) -> System.out.printf(
                Locale.ROOT,
                "%-20s output gap %4.1f s; %,d wrong final rows, %.1f%% of those in the outage%n",
                engine,
                result.outputGapSeconds(),
                result.wrongRowCount(),
                100.0 * result.wrongRowCount() / (double) result.outageRowCount()));
        options.writeReport(Map.of("seed", options.seed, "engines", figures));
        return australis.wrongRowCount() + australis.surplusRowCount() == 0 ? 0 : 1;
    }

    private static OutageOutput computeExpectedRows(Workload workload, OutageInput input) {
        LocalQuery query =
                new LocalQuery(workload.planQueries(PlannerOptions.DEFAULT).getFirst(), Workload.PIPELINE_OPTIONS);
        for (int source = 0; source < OutageInput.SOURCE_COUNT; source++) {
            for (int tick = 0; tick < OutageInput.TICK_COUNT; tick++) {
                query.accept(SkyWatchWorkload.DETECTIONS_TABLE, input.generateRows(source, tick));
            }
        }
        OutageOutput output = new OutageOutput();
        output.addBatch(query.advanceUnordered(Timestamps.END), true);
        return output;
    }

    private static OutageOutput runCluster(Path directory, Workload workload, OutageInput input) throws IOException {
        try (LocalCluster cluster =
                        LocalCluster.start(directory, new LocalClusterOptions(REGION_COUNT, 2, WanProfile.OFF));
                AustralisClient client =
                        AustralisClient.connect(cluster.getDirectory(), LocalClusterOptions.formatRegionName(0));
                ExecutorService sources = Executors.newFixedThreadPool(OutageInput.SOURCE_COUNT)) {
            client.executeSql(DetectionInput.formatTableSql(false));
            for (int index = 0; index < OutageInput.SOURCE_COUNT; index++) {
                client.executeSql(SkyWatchWorkload.formatStreamSql(index)
                        .replaceAll(".* INTO " + SkyWatchWorkload.NOTICES_TABLE + ".*", "")
                        .replace(
                                LocalClusterOptions.formatRegionName(index),
                                LocalClusterOptions.formatRegionName(index % REGION_COUNT)));
            }
            client.executeSql(workload.variants().getFirst().formatScript(QUERY_NAME));
            Subscriber subscriber = client.subscribe(QUERY_NAME, Timestamps.BEGINNING);
            IntStream.range(0, OutageInput.SOURCE_COUNT)
                    .forEach(index -> sources.execute(() -> sendRows(client, input, index)));
            OutageOutput output = new OutageOutput();
            subscriber.forEachRemaining(event -> {
                if (event instanceof QueryEvent.Stable stable) {
                    output.addBatch(stable.rows(), true);
                } else if (event instanceof QueryEvent.Tentative tentative) {
                    output.addBatch(tentative.rows(), false);
                }
            });
            return output;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // flush reports a refused segment.
    private static void sendRows(AustralisClient client, OutageInput input, int sourceIndex) {
        List<String> streams = SkyWatchWorkload.listSites(sourceIndex).stream()
                .flatMap(site -> SkyWatchWorkload.listStreamNames(site).stream())
                .toList();
        try (Source source = client.openSource(SkyWatchWorkload.DETECTIONS_TABLE)) {
            input.runSource(
                    sourceIndex,
                    (rows, tick) -> source.send(
                            streams,
                            tick == 0 ? Timestamps.BEGINNING : RecordedInput.getTickStart(tick),
                            tick + 1 == OutageInput.TICK_COUNT ? Timestamps.END : RecordedInput.getTickStart(tick + 1L),
                            rows));
            source.flush();
        }
    }
}

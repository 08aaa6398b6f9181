package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With one row per window, the objects of each window's table outweigh its values. */
class StateEstimateTest {
    private static final String WINDOWS = " FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) ";
    private static final String MANY_AGGREGATES = IntStream.range(0, 10)
            .mapToObj(index -> "SUM(x + #), COUNT(DISTINCT k + #), MAX(tag || '#')".replace("#", "" + index))
            .collect(Collectors.joining(", "));

    static Stream<String> listQueries() {
        return Stream.of(
                "SELECT k" + WINDOWS
                        + "QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY k) = 1",
                "SELECT * FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY ts, tag, k ORDER BY x) = 1",
                "SELECT COUNT(*)" + WINDOWS + "GROUP BY window_start, window_end",
                "SELECT SUM(x), STDDEV_POP(x)" + WINDOWS + "GROUP BY window_start, window_end, tag",
                "SELECT ARRAY_AGG(tag), COUNT(DISTINCT tag) FROM a GROUP BY ts",
                "SELECT " + MANY_AGGREGATES + " FROM a GROUP BY ts",
                "SELECT " + MANY_AGGREGATES + WINDOWS + "GROUP BY window_start, window_end",
                "SELECT site, beam, k, tag, COUNT(*)" + WINDOWS
                        + "GROUP BY window_start, window_end, CUBE (site, beam, k, tag) "
                        + "QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC) = 1");
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void estimateCoversMostOfTheRetainedHeap(String select) {
        Batch rows = createRows(4000);
        QueryPlan plan = TestTables.planQuery(select);
        LocalQuery query = new LocalQuery(plan, createOptions(Long.MAX_VALUE));
        Pipeline stage = query.listPipelines(new QueryPlan.StageInput(false, 0)).getFirst();
        List<Pipeline> scans = plan.stages().getFirst().inputs().stream()
                .map(input -> query.listPipelines(input).getFirst())
                .toList();

        long initialBytes = measureUsedHeap();
        query.accept("a", rows);
        assertEstimateCovers(scans, measureUsedHeap() - initialBytes);

        List<Batch> inputs =
                scans.stream().map(scan -> scan.advance(Timestamps.END)).toList();
        initialBytes = measureUsedHeap();
        try {
            IntStream.range(0, inputs.size()).forEach(port -> stage.accept(port, inputs.get(port)));
            assertEstimateCovers(List.of(stage), measureUsedHeap() - initialBytes);
        } finally {
            Reference.reachabilityFence(List.of(query, rows, inputs));
        }
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void backlogOfAnyLengthFitsTheQuota(String select) {
        QueryPlan plan = TestTables.planQuery(select);
        for (int rowCount = 10; rowCount < 3000; rowCount *= 2) {
            Batch rows = createRows(rowCount);
            LocalQuery reference = new LocalQuery(plan, createOptions(Long.MAX_VALUE));
            reference.accept("a", rows);
            List<Batch> outputs = new ArrayList<>();

            new ChunkedQuery(plan, createOptions(2 << 20))
                    .runToBoundary(Map.of("a", rows), Timestamps.END, outputs::add);

            assertThat(RowHash.computeDigest(Batch.concatenate(outputs)))
                    .isEqualTo(RowHash.computeDigest(reference.advance(Timestamps.END)));
        }
    }

    private static void assertEstimateCovers(List<Pipeline> pipelines, long retainedBytes) {
        long estimatedBytes =
                pipelines.stream().mapToLong(Pipeline::estimateStateBytes).sum();
        assertThat(retainedBytes).isLessThan(estimatedBytes * 3 / 2 + (2 << 20));
    }

    private static long measureUsedHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static PipelineOptions createOptions(long quotaBytes) {
        return new PipelineOptions(Timestamps.BEGINNING, Map.of(), quotaBytes);
    }

    private static Batch createRows(int rowCount) {
        BatchBuilder builder =
                new BatchBuilder(TestTables.CATALOG.findTable("a").schema(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            builder.getColumn(0).appendLong(row * Timestamps.SECOND);
            builder.getColumn(1).appendInt(row % 7);
            builder.getColumn(2).appendInt(1);
            builder.getColumn(3).appendInt(row);
            builder.getColumn(4).appendDouble(row / 3.0);
            builder.getColumn(5).appendString("tag");
            builder.endRow(0);
        }
        return builder.buildWithTimeColumn(0);
    }
}

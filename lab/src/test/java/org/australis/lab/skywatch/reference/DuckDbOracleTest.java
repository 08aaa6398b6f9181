package org.australis.lab.skywatch.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the sliced evaluation of {@code oracle.sql} with one over the whole input. */
class DuckDbOracleTest {
    /** Of each family, queries with its longest window or tolerance. Select all with {@code -Daustralis.queries=.}. */
    private static final List<SkyWatchQuery> QUERIES = SkyWatchWorkload.listQueries(
            SkyWatchWorkload.FULL_REGION_COUNT,
            Pattern.compile(System.getProperty(
                    "australis.queries",
                    "site_cluster_12|beam_health_0[03]|sky_hotspot_02|pair_coincidence_02|cone_coincidence_03"
                            + "|brightest_01|rfi_veto_14|counterpart_04|burst_session_04|transient_alert_02")));

    /** It is longer than the longest window, and neither starts nor ends at the edge of a slice. */
    private static final SkyWatchInput INPUT = new SkyWatchInput(
            new SkyWatchTraffic(
                    Long.getLong("australis.seed", 20_270_108),
                    Integer.getInteger("australis.rate", 20_000),
                    SkyWatchTraffic.FULL_SITE_COUNT,
                    SkyWatchTraffic.DEFAULT_START_TIME + 7 * Timestamps.SECOND),
            76 * SkyWatchTraffic.TICKS_PER_SECOND);

    private static final long CHUNK_DURATION = 20 * Timestamps.SECOND;

    private static ReferenceResults engineResults;
    private static Map<SkyWatchQuery, QueryResult> slicedResults;

    @TempDir
    static Path spillDirectory;

    @BeforeAll
    static void evaluateSlices() throws SQLException {
        engineResults = ReferenceResults.computeComplete(INPUT, QUERIES);
        try (DuckDbOracle oracle = new DuckDbOracle(INPUT, QUERIES, CHUNK_DURATION, spillDirectory)) {
            slicedResults = QUERIES.stream()
                    .collect(Collectors.toMap(
                            Function.identity(),
                            query -> oracle.readResult(
                                    query, getEngineResult(query).schema())));
        }
    }

    @Test
    void equalsTheUnslicedEvaluation() throws SQLException {
        assertThat(QUERIES).extracting(SkyWatchQuery::family).contains(QueryFamily.values());
        try (OracleDatabase database = new OracleDatabase(INPUT, QUERIES, spillDirectory)) {
            database.loadDetections(new Span(INPUT.getStartTime(), INPUT.getEndTime()));
            List<Optional<String>> differences = ParallelTasks.mapInParallel(QUERIES, query -> {
                QueryResult sliced = Objects.requireNonNull(slicedResults.get(query));
                QueryResult unsliced = database.readResult(query, sliced.schema());
                assertThat(unsliced.rows().rowCount()).as(query.name()).isGreaterThan(2);
                return ResultComparator.compareWithOracle(query.family(), unsliced, sliced.rows())
                        .map(difference -> query.name() + ": " + difference);
            });
            assertThat(differences.stream().flatMap(Optional::stream)).isEmpty();
        }
    }

    @Test
    void rejectsAChangedMissingOrRepeatedRowInEachPartOfTheRun() {
        slicedResults.forEach((query, oracle) -> {
            Batch rows = getEngineResult(query).rows();
            assertThat(ResultComparator.compareWithOracle(query.family(), oracle, rows))
                    .as(query.name())
                    .isEmpty();
            for (int row : new int[] {0, rows.rowCount() / 2, rows.rowCount() - 1}) {
                Batch otherRows =
                        gatherRows(rows, IntStream.range(0, rows.rowCount()).filter(index -> index != row));
                Batch changedRow = gatherRows(rows, IntStream.of(row, row));
                changedRow.getDoubles(findDoubleColumn(oracle))[0] *= 1 + 1e-8;
                List<Batch> wrongResults = List.of(
                        otherRows,
                        Batch.concatenate(List.of(rows, gatherRows(rows, IntStream.of(row)))),
                        Batch.concatenate(List.of(otherRows, gatherRows(changedRow, IntStream.of(0)))));
                assertThat(wrongResults)
                        .as("%s, row %d", query.name(), row)
                        .allMatch(wrong -> ResultComparator.compareWithOracle(query.family(), oracle, wrong)
                                .isPresent());
            }
        });
    }

    private static QueryResult getEngineResult(SkyWatchQuery query) {
        return engineResults.getResult(query, InputView.COMPLETE);
    }

    private static Batch gatherRows(Batch batch, IntStream rows) {
        int[] indexes = rows.toArray();
        return batch.gather(indexes, indexes.length);
    }

    /** Every query returns a signal-to-noise ratio, which is not 0. */
    private static int findDoubleColumn(QueryResult result) {
        return result.schema()
                .indexOf(result.listColumnNames().stream()
                        .filter(name -> name.contains("snr"))
                        .findFirst()
                        .orElseThrow());
    }
}

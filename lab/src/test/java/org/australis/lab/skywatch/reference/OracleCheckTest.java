package org.australis.lab.skywatch.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Select another seed with {@code -Daustralis.seed=N}. {@code australis bench oracle} runs this at the full rate. */
class OracleCheckTest {
    private static final long SEED = Long.getLong("australis.seed", 20_270_106);
    private static final int REGION_COUNT = SkyWatchWorkload.FULL_REGION_COUNT;
    /** It includes the interference storm from 10 s to 15 s. */
    private static final Duration DURATION = Duration.ofSeconds(16);

    @TempDir
    Path spillDirectory;

    @Test
    void findsAllQueriesEqualToTheOracle() throws SQLException {
        List<SkyWatchQuery> queries = SkyWatchWorkload.listQueries(REGION_COUNT, Pattern.compile(""));
        SkyWatchInput input = SkyWatchInput.createOffline(SEED, 30_000, REGION_COUNT, DURATION);
        ReferenceResults results = ReferenceResults.computeComplete(input, queries);

        assertThat(queries).hasSize(200);
        assertThat(OracleCheck.findDifferences(input, queries, results, spillDirectory))
                .as("differences with seed %d", SEED)
                .isEmpty();
        assertThat(queries.stream()
                        .filter(query -> !results.getResult(query, InputView.COMPLETE)
                                .rows()
                                .isEmpty())
                        .map(SkyWatchQuery::family))
                .as("families with rows")
                .contains(QueryFamily.values());
    }

    @Test
    void findsVariantsDistinctAndEqualToTheOracle() throws SQLException {
        assertThat(SkyWatchWorkload.listQueries(REGION_COUNT, Pattern.compile(""), 2000).stream()
                        .map(query -> query.sql().replace(query.name(), "")))
                .hasSize(2000)
                .doesNotHaveDuplicates();

        List<SkyWatchQuery> queries = SkyWatchWorkload.listQueries(2, Pattern.compile("_100"), 400);
        SkyWatchInput input = SkyWatchInput.createOffline(SEED, 5_000, 2, DURATION);
        assertThat(queries).hasSize(QueryFamily.values().length);
        assertThat(OracleCheck.findDifferences(
                        input, queries, ReferenceResults.computeComplete(input, queries), spillDirectory))
                .isEmpty();
    }

    @Test
    void reportsResultsOfOtherInput() throws SQLException {
        List<SkyWatchQuery> queries = SkyWatchWorkload.listQueries(2, Pattern.compile("brightest_00"));
        Duration duration = Duration.ofSeconds(2);
        ReferenceResults results =
                ReferenceResults.computeComplete(SkyWatchInput.createOffline(1, 1000, 2, duration), queries);

        assertThat(OracleCheck.findDifferences(
                        SkyWatchInput.createOffline(2, 1000, 2, duration), queries, results, spillDirectory))
                .singleElement()
                .asString()
                .contains("brightest_00 differs from the DuckDB oracle");
    }
}

package org.australis.lab.skywatch.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.run.ChurnRecord;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChurnFindingsTest {
    private static final Outage OUTAGE = new Outage(10, 11, 20, 21, List.of(), false, 0);

    @Test
    void recordMustEqualTheResultBetweenItsStartAndItsEnd() {
        SkyWatchInput input = SkyWatchInput.createOffline(1, 5_000, 1, Duration.ofSeconds(6));
        SkyWatchQuery query = SkyWatchWorkload.createFurtherQuery(
                SkyWatchWorkload.listQueries(1, Pattern.compile("brightest_00")).getFirst(), 7);
        long start = input.getStartTime() + 2 * SECOND;
        long end = start + 2 * SECOND;
        Batch rows = ReferenceResults.computeComplete(input, List.of(query))
                .getResult(query, InputView.COMPLETE)
                .rows()
                .slice(start, end);
        long digest = RowHash.computeDigest(rows);

        assertThat(query.name()).isEqualTo("brightest_00_further7");
        assertThat(rows.rowCount()).isPositive();
        assertThat(findFailures(input, new ChurnRecord.Life(query, start, end, rows.rowCount(), digest, "")))
                .isEmpty();
        assertThat(findFailures(input, new ChurnRecord.Life(query, start, end, rows.rowCount(), digest + 1, "")))
                .hasSize(1);
        assertThat(findFailures(input, new ChurnRecord.Life(query, start, end + SECOND, rows.rowCount(), digest, "")))
                .hasSize(1);
        assertThat(findFailures(input, new ChurnRecord.Life(query, start, end, rows.rowCount(), digest, "stopped")))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"12, 19, 1", "9, 19, 0", "12, 22, 0"})
    void statementThatTheOutageRefusedMustNotHaveTakenEffect(long startTime, long endTime, int expectedFailureCount) {
        List<ChurnRecord.Attempt> attempts = List.of(
                new ChurnRecord.Attempt(
                        "CREATE QUERY q", startTime, endTime, AustralisException.Code.UNAVAILABLE, "no leader"),
                new ChurnRecord.Attempt("CREATE QUERY q", 30, 31, AustralisException.Code.CONFLICT, "already exists"));
        assertThat(ChurnFindings.findStatementFailures(attempts, OUTAGE)).hasSize(expectedFailureCount);
    }

    private static List<String> findFailures(SkyWatchInput input, ChurnRecord.Life life) {
        return ChurnFindings.verifyRecord(new ChurnRecord(List.of(life), List.of()), input, null)
                .gateFailures();
    }
}

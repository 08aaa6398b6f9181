package org.australis.lab.skywatch.report;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.run.ChurnRecord;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on the further queries of a run, and on the statements that created and dropped them.
 *
 * @param refusedCount the attempts that failed as unavailable
 */
public record ChurnFindings(
        int queryCount,
        long rowCount,
        int statementCount,
        int refusedCount,
        double medianStatementMillis,
        double maxStatementMillis,
        List<String> gateFailures) {

    /** Compares each query with the result that it has in one process, between its start and the end of its record. */
    public static ChurnFindings verifyRecord(ChurnRecord record, SkyWatchInput input, @Nullable Outage outage) {
        Map<SkyWatchQuery, Span> spansByQuery = new LinkedHashMap<>();
        record.lives()
                .forEach(life ->
                        spansByQuery.put(life.query(), new Span(life.start(), Math.max(life.start(), life.end()))));
        ReferenceResults references = ReferenceResults.computeLives(input, spansByQuery);
        List<String> failures = new ArrayList<>(findStatementFailures(record.attempts(), outage));
        for (ChurnRecord.Life life : record.lives()) {
            Batch expected =
                    references.getResult(life.query(), InputView.COMPLETE).rows();
            if (!life.problem().isEmpty()) {
                failures.add(life.query().name() + ": " + life.problem());
            } else if (expected.rowCount() != life.rowCount() || RowHash.computeDigest(expected) != life.digest()) {
                failures.add(life.query().name() + " differs from the failure-free run between "
                        + Timestamps.format(life.start()) + " and " + Timestamps.format(life.end()) + ": expected "
                        + expected.rowCount() + " rows, got " + life.rowCount());
            }
        }
        double[] millis = record.attempts().stream()
                .filter(attempt -> attempt.errorCode() == null)
                .mapToDouble(attempt -> (attempt.endTime() - attempt.startTime()) / 1e6)
                .sorted()
                .toArray();
        return new ChurnFindings(
                record.lives().size(),
                record.lives().stream().mapToLong(ChurnRecord.Life::rowCount).sum(),
                millis.length,
                (int) record.attempts().stream()
                        .filter(ChurnFindings::isRefused)
                        .count(),
                millis.length == 0 ? 0 : millis[millis.length / 2],
                millis.length == 0 ? 0 : millis[millis.length - 1],
                failures);
    }

    /**
     * A repeated statement fails if an earlier attempt has taken effect. That is allowed only if the cluster could have answered that
     * attempt at some time, and so not within the outage.
     */
    static List<String> findStatementFailures(List<ChurnRecord.Attempt> attempts, @Nullable Outage outage) {
        Set<String> ambiguousStatements = new HashSet<>();
        List<String> failures = new ArrayList<>();
        for (ChurnRecord.Attempt attempt : attempts) {
            if (isRefused(attempt)) {
                if (outage == null || attempt.startTime() < outage.cutEnd() || attempt.endTime() > outage.healStart()) {
                    ambiguousStatements.add(attempt.statement());
                }
            } else if (attempt.errorCode() != null && !ambiguousStatements.contains(attempt.statement())) {
                failures.add(
                        attempt.statement() + " failed with " + attempt.errorCode() + ": " + attempt.errorMessage());
            }
        }
        return failures;
    }

    private static boolean isRefused(ChurnRecord.Attempt attempt) {
        return attempt.errorCode() == AustralisException.Code.UNAVAILABLE;
    }

    /** Adds nothing if the run had no churn. */
    public void addToReport(BenchmarkReport report) {
        report.addGateFailures(gateFailures);
        if (statementCount + refusedCount > 0) {
            report.addFigure("churn_query_count", queryCount);
            report.addFigure("churn_row_count", rowCount);
            report.addFigure("churn_statement_count", statementCount);
            report.addFigure("churn_refused_statement_count", refusedCount);
            report.addFigure("churn_p50_statement_ms", medianStatementMillis);
            report.addFigure("churn_max_statement_ms", maxStatementMillis);
        }
    }
}

package org.australis.lab.skywatch.reference;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/** Compares the engine's failure-free results with DuckDB's. */
public final class OracleCheck {
    private OracleCheck() {}

    /** Returns one description for each query whose result differs. */
    public static List<String> findDifferences(
            SkyWatchInput input, List<SkyWatchQuery> queries, ReferenceResults references, Path spillDirectory)
            throws SQLException {
        try (DuckDbOracle oracle = new DuckDbOracle(input, queries, DuckDbOracle.CHUNK_DURATION, spillDirectory)) {
            return ParallelTasks.mapInParallel(queries, query -> {
                        QueryResult actual = references.getResult(query, InputView.COMPLETE);
                        QueryResult expected = oracle.readResult(query, actual.schema());
                        return ResultComparator.compareWithOracle(query.family(), expected, actual.rows())
                                .map(difference -> query.name() + " differs from the DuckDB oracle: " + difference);
                    })
                    .stream()
                    .flatMap(Optional::stream)
                    .toList();
        }
    }
}

package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.australis.lab.skywatch.reference.InputView;
import org.australis.lab.skywatch.reference.OracleCheck;
import org.australis.lab.skywatch.reference.ReferenceResults;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.runtime.Directories;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code australis bench oracle}. */
@Command(name = "oracle", description = "Run the Sky Watch queries in this process and compare them with DuckDB.")
final class BenchOracleCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The length of the traffic. The first interference storm is from 10 s to 15 s. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Override
    public Integer call() throws IOException, SQLException {
        PrintWriter output = spec.commandLine().getOut();
        List<SkyWatchQuery> queries = workload.listQueries();
        SkyWatchInput input = SkyWatchInput.createOffline(workload.seed, workload.rate, workload.regionCount, duration);
        long startTime = System.nanoTime();
        ReferenceResults results = ReferenceResults.computeComplete(input, queries);
        long engineEndTime = System.nanoTime();
        Path spillDirectory = Files.createTempDirectory("australis-oracle-");
        List<String> differences;
        try {
            differences = OracleCheck.findDifferences(input, queries, results, spillDirectory);
        } finally {
            Directories.deleteRecursively(spillDirectory);
        }
        Map<QueryFamily, Long> rowCounts = new TreeMap<>();
        for (SkyWatchQuery query : queries) {
            long rowCount = results.getResult(query, InputView.COMPLETE).rows().rowCount();
            rowCounts.merge(query.family(), rowCount, Long::sum);
        }
        rowCounts.forEach(
                (family, count) -> output.printf(Locale.ROOT, "%-18s %10d rows%n", family.formatName(), count));
        differences.forEach(output::println);
        output.printf(
                Locale.ROOT,
                "%d of %d queries equal the oracle with seed %d. Australis took %.1f s and DuckDB %.1f s.%n",
                queries.size() - differences.size(),
                queries.size(),
                workload.seed,
                (engineEndTime - startTime) / 1e9,
                (System.nanoTime() - engineEndTime) / 1e9);
        return differences.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}

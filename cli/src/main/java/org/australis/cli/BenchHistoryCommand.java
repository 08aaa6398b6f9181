package org.australis.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.longstate.HistoryBenchmark;
import org.australis.lab.longstate.HistoryOptions;
import org.australis.lab.longstate.HistoryQuery;
import org.australis.lab.wan.WanProfile;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code australis bench history}. */
@Command(
        name = "history",
        description =
                "Run queries with 30 days of state on a local cluster, under live input and faults. It exits with 1 if a row is late or differs from DuckDB's.",
        sortOptions = false)
final class BenchHistoryCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(names = "--rows", paramLabel = "N", description = "The rows of the 32 days of history. Default: 10000000.")
    long rowCount = 10_000_000;

    @Option(names = "--keys", paramLabel = "N", description = "Default: 2000000.")
    long keyCount = 2_000_000;

    @Option(names = "--rate", paramLabel = "N", description = "Live rows per second. Default: 20000.")
    int rowsPerSecond = 20_000;

    @Option(
            names = "--queries",
            paramLabel = "QUERY",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    List<HistoryQuery> queries = new ArrayList<>();

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The length of the uniform and of the hot phase. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--outages",
            paramLabel = "DURATION",
            split = ",",
            converter = Converters.SecondsConverter.class,
            description = "For how long a site is silent, such as 5s,10m. Default: 5s.")
    List<Duration> outages = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "Determines the keys and values. Default: 1.")
    long seed = 1;

    @Mixin
    NodeProcessOptions processOptions = new NodeProcessOptions();

    @Option(
            names = "--output-dir",
            paramLabel = "DIRECTORY",
            description = "Keeps the cluster and its logs. Default: a temporary directory, which is deleted.")
    @Nullable
    Path outputDirectory;

    @Override
    public Integer call() throws IOException, SQLException {
        HistoryOptions options = new HistoryOptions(
                rowCount,
                keyCount,
                rowsPerSecond,
                queries.isEmpty() ? List.of(HistoryQuery.values()) : queries,
                duration,
                outages.isEmpty() ? List.of(Duration.ofSeconds(5)) : outages,
                seed);
        Path directory = outputDirectory != null ? outputDirectory : Files.createTempDirectory("australis-history-");
        try (LocalCluster cluster =
                LocalCluster.start(directory, processOptions.createClusterOptions(1, 3, WanProfile.OFF))) {
            return HistoryBenchmark.runBenchmark(
                            cluster, options, spec.commandLine().getOut())
                    ? ExitCode.OK
                    : ExitCode.SOFTWARE;
        } finally {
            if (outputDirectory == null) {
                Directories.deleteRecursively(directory);
            }
        }
    }
}

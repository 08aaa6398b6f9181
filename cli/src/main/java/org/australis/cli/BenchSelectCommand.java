package org.australis.cli;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.select.SelectBenchmark;
import org.australis.lab.skywatch.select.StoredWorkload;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code australis bench select}. */
@Command(
        name = "select",
        description =
                "Store Sky Watch traffic in an empty, running cluster. Compare each query's SELECT with its record, and time three SELECTs beside DuckDB. A second run with the same options reuses the rows.")
final class BenchSelectCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The length of the traffic. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Override
    public Integer call() throws SQLException {
        List<SkyWatchQuery> queries = workload.listQueries();
        SkyWatchInput input = SkyWatchInput.createOffline(workload.seed, workload.rate, workload.regionCount, duration);
        try (AustralisClient client = cluster.connect("client")) {
            StoredWorkload.loadWorkload(
                    client, cluster.getDirectory().readConfig().listRegions(), input, queries);
            SelectBenchmark benchmark =
                    new SelectBenchmark(client, spec.commandLine().getOut());
            return benchmark.verifyBackTests(queries) && benchmark.timeQueries(input) ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}

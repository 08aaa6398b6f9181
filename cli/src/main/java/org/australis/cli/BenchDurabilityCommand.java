package org.australis.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.core.config.ClusterConfig;
import org.australis.lab.durability.DurabilityLoad;
import org.australis.lab.durability.DurabilityReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code australis bench durability}. */
@Command(
        name = "durability",
        description = "Check that a running cluster loses no confirmed row, under faults that you inject.",
        subcommands = {BenchDurabilityCommand.Load.class, BenchDurabilityCommand.Verify.class})
final class BenchDurabilityCommand {
    /** The options of both steps. */
    abstract static class Step implements Callable<Integer> {
        @Spec
        CommandSpec spec = CommandSpec.create();

        @Option(
                names = "--ledger",
                paramLabel = "FILE",
                required = true,
                description = "The list of confirmed segments.")
        Path ledger = Path.of("");

        @Option(names = "--table", paramLabel = "NAME", description = "One per load. Default: durability.")
        String table = "durability";

        @Mixin
        ClientOptions cluster = new ClientOptions();
    }

    /** {@code load}. */
    @Command(name = "load", description = "Send random rows and record each confirmation. Run it again after a crash.")
    static final class Load extends Step {
        private static final int MAX_RATE = 1_000_000;

        @Option(names = "--spool", paramLabel = "DIRECTORY", required = true, description = "The source's spool.")
        Path spoolDirectory = Path.of("");

        @Option(names = "--rate", paramLabel = "N", description = "Rows per second. Default: 10000.")
        int rate = 10_000;

        @Option(
                names = "--duration",
                paramLabel = "DURATION",
                converter = Converters.SecondsConverter.class,
                description = "Default: 1m. With 0, it only sends what the spool holds.")
        Duration duration = Duration.ofMinutes(1);

        @Override
        public Integer call() throws IOException, InterruptedException {
            if (rate < 1 || rate > MAX_RATE) {
                throw new ParameterException(spec.commandLine(), "--rate must be from 1 to " + MAX_RATE);
            }
            ClusterConfig config = cluster.getDirectory().readConfig();
            try (AustralisClient client = cluster.connect("source")) {
                DurabilityLoad load = new DurabilityLoad(
                        client, table, ledger, spec.commandLine().getErr()::println);
                load.createObjects(
                        Objects.requireNonNullElse(
                                cluster.region, config.listRegions().getFirst()),
                        Math.min(2, config.nodes().size()));
                load.sendRows(spoolDirectory, rate, duration);
            }
            return ExitCode.OK;
        }
    }

    /** {@code verify}. */
    @Command(
            name = "verify",
            description = "Close the stream, and exit with 1 unless the record has each confirmed row exactly once.")
    static final class Verify extends Step {
        @Override
        public Integer call() throws IOException {
            try (AustralisClient client = cluster.connect("subscriber")) {
                DurabilityReport report = DurabilityReport.verifyRecord(client, table, ledger);
                spec.commandLine().getOut().append(report.formatText()).flush();
                return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
            }
        }
    }
}

package org.australis.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.australis.lab.history.FaultKind;
import org.australis.lab.history.FaultRun;
import org.australis.lab.history.FaultRunOptions;
import org.australis.lab.history.HistoryReport;
import org.australis.lab.wan.WanProfile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code australis bench faults}. */
@Command(
        name = "faults",
        description = "Record the clients of a local cluster under random faults, and check the record against"
                + " each promise. It exits with 1 if one is broken.",
        sortOptions = false)
final class BenchFaultsCommand implements Callable<Integer> {
    /** Without this target ZGC lets garbage fill a quarter of the memory, which the nodes share. It is not a limit. */
    private static final long SOFT_MAX_HEAP_BYTES = 4L << 30;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(names = "--seed", paramLabel = "N", description = "Determines the input and the faults. Default: random.")
    long seed = new SplittableRandom().nextInt(1_000_000);

    @Option(names = "--regions", paramLabel = "N", description = "Default: 3.")
    int regionCount = 3;

    @Option(names = "--nodes-per-region", paramLabel = "M", description = "Default: 3.")
    int nodesPerRegion = 3;

    @Option(names = "--rate", paramLabel = "N", description = "Input rows per second. Default: 10000.")
    int rate = 10_000;

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The load before any time bound applies. Default: 15s.")
    Duration warmup = Duration.ofSeconds(15);

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "How long after the warm-up new faults begin. Default: 3m.")
    Duration duration = Duration.ofMinutes(3);

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The retention of the input table, which bounds the disk usage. Default: 2m.")
    Duration retention = Duration.ofMinutes(2);

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    List<FaultKind> kinds = new ArrayList<>();

    @Mixin
    NodeProcessOptions processOptions = new NodeProcessOptions();

    @Option(
            names = "--output-dir",
            paramLabel = "DIRECTORY",
            description = "For the cluster, its logs and the evidence. Default: a new temporary directory.")
    @Nullable
    Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption(
                        "SoftMaxHeapSize",
                        Long.toString(Math.min(
                                SOFT_MAX_HEAP_BYTES, Runtime.getRuntime().maxMemory())));
        FaultRunOptions options = new FaultRunOptions(
                processOptions.createClusterOptions(regionCount, nodesPerRegion, WanProfile.RING),
                seed,
                rate,
                warmup,
                duration,
                retention,
                kinds.isEmpty() ? List.of(FaultKind.values()) : kinds);
        Path directory = outputDirectory != null
                ? Files.createDirectories(outputDirectory)
                : Files.createTempDirectory("australis-faults-");
        PrintWriter progress = spec.commandLine().getErr();
        progress.println("seed " + seed + "; the logs and the evidence go to " + directory);
        HistoryReport report = FaultRun.checkCluster(options, directory, progress::println);
        spec.commandLine().getOut().print(report.formatText());
        return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}

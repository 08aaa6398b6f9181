package org.australis.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.simulation.invariant.ViolationError;
import org.australis.simulation.lifecycle.LifecycleSimulation;
import org.australis.simulation.membership.MembershipSimulation;
import org.australis.simulation.overload.OverloadSimulation;
import org.australis.simulation.overload.Trigger;
import org.australis.simulation.random.FaultKind;
import org.australis.simulation.random.RandomSimulation;
import org.australis.simulation.random.SeededSimulation;
import org.australis.simulation.random.Soak;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code australis soak}. */
@Command(
        name = "soak",
        hidden = true,
        description = "Simulate clusters under random faults, one per seed, and check the promises.")
final class SoakCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(index = "0", paramLabel = "FIRST_SEED", description = "The first seed.")
    long firstSeed;

    @Parameters(index = "1", paramLabel = "COUNT", description = "The number of consecutive seeds.")
    long seedCount;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds that run at once. Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--faults",
            paramLabel = "KIND",
            split = ",",
            description = "The fault kinds to draw: ${COMPLETION-CANDIDATES}. Default: those up to FUTURE_SEGMENT.")
    List<FaultKind> faultKinds = FaultKind.ALL;

    @Option(names = "--default-capacities", description = "Draw no small steps, credit, blocks, spools or quotas.")
    boolean usesDefaultCapacities;

    @Option(
            names = "--overload",
            paramLabel = "PERCENT",
            arity = "0..1",
            fallbackValue = "70",
            description = "Instead of random faults, run at this CPU utilization (default: ${FALLBACK-VALUE}) with one"
                    + " temporary overload, and check the recovery time and the work per input row."
                    + " Above 100, stay overloaded and check that the cluster slows its sources and stays manageable.")
    @Nullable
    Integer utilizationPercent;

    @Option(
            names = "--triggers",
            paramLabel = "TRIGGER",
            split = ",",
            description =
                    "The causes of overload, which the seeds take in turn: ${COMPLETION-CANDIDATES}. Default: all.")
    List<Trigger> triggers = List.of(Trigger.values());

    @Option(
            names = "--streams",
            description = "Instead of the default workload, run overlapping, refused and timed-out statements"
                    + " that create, pause and close streams, and check every record.")
    boolean changesStreams;

    @Option(
            names = "--lifecycle",
            description =
                    "Like --streams, during all faults of nodes, disks and links. Queries also fail and are resumed,"
                            + " replaced and dropped, and nodes are drained.")
    boolean runsLifecycle;

    @Option(
            names = "--schema-changes",
            description = "With --lifecycle: also alter, reload and drop tables, drop streams, and replace views.")
    boolean changesSchema;

    @Option(
            names = "--chains",
            description =
                    "Draw only chains of up to eight stages, whose rows show whether they are true for some input.")
    boolean drawsChains;

    @Option(names = "--views", description = "Draw only materialized views, and frames and joins without a time bound.")
    boolean drawsViews;

    @Option(
            names = "--backups",
            description =
                    "Also copy the files of the running nodes one by one during the faults, and restore some nodes.")
    boolean drawsBackups;

    @Option(
            names = "--independent-boundaries",
            description = "Give each site 20 streams, each of which ends its segments at a phase of its own.")
    boolean hasIndependentBoundaries;

    @Option(names = "--trace", description = "Log every segment and event with its virtual time and process.")
    boolean tracing;

    @Option(
            names = "--duration",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "Start no further seed after this time. Default: no limit.")
    Duration timeLimit = Duration.ofSeconds(Long.MAX_VALUE);

    @Override
    public Integer call() {
        if (seedCount < 1 || threadCount < 1) {
            throw new ParameterException(spec.commandLine(), "COUNT and --threads must be at least 1");
        }
        if (changesStreams
                && Stream.of("--overload", "--faults", "--chains", "--default-capacities")
                        .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--streams cannot be combined with --overload, --faults, --chains or --default-capacities");
        }
        if ((runsLifecycle || changesSchema)
                && Stream.of("--streams", "--overload", "--faults", "--chains", "--default-capacities")
                        .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--lifecycle cannot be combined with --streams, --overload, --faults, --chains or --default-capacities");
        }
        if ((drawsBackups || hasIndependentBoundaries)
                && (changesStreams || runsLifecycle || utilizationPercent != null)) {
            throw new ParameterException(
                    spec.commandLine(),
                    (drawsBackups ? "--backups" : "--independent-boundaries")
                            + " cannot be combined with --streams, --lifecycle or --overload");
        }
        if (drawsViews && (drawsChains || changesStreams || runsLifecycle || utilizationPercent != null)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--views cannot be combined with --chains, --streams, --lifecycle or --overload");
        }
        if (utilizationPercent != null) {
            validateOverloadOptions(utilizationPercent);
        } else if (spec.commandLine().getParseResult().hasMatchedOption("--triggers")) {
            throw new ParameterException(spec.commandLine(), "--triggers requires --overload");
        }
        configureLogging();
        PrintWriter output = spec.commandLine().getOut();
        Soak.Result result = Soak.runSeeds(
                firstSeed, seedCount, seed -> createSimulation(seed, output), threadCount, timeLimit, failure -> {
                    output.println(
                            "FAILED (" + ViolationError.findSeverity(failure).getLabel() + ") " + failure.getMessage());
                    if (tracing) {
                        failure.printStackTrace(spec.commandLine().getErr());
                    }
                });
        output.printf(
                Locale.ROOT,
                "%d of %d seeds failed (%s); trace hash %x%n",
                result.getFailureCount(),
                result.seedCount(),
                result.failureCounts().entrySet().stream()
                        .map(entry -> entry.getKey().getLabel() + ": " + entry.getValue())
                        .collect(Collectors.joining(", ")),
                result.traceHash());
        return result.getFailureCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private SeededSimulation createSimulation(long seed, PrintWriter output) {
        if (runsLifecycle || changesSchema) {
            return new LifecycleSimulation(seed, changesSchema);
        }
        if (changesStreams) {
            return new MembershipSimulation(seed);
        }
        if (utilizationPercent != null) {
            return new OverloadSimulation(seed, utilizationPercent, triggers, output::println);
        }
        RandomSimulation simulation = new RandomSimulation(seed, faultKinds, !usesDefaultCapacities, drawsChains);
        if (drawsViews) {
            simulation.enableViews();
        }
        if (hasIndependentBoundaries) {
            simulation.enableIndependentBoundaries();
        }
        return drawsBackups ? simulation.enableBackups() : simulation;
    }

    private void validateOverloadOptions(int percent) {
        if (!OverloadSimulation.isValidUtilization(percent)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--overload must be " + OverloadSimulation.UTILIZATION_RANGES + ", but is " + percent);
        }
        if (usesDefaultCapacities
                || drawsChains
                || spec.commandLine().getParseResult().hasMatchedOption("--faults")) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--overload cannot be combined with --chains, --faults or --default-capacities");
        }
    }

    /** Injected faults cause many expected errors, so nothing is logged without {@code --trace}. */
    private void configureLogging() {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        if (tracing) {
            System.setProperty("australis.simulation.trace", "true");
            System.setProperty("org.slf4j.simpleLogger.showShortLogName", "true");
            System.setProperty("org.slf4j.simpleLogger.log.org.australis", "trace");
        }
    }
}

package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.connectors.ingest.Ingest;
import org.australis.connectors.ingest.IngestOptions;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.RejectionLog;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends files or standard input to a table. */
@Command(
        name = "ingest",
        sortOptions = false,
        description = "Send CSV or JSON Lines to a table, and exit when every row is acknowledged.")
final class IngestCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(index = "0", paramLabel = "TABLE", description = "A table or a reference table.")
    String table = "";

    @Parameters(index = "1..*", paramLabel = "FILE", description = "Files in any time order. Default: standard input.")
    List<Path> files = new ArrayList<>();

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "The stream of the rows. Repeat it to list every stream that the input covers.")
    List<String> streams = new ArrayList<>();

    @Option(
            names = "--max-disorder",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description =
                    "How far a row of standard input or of a followed file may be behind an earlier one. Default: 1s.")
    Duration maxDisorder = Duration.ofSeconds(1);

    @Option(names = "--pace", description = "Replay at event-time speed.")
    boolean pace;

    @Option(names = "--speed", paramLabel = "FACTOR", description = "Replay at FACTOR times event-time speed.")
    @Nullable
    Double speed;

    @Option(names = "--follow", description = "Keep reading as the file grows.")
    boolean follow;

    @Option(names = "--close", description = "Close the streams at the end, for good.")
    boolean close;

    @Option(
            names = "--until",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "At the end, declare that the streams have no further row before TS.")
    long until = Timestamps.BEGINNING;

    @Option(
            names = "--spool",
            paramLabel = "DIRECTORY",
            description = "Where standard input and a followed file are kept until they are acknowledged, also across a"
                    + " crash. Default: spool in the cluster directory.")
    @Nullable
    Path spoolDirectory;

    @Option(names = "--no-spool", description = "Neither write a spool directory nor read one.")
    boolean noSpool;

    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER|tab|whitespace",
            description = "Default: that of the header.")
    @Nullable
    String delimiter;

    @Option(
            names = "--columns",
            paramLabel = "a,_,b",
            description = "Field names for a file with no header. _ skips a field.")
    @Nullable
    String columns;

    @Option(names = "--null", paramLabel = "TEXT", description = "The null marker. An empty field is always NULL.")
    @Nullable
    String nullMarker;

    @Option(names = "--comment", paramLabel = "TEXT", description = "The prefix of comment lines.")
    @Nullable
    String commentPrefix;

    @Option(
            names = "--set",
            paramLabel = "COLUMN=EXPRESSION",
            description = "Compute a column by SQL over the fields, as text, and filename.")
    List<String> assignments = new ArrayList<>();

    @Mixin
    RejectionOptions rejectionOptions = new RejectionOptions();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Path> paths = files.isEmpty() ? List.of(InputFiles.STANDARD_INPUT) : files;
        boolean readsStandardInput = paths.contains(InputFiles.STANDARD_INPUT);
        requireUsage(
                paths.size() == 1 || !(follow || readsStandardInput), "--follow and standard input take no other file");
        requireUsage(!(follow && close), "--follow never reaches the end at which --close applies");
        requireUsage(until == Timestamps.BEGINNING || !(follow || close), "--until excludes --follow and --close");
        requireUsage(!noSpool || spoolDirectory == null, "--spool and --no-spool exclude each other");
        requireUsage(speed == null || (speed > 0 && Double.isFinite(speed)), "--speed must be a positive number");
        List<Input> inputs = follow && !readsStandardInput
                ? List.of(Input.fromGrowingFile(paths.getFirst()))
                : InputFiles.createInputs(paths);
        IngestOptions options = new IngestOptions(
                collectLayoutOptions(),
                streams,
                follow || readsStandardInput,
                maxDisorder.toNanos(),
                Objects.requireNonNullElse(speed, pace ? 1 : Double.POSITIVE_INFINITY),
                close ? Timestamps.END : until,
                noSpool ? null : Objects.requireNonNullElse(spoolDirectory, cluster.path.resolve("spool")));
        PrintWriter messages = spec.commandLine().getErr();
        try (AustralisClient client = cluster.connect("source");
                RejectionLog rejections = rejectionOptions.openLog(paths, messages)) {
            Ingest ingest = new Ingest(client, table.toLowerCase(Locale.ROOT), options, messages::println);
            requireUsage(
                    !ingest.isReferenceTable() || (streams.isEmpty() && !follow),
                    "'" + table
                            + "' is a reference table, which is loaded once and takes neither --stream nor --follow");
            ingest.sendInputs(inputs, rejections);
        }
        return 0;
    }

    private Map<String, String> collectLayoutOptions() {
        Map<String, String> options = new HashMap<>();
        options.computeIfAbsent("delimiter", _ -> delimiter);
        options.computeIfAbsent("columns", _ -> columns);
        options.computeIfAbsent("null", _ -> nullMarker);
        options.computeIfAbsent("comment", _ -> commentPrefix);
        options.computeIfAbsent("set", _ -> assignments.isEmpty() ? null : String.join("; ", assignments));
        return options;
    }

    private void requireUsage(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}

package org.australis.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.connectors.export.ParallelEncoder;
import org.australis.connectors.export.ParquetOutput;
import org.australis.connectors.export.RecordDigest;
import org.australis.connectors.export.StableRecord;
import org.australis.core.AustralisException;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes a span of a query's stable record to a file, and prints its digest. */
@Command(
        name = "export",
        sortOptions = false,
        description = "Write a query's stable record to CSV or Parquet, and print its digest.")
final class ExportCommand implements Callable<Integer> {
    private static final long CSV_GROUP_BYTES = 1 << 20;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "QUERY", description = "The query's name.")
    String query = "";

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "The file to write. Default: only print the digest.")
    @Nullable
    Path output;

    @Option(names = "--format", paramLabel = "csv|parquet", description = "Default: the extension of the file.")
    @Nullable
    Format format;

    @Option(
            names = "--from",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "The first result time to export. Default: the earliest that is retained.")
    long from = Timestamps.BEGINNING;

    @Option(
            names = "--until",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "Export result times before TS, and wait for them. Default: the current stable frontier.")
    @Nullable
    Long until;

    @Option(names = "--node", paramLabel = "NODE", description = "Read only the replica on this node.")
    @Nullable
    String node;

    @Option(names = "--compare", description = "Print each replica's digest of one span, and fail if they differ.")
    boolean compare;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description = "Fail after this long without stable output. Default: 30s.")
    Duration timeout = Duration.ofSeconds(30);

    @Mixin
    ClientOptions cluster = new ClientOptions();

    enum Format {
        CSV,
        PARQUET
    }

    @Override
    public Integer call() throws IOException {
        if (compare && (node != null || output != null)) {
            throw new ParameterException(spec.commandLine(), "--compare excludes --node and --output");
        }
        if (until != null && from >= until) {
            throw new ParameterException(spec.commandLine(), "--until must be after --from");
        }
        if (format != null && output == null) {
            throw new ParameterException(spec.commandLine(), "--format needs --output");
        }
        try (AustralisClient client = cluster.connect("client")) {
            StableRecord stableRecord = new StableRecord(client, query, timeout);
            if (compare) {
                compareReplicas(stableRecord, client.listRecordNodes(query));
            } else {
                long end = until != null ? until : resolveEnd(stableRecord.fetchFrontier(node));
                spec.commandLine()
                        .getOut()
                        .println(
                                output == null
                                        ? stableRecord.readSpan(from, end, node, _ -> {})
                                        : exportAtomically(stableRecord, end, output));
            }
            printExpressionErrors(client);
        }
        return 0;
    }

    /** The export is complete by now, so an unavailable status does not fail it. */
    private void printExpressionErrors(AustralisClient client) {
        PrintWriter errors = spec.commandLine().getErr();
        try {
            client.getStatus(query).queries().forEach(status -> StatusPrinter.printExpressionErrors(errors, status));
        } catch (AustralisException exception) {
            errors.println(
                    "cannot tell whether expressions of query " + query + " have failed: " + exception.getMessage());
        }
    }

    /** Returns the default of {@code --until}. Throws CONFLICT if a failure has truncated the record. */
    private static long resolveEnd(StableRecord.Frontier frontier) {
        if (!frontier.failure().isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the stable record ends at " + Timestamps.format(frontier.time()) + ": " + frontier.failure()
                            + "; pass that time as --until to export the rows before it");
        }
        return frontier.time();
    }

    /** Replicas trim independently, so the span is narrowed to what all of them retain. */
    private void compareReplicas(StableRecord stableRecord, List<String> nodes) throws IOException {
        StableRecord.Frontier frontier = stableRecord.getQuery().outputNodes().stream()
                .map(stableRecord::fetchFrontier)
                .min(Comparator.comparingLong(StableRecord.Frontier::time))
                .orElseThrow();
        long end = until != null ? until : resolveEnd(frontier);
        Map<String, RecordDigest> digests = new TreeMap<>();
        do {
            for (String replica : nodes) {
                long start = digests.values().stream()
                        .mapToLong(RecordDigest::from)
                        .max()
                        .orElse(from);
                digests.put(
                        replica,
                        stableRecord.readSpan(digests.containsKey(replica) ? start : from, end, replica, _ -> {}));
            }
        } while (digests.values().stream().map(RecordDigest::from).distinct().count() > 1);
        digests.forEach((replica, digest) -> spec.commandLine().getOut().println(replica + ": " + digest));
        if (Set.copyOf(digests.values()).size() > 1) {
            throw AustralisException.corrupt("the replicas of query " + query + " differ");
        }
    }

    private RecordDigest exportAtomically(StableRecord stableRecord, long end, Path file) throws IOException {
        Format fileFormat = format != null ? format : inferFormat(file);
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw AustralisException.invalid("--output " + file + " is not a regular file");
        }
        Path target = Files.exists(file) ? file.toRealPath() : file.toAbsolutePath();
        Path directory = Files.createTempDirectory(
                Files.createDirectories(Objects.requireNonNull(target.getParent())), ".incomplete");
        try {
            Path incompleteFile = directory.resolve("record");
            RecordDigest digest = writeFile(stableRecord, end, incompleteFile, fileFormat);
            Directories.moveDurably(incompleteFile, target);
            return digest;
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    private RecordDigest writeFile(StableRecord stableRecord, long end, Path file, Format fileFormat)
            throws IOException {
        Schema schema = stableRecord.getQuery().schema();
        if (fileFormat == Format.PARQUET) {
            try (ParquetOutput parquet = new ParquetOutput(file, schema)) {
                return stableRecord.readSpan(from, end, node, parquet);
            }
        }
        try (OutputStream stream = Files.newOutputStream(file)) {
            CsvWriter header = new CsvWriter(new OutputStreamWriter(stream, StandardCharsets.UTF_8));
            header.writeHeader(schema);
            header.flush();
            ParallelEncoder encoder = new ParallelEncoder(CSV_GROUP_BYTES, batches -> {
                byte[] records = CsvWriter.encodeRows(schema, batches);
                return () -> stream.write(records);
            });
            RecordDigest digest = stableRecord.readSpan(from, end, node, encoder);
            encoder.flushRows();
            return digest;
        }
    }

    private Format inferFormat(Path file) {
        return Arrays.stream(Format.values())
                .filter(candidate -> file.toString().toUpperCase(Locale.ROOT).endsWith("." + candidate))
                .findFirst()
                .orElseThrow(() -> new ParameterException(
                        spec.commandLine(), file + " ends in neither .csv nor .parquet; pass --format"));
    }
}

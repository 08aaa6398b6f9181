package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.connectors.ingest.BoundaryOptions;
import org.australis.connectors.ingest.ContinuityOptions;
import org.australis.connectors.ingest.Ingest;
import org.australis.connectors.ingest.IngestOptions;
import org.australis.connectors.ingest.Pipes;
import org.australis.connectors.ingest.StreamSelection;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.kafka.KafkaInput;
import org.australis.connectors.kafka.KafkaSettings;
import org.australis.connectors.listen.ListenAddress;
import org.australis.connectors.listen.SocketListener;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends files, standard input, a socket or a Kafka topic to a table. */
@Command(
        name = "ingest",
        sortOptions = false,
        description = "Send files, a socket or a Kafka topic to a table, and exit when every row is acknowledged.")
final class IngestCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(index = "0", paramLabel = "TABLE", description = "A table or a reference table.")
    String table = "";

    @Parameters(
            index = "1..*",
            paramLabel = "FILE",
            description = "CSV, JSON Lines or Parquet, in any time order. Default: standard input.")
    List<Path> files = new ArrayList<>();

    @Option(
            names = "--stream",
            paramLabel = "NAME",
            description = "The stream of the rows. Repeat it to list every stream that the input covers.")
    List<String> streams = new ArrayList<>();

    @Option(names = "--site", paramLabel = "NAME", description = "The input covers all streams of this site.")
    List<String> sites = new ArrayList<>();

    @Option(names = "--all-streams", description = "The input covers all streams of the table.")
    boolean allStreams;

    @Option(
            names = "--max-disorder",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description = "How far a row of unbounded input may be behind an earlier one. Default: --max-lag, or"
                    + " unlimited with --marker, or else 1s.")
    @Nullable
    Duration maxDisorder;

    @Option(
            names = "--max-lag",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description = "How far a row may be behind the UTC clock. The boundary then advances without rows.")
    @Nullable
    Duration maxLag;

    @Option(names = "--resume", description = "Send the other spans even if the rows of a committed span differ.")
    boolean resume;

    @Option(
            names = "--on-gap",
            paramLabel = "hold|abandon",
            description =
                    "Whether a span that no input is known to cover stays a hole or is abandoned. Default:"
                            + " hold for live input, while files declare up to a minute empty, and are refused after a longer one.")
    ContinuityOptions.@Nullable GapPolicy gapPolicy;

    @Option(
            names = "--on-overlap",
            paramLabel = "repeat|continue",
            description = "Whether new input repeats the rows that an earlier one has left in the spool, or"
                    + " continues after them. Default: stop if it matters.")
    ContinuityOptions.@Nullable Overlap overlap;

    @Option(
            names = "--from",
            paramLabel = "TS|boundary",
            description = "Declare that the input has every row from TS on, or that none is missing since the"
                    + " previous input.")
    @Nullable
    String from;

    @Option(names = "--pace", description = "Replay at event-time speed.")
    boolean pace;

    @Option(names = "--speed", paramLabel = "FACTOR", description = "Replay at FACTOR times event-time speed.")
    @Nullable
    Double speed;

    @Option(names = "--follow", description = "Keep reading as the file grows.")
    boolean follow;

    @Option(names = "--append-only", description = "Declare that nothing truncates the files that --follow reads.")
    boolean appendOnly;

    @Option(names = "--close", description = "Close the streams at the end, for good.")
    boolean close;

    @Option(
            names = "--replace",
            description = "Replace the rows of a reference table. Its queries switch at one boundary.")
    boolean replace;

    @Option(
            names = "--boundary",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "Replace the rows at exactly this time, as when a load is repeated after a restore.")
    @Nullable
    Long replacementBoundary;

    @Option(
            names = "--until",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "At the end, declare that the streams have no further row before TS.")
    long until = Timestamps.BEGINNING;

    @Option(
            names = "--spool",
            paramLabel = "DIRECTORY",
            description = "Where unbounded input is kept until it is acknowledged, also across a"
                    + " crash, and where rows of abandoned spans are stored. Default: spool in the cluster directory.")
    @Nullable
    Path spoolDirectory;

    @Option(names = "--no-spool", description = "Write no spool. Those of earlier runs are still sent.")
    boolean noSpool;

    @Mixin
    LayoutOptions layout = new LayoutOptions();

    @Mixin
    ListenOptions listen = new ListenOptions();

    @Mixin
    KafkaOptions kafka = new KafkaOptions();

    @Option(names = "--group", paramLabel = "NAME", description = "The Kafka consumer group that stores the offsets.")
    @Nullable
    String group;

    @Option(names = "--exit-at-end", description = "Read only the records that the topic has now, and exit.")
    boolean exitAtEnd;

    @Mixin
    RejectionOptions rejectionOptions = new RejectionOptions();

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Path> paths = files.isEmpty() ? List.of(InputFiles.STANDARD_INPUT) : files;
        validateOptions(paths);
        PrintWriter messages = spec.commandLine().getErr();
        IngestOptions options = createOptions(paths);
        KafkaInput topic = kafka.topic == null ? null : createKafkaInput(kafka.topic, options, messages);
        String tableName = table.toLowerCase(Locale.ROOT);
        List<Input> inputs =
                options.mode() == IngestOptions.Mode.FOLLOWED_FILE ? List.of() : InputFiles.createIngestInputs(paths);
        Path badRowsFile =
                options.spoolRoot().resolve(URLEncoder.encode(tableName, StandardCharsets.UTF_8) + ".bad-rows.jsonl");
        try (AustralisClient client = cluster.connect("source");
                RejectionLog rejections = rejectionOptions.openIngestLog(
                        paths, messages, badRowsFile, options.mode() != IngestOptions.Mode.FILES);
                Ingest ingest = new Ingest(client, tableName, options, rejections, messages::println)) {
            if (replace || replacementBoundary != null) {
                ingest.enableReplacement(replacementBoundary);
            }
            switch (options.mode()) {
                case FILES, REDIRECTED_FILE -> ingest.sendFiles(inputs);
                case PIPE -> ingest.sendPipe(null);
                case NAMED_PIPE -> ingest.sendPipe(paths.getFirst());
                case FOLLOWED_FILE -> ingest.followFile(paths.getFirst(), appendOnly);
                case TOPIC -> ingest.sendTopic(Objects.requireNonNull(topic), describeTopic());
                case CONNECTIONS, DATAGRAMS -> {
                    try (SocketListener listener = listen.bindListener(messages::println)) {
                        ingest.sendSocket(listener);
                    }
                }
            }
        }
        return 0;
    }

    private boolean isEndless() {
        return follow || listen.address != null || (kafka.topic != null && !exitAtEnd);
    }

    private void validateOptions(List<Path> paths) {
        requireUsage(
                Stream.of(follow || !files.isEmpty(), listen.address != null, kafka.topic != null)
                                .filter(isGiven -> isGiven)
                                .count()
                        <= 1,
                "files, --listen and --topic exclude each other");
        requireUsage(
                paths.size() == 1 || !(follow || paths.contains(InputFiles.STANDARD_INPUT)),
                "--follow and standard input take no other file");
        requireUsage(
                !(isEndless() && close),
                "--follow, --listen or --topic never reaches the end at which --close applies");
        requireUsage(
                until == Timestamps.BEGINNING || !(isEndless() || close),
                "--until excludes --close and input that never ends");
        requireUsage(follow || !appendOnly, "--append-only needs --follow");
        requireUsage(!noSpool || spoolDirectory == null, "--spool and --no-spool exclude each other");
        requireUsage(speed == null || (speed > 0 && Double.isFinite(speed)), "--speed must be a positive number");
        requireUsage(
                listen.senderCount >= 1
                        && listen.senderCount <= (kafka.topic == null ? ListenOptions.MAX_SENDER_COUNT : 1),
                "--senders must be from 1 to " + ListenOptions.MAX_SENDER_COUNT + ", and 1 with --topic");
        requireUsage(
                kafka.topic != null
                        || (kafka.brokers == null && kafka.configFile == null && group == null && !exitAtEnd),
                "--brokers, --kafka-config, --group and --exit-at-end need --topic");
    }

    private IngestOptions createOptions(List<Path> paths) throws IOException {

        return new IngestOptions(
                layout.collectLayoutOptions(),
                new StreamSelection(streams, sites, allStreams),
                selectMode(paths),
                new BoundaryOptions(
                        maxDisorder == null ? null : maxDisorder.toNanos(),
                        maxLag == null ? null : maxLag.toNanos(),
                        listen.senderCount),
                new ContinuityOptions(gapPolicy, overlap, parseFrom(), "boundary".equals(from), resume),
                rejectionOptions.policy,
                Objects.requireNonNullElse(speed, pace ? 1 : Double.POSITIVE_INFINITY),
                close ? Timestamps.END : until,
                Objects.requireNonNullElse(spoolDirectory, cluster.path.resolve("spool")),
                !noSpool && kafka.topic == null,
                // The name of a table's spool directory has no dot.
                spoolDirectory == null ? null : spoolDirectory.resolve(".boundaries"),
                listBoundaryDirectories());
    }

    private long parseFrom() {
        try {
            return switch (Objects.requireNonNullElse(from, "boundary")) {
                case "boundary" -> Timestamps.END;
                case "beginning" -> Timestamps.BEGINNING;
                case String text -> TimestampParser.parseTimestamp(text);
            };
        } catch (AustralisException exception) {
            throw new ParameterException(spec.commandLine(), "--from: " + exception.getMessage(), exception);
        }
    }

    private String describeTopic() throws IOException {
        KafkaSettings settings = kafka.loadSettings();
        return "topic '" + kafka.topic + "' of " + settings.selectValue(kafka.brokers, "bootstrap.servers")
                + " in group '" + settings.selectValue(group, "group.id") + "'";
    }

    private IngestOptions.Mode selectMode(List<Path> paths) throws IOException {
        if (kafka.topic != null) {
            return IngestOptions.Mode.TOPIC;
        }
        if (listen.address != null) {
            return listen.parseAddress().protocol() == ListenAddress.Protocol.UDP
                    ? IngestOptions.Mode.DATAGRAMS
                    : IngestOptions.Mode.CONNECTIONS;
        }
        if (paths.contains(InputFiles.STANDARD_INPUT)) {
            return Pipes.isStandardInputFile() ? IngestOptions.Mode.REDIRECTED_FILE : IngestOptions.Mode.PIPE;
        }
        if (follow) {
            return isSpecialFile(paths.getFirst()) ? IngestOptions.Mode.NAMED_PIPE : IngestOptions.Mode.FOLLOWED_FILE;
        }
        return IngestOptions.Mode.FILES;
    }

    /** An absent path may be that of a file which is being rotated. */
    private static boolean isSpecialFile(Path path) throws IOException {
        try {
            return !Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** The last one is in the user's state directory, for a cluster directory that is read-only. */
    private List<Path> listBoundaryDirectories() {
        String stateHome = Objects.requireNonNullElse(System.getenv("XDG_STATE_HOME"), "");
        Path stateDirectory =
                stateHome.isEmpty() ? Path.of(System.getProperty("user.home"), ".local", "state") : Path.of(stateHome);
        UUID clusterKey = UUID.nameUUIDFromBytes(
                cluster.path.toAbsolutePath().normalize().toString().getBytes(StandardCharsets.UTF_8));
        return List.of(
                cluster.path.resolve("boundaries"),
                stateDirectory.resolve("australis", "boundaries", clusterKey.toString()));
    }

    private KafkaInput createKafkaInput(String topic, IngestOptions options, PrintWriter messages) throws IOException {
        KafkaSettings settings = kafka.loadSettings();
        String groupId = settings.selectValue(group, "group.id");
        requireUsage(groupId != null, "--topic needs --group, a consumer group that nothing else uses for this topic");
        return new KafkaInput(
                settings,
                topic,
                Objects.requireNonNull(groupId),
                exitAtEnd,
                options.finalBoundary() != Timestamps.BEGINNING,
                options.boundaries(),
                messages::println);
    }

    private void requireUsage(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}

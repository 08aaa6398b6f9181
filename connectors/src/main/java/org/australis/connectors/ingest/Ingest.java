package org.australis.connectors.ingest;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.connectors.input.ConvertedRows;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.ReplacedFileException;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.source.Hole;
import org.jspecify.annotations.Nullable;

/** Sends inputs to one table of a cluster. It keeps trying while the cluster is unavailable. */
public final class Ingest {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 64L << 20;
    private static final long OUTCOME_TIMEOUT_NANOS = 5 * Timestamps.SECOND;
    private static final Set<AustralisException.Code> INPUT_ERROR_CODES = Set.of(
            AustralisException.Code.INVALID, AustralisException.Code.CONFLICT, AustralisException.Code.LIMIT_EXCEEDED);

    private final IngestTarget target;
    private final IngestOptions options;
    private final Consumer<String> messages;

    /** {@code token} is that of {@code client}. {@code messages} gets progress lines, from any thread. */
    public Ingest(AustralisClient client, String token, String table, IngestOptions options, Consumer<String> messages)
            throws InterruptedException {
        this.options = options;
        this.messages = line -> messages.accept(table + ": " + line);
        StateFiles descriptionFiles = options.spoolsOnlyCopy()
                ? new StateFiles(options, table, StateFiles.computeDigest(token), _ -> {})
                : null;
        target = new IngestTarget(client, table, options.streams(), descriptionFiles, this.messages);
    }

    /** Returns when every row is acknowledged. Repeating a call with the same input changes nothing. */
    public void sendInputs(List<Input> inputs, RejectionLog rejections) throws InterruptedException {
        if (target.getTable().reference()) {
            loadReferenceTable(inputs, createLayout(), rejections);
            return;
        }
        sendLazyInputs(() -> inputs, (_, _) -> {}, () -> false, rejections);
    }

    /** Follows the regular file {@code path} until it is replaced. {@code initialFile} had that path before any wait for the cluster. */
    public void followFile(Path path, FileIdentity initialFile, RejectionLog rejections)
            throws IOException, InterruptedException {
        FollowedFiles files = new FollowedFiles(
                path, initialFile, createStateFiles(), formatInputKey(), options.skipsCommittedSpans(), messages);
        while (true) {
            try {
                sendLazyInputs(
                        () -> List.of(files.openNextFile()), files::verifyInput, files::mayHaveSuccessor, rejections);
            } catch (ReplacedFileException exception) {
                boolean continuesWithNextFile = files.isOpenFileRenamed();
                files.recordReplacement(exception);
                if (!continuesWithNextFile) {
                    throw exception;
                }
            } catch (AustralisException exception) {
                if (INPUT_ERROR_CODES.contains(exception.code())) {
                    files.recordInputError();
                }
                throw exception;
            }
        }
    }

    private StateFiles createStateFiles() {
        return new StateFiles(options, target.getTable().name(), String.valueOf(target.getCreationTime()), messages);
    }

    private String formatInputKey() {
        return options.inputId() + " " + options.streams();
    }

    /** {@code inputs} is called once the earlier runs of the input have ended. */
    private void sendLazyInputs(
            Supplier<List<Input>> inputs,
            ObjLongConsumer<Batch> inputVerifier,
            BooleanSupplier mayHaveUnreadInput,
            RejectionLog rejections)
            throws InterruptedException {
        sendFeed(
                (table, layout, streams, chunkFilter) -> new ReaderFeed(
                        new InputReader(table, layout, inputs.get(), _ -> streams, options.spoolsOnlyCopy()),
                        options.isUnbounded() ? options.boundaries().createFilter(table, layout, chunkFilter) : null,
                        options.boundaries(),
                        chunkFilter,
                        inputVerifier,
                        mayHaveUnreadInput,
                        !options.writesSpool()),
                rejections);
    }

    public boolean isReferenceTable() {
        return target.getTable().reference();
    }

    private InputLayout createLayout() {
        return InputLayout.fromOptions(target.getTable(), options.layoutOptions());
    }

    private void loadReferenceTable(List<Input> inputs, InputLayout layout, RejectionLog rejections)
            throws InterruptedException {
        TableDefinition table = target.getTable();
        try (InputReader reader = new InputReader(table, layout, inputs, _ -> StreamAssigner.createEmpty(table))) {
            Batch rows = reader.readReferenceRows(rejections);
            target.loadReferenceTable(rows);
            messages.accept("loaded " + rows.rowCount() + " rows");
        }
    }

    /** Returns when the feed has ended and every row is acknowledged. */
    public void sendFeed(RowFeed.Factory feeds, RejectionLog rejections) throws InterruptedException {
        Set<Hole> knownHoles = new HashSet<>();
        while (!trySendFeed(
                feeds,
                rejections,
                hole -> options.mode() == IngestOptions.Mode.FOLLOWED_FILE && knownHoles.add(hole))) {
            messages.accept("reading the file again, since it has rows that the cluster lacks");
        }
    }

    /** Returns false if the input must be read again. The next call then recovers this one's spool, as after a crash. */
    private boolean trySendFeed(RowFeed.Factory feeds, RejectionLog rejections, Predicate<Hole> needsRepetition)
            throws InterruptedException {
        InputLayout layout = createLayout();
        List<StreamDescription> streams = target.selectStreams(options.streams());
        StreamAssigner assigner = target.createAssigner(streams, options);
        Path root = options.spoolRoot();
        String table = target.getTable().name();
        RunDirectory directory = options.writesSpool() ? RunDirectory.selectNew(root, table) : null;
        StateFiles stateFiles = createStateFiles();
        BoundaryFile boundaryFile = new BoundaryFile(stateFiles);
        AcknowledgedBoundary acknowledged = new AcknowledgedBoundary(boundaryFile);
        try (IngestProgress progress = new IngestProgress(
                        messages,
                        new AbandonedRowFile(root, target.getTable(), ConvertedRows.ABANDONED_SUFFIX, messages),
                        new AbandonedRowFile(root, target.getTable(), ".rejected.jsonl", messages),
                        directory != null);
                SpoolRecovery recovery =
                        new SpoolRecovery(target, options, directory, stateFiles, boundaryFile, progress, messages);
                Source source = target.openSource(createSourceOptions(directory)
                        .withPauseHandler(progress.createPauseHandler(true, directory != null))
                        .withHoleListener(recovery::reportHole))) {
            // Files have no boundary that a row could advance, and a socket does not repeat its lines.
            boolean repeatsRejections = options.isUnbounded() && options.mode() != IngestOptions.Mode.UNREPEATABLE;
            ClockSkewFilter skewFilter = target.createSkewFilter(repeatsRejections ? stateFiles : null);
            RowIntake intake = new RowIntake(
                    target,
                    options,
                    source,
                    progress,
                    recovery,
                    directory,
                    skewFilter,
                    new InputOverlaps(stateFiles),
                    new SharedSpans(stateFiles),
                    rejections.skipsRows());
            StreamPump pump = new StreamPump(target, options, source, progress, recovery, intake, acknowledged);
            try {
                // Without a stream to lock, it would read and reject rows while another run of the input accepts them.
                if (streams.isEmpty() && options.inputId() != null) {
                    recovery.lockInput(options.inputId());
                }
                intake.addStreams(streams);
                // With --resume, a row of a committed span must not be fatal.
                boolean usesReadPosition =
                        options.followsFileWithClock() && (rejections.skipsRows() || !options.skipsCommittedSpans());
                skewFilter.loadState(usesReadPosition ? formatInputKey() : null);
                if (repeatsRejections) {
                    rejections.loadEarlierRejections();
                }
                try (RowFeed feed = feeds.openFeed(target.getTable(), layout, assigner, intake)) {
                    if (!pump.sendInput(feed, rejections, needsRepetition)) {
                        source.sync();
                        target.refreshStatuses();
                        return false;
                    }
                }
                messages.accept("acknowledged " + progress.getAcknowledgedRowCount() + " rows; "
                        + (options.finalBoundary() == Timestamps.END ? "closed " : "advanced ") + pump.getStreamCount()
                        + " of the table's " + target.getStreamCount() + " streams" + progress.describeSkippedRows());
            } catch (RuntimeException exception) {
                if (exception instanceof AustralisException error && INPUT_ERROR_CODES.contains(error.code())) {
                    intake.storeFailure(error);
                }
                if (progress.waitForOutcomes(OUTCOME_TIMEOUT_NANOS)) {
                    acknowledged.removeIntents();
                }
                if (directory != null) {
                    keepSpool(source, directory);
                    recovery.deleteFinishedSpools(source, Timestamps.BEGINNING);
                }
                throw exception;
            } finally {
                acknowledged.storeBoundary();
            }
            if (directory != null) {
                source.sync();
                recovery.getRegistry().deleteSpool(directory);
            }
            progress.requireAllCompared();
            return true;
        }
    }

    private SourceOptions createSourceOptions(@Nullable RunDirectory directory) {
        if (directory == null) {
            return new SourceOptions(
                    options.mode() == IngestOptions.Mode.TOPIC
                            ? SourceOptions.DEFAULT_MAX_SPOOL_BYTES
                            : MAX_UNACKNOWLEDGED_BYTES,
                    null);
        }
        try {
            directory.createDirectory();
        } catch (IOException exception) {
            throw AustralisException.invalid("cannot create the spool directory " + directory.path() + " (" + exception
                    + "); pass a writable one with --spool");
        }
        return SourceOptions.createDurable(directory.path());
    }

    /** No error deletes a spooled row: the next run of its stream sends it, or moves it to the file of rejected rows. */
    private static void keepSpool(Source source, RunDirectory directory) {
        source.sync();
        if (!directory.hasStreamList()) {
            directory.deleteFiles();
        }
    }
}

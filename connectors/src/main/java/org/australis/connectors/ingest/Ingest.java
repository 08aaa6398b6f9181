package org.australis.connectors.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.connectors.ingest.CaptureDirectory.Description;
import org.australis.connectors.ingest.IngestOptions.Mode;
import org.australis.connectors.input.BadRowException;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.connectors.listen.SocketListener;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/** Sends one input to a table of a cluster, as a sequence of {@link IngestRun}s. It keeps trying while the cluster is unavailable. */
public final class Ingest implements Closeable {
    /** The errors after which the rest of a capture cannot be parsed with its options. */
    private static final Set<AustralisException.Code> INPUT_ERROR_CODES = Set.of(
            AustralisException.Code.INVALID,
            AustralisException.Code.LIMIT_EXCEEDED,
            AustralisException.Code.NOT_FOUND,
            AustralisException.Code.FORBIDDEN);

    private interface Attempt {
        void sendInput(boolean isFirstAttempt) throws IOException, InterruptedException;
    }

    private final AustralisClient client;
    private final String table;
    private final IngestOptions options;
    private final RejectionLog rejections;
    private final Consumer<String> messages;
    private @Nullable IngestContext context;
    private @Nullable CommandQueue queue;
    private boolean hasWaitedForInput;
    private String ownCaptureName = "";
    /** The name of this command's socket or named pipe, or null. */
    private @Nullable String ownInputName;

    /** {@code messages} gets progress lines, from any thread. */
    private boolean replacesRows;

    private @Nullable Long replacementBoundary;

    public Ingest(
            AustralisClient client,
            String table,
            IngestOptions options,
            RejectionLog rejections,
            Consumer<String> messages) {
        this.client = client;
        this.table = table;
        this.options = options;
        this.rejections = rejections;
        this.messages = line -> messages.accept(table + ": " + line);
    }

    /** Returns when every row is acknowledged. Repeating a call with the same input changes nothing. */
    public void sendFiles(List<Input> inputs) throws IOException, InterruptedException {
        if (connectTable().reference()) {
            loadReferenceTable(inputs);
        } else {
            sendFeed(ReaderFeed.createFactory(options, inputs, null, null));
        }
    }

    /** Sends a feed that stores its own position. {@code inputKey} identifies it on this machine. */
    public void sendTopic(RowFeed.Factory feeds, String inputKey) throws IOException, InterruptedException {
        try (StreamLocks _ = lockInput(List.of(inputKey))) {
            connectTable();
            repeatAfterAddedColumn(_ -> sendFeed(feeds));
        }
    }

    /** Sends standard input if {@code path} is null, and otherwise follows that named pipe. */
    public void sendPipe(@Nullable Path path) throws IOException, InterruptedException {
        Description description = path == null
                ? new Description("standard input", "-", Pipes.findAnonymousPipeId(), options)
                : new Description(path.toString(), String.valueOf(path.getFileName()), null, options);
        InputStream standardInput = System.in;
        try (StreamLocks _ = lockInput(Pipes.listLockKeys(path))) {
            sendReceivedBytes(description, spool -> Pipes.receiveBytes(path, standardInput, spool));
        }
    }

    public void sendSocket(SocketListener listener) throws IOException, InterruptedException {
        sendReceivedBytes(new Description(listener.getUrl(), "-", null, options), listener::receiveBytes);
    }

    /** Follows the regular files that have {@code path}, until an error. Each break in their sequence begins another run. */
    public void followFile(Path path, boolean isAppendOnly) throws IOException, InterruptedException {
        String key = path.toAbsolutePath().resolveSibling(".").toRealPath() + "/" + path.getFileName();
        try (FollowedFile file = new FollowedFile(path, isAppendOnly, messages);
                StreamLocks _ = lockInput(List.of(key))) {
            connectTable();
            repeatAfterAddedColumn(isFirstAttempt -> {
                // The reader of the last attempt may be ahead of the cursor, also in a later file.
                try (FollowedFile current = isFirstAttempt ? file : new FollowedFile(path, isAppendOnly, messages)) {
                    sendFollowedFile(current, key, isFirstAttempt);
                }
            });
        }
    }

    /** An attempt continues the last one as after a crash, so without a spool only a topic can be continued. */
    private void repeatAfterAddedColumn(Attempt attempt) throws IOException, InterruptedException {
        for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
            try {
                attempt.sendInput(isFirstAttempt);
                return;
            } catch (OutdatedDefinitionException exception) {
                if (!options.usesSpool() && options.mode() != Mode.TOPIC) {
                    throw exception;
                }
                getContext().target().updateDefinition();
            }
        }
    }

    private void sendFollowedFile(FollowedFile file, String key, boolean isFirstAttempt)
            throws IOException, InterruptedException {
        file.setStateFiles(getContext().stateFiles());
        ReadState initialState = file.createInitialState();
        InputCursor cursor = options.usesSpool() ? readCursor(key) : null;
        // The watcher is slow while the process starts, and would take two appends for a truncation.
        if (cursor == null
                && isFirstAttempt
                && !hasWaitedForInput
                && !options.continuity().declaresStart()
                && !getContext().target().hasRetried()) {
            file.forgetEarlierWrites();
        }
        if (cursor != null && cursor.isRejected()) {
            cursor = repeatFile(file, key, cursor);
        } else if (cursor == null || !file.tryResume(cursor.state())) {
            cursor = beginFile(file, key, cursor);
        }
        IngestOptions runOptions = options;
        for (boolean isFirstRun = true; ; isFirstRun = false) {
            IngestRun run = new IngestRun(getContext(), runOptions, cursor, this::recoverCaptures);
            try (run) {
                run.sendLiveInput(file);
            } catch (AustralisException exception) {
                if (!run.hasContradiction()) {
                    throw exception;
                }
                cursor = restartFile(file, key, run, exception);
                continue;
            }
            cursor = beginFile(file, key, run.getCursor());
            runOptions = isFirstRun && file.tryRestartAt(initialState) ? options : options.withoutDeclaredStart();
        }
    }

    @Override
    public void close() throws IOException {
        try (CommandQueue _ = queue) {
            if (context != null) {
                context.locks().close();
            }
        }
    }

    /** Stores and returns the cursor of a new input at the start of the current file. A gap separates it from {@code previous}. */
    private InputCursor beginFile(FollowedFile file, String key, @Nullable InputCursor previous) throws IOException {
        long precedingBoundary = Timestamps.BEGINNING;
        long precedingStart = Timestamps.END;
        if (previous != null) {
            messages.accept(
                    key + " may have been rotated or truncated before an agent read it; reading it from its start");
            precedingBoundary = Math.max(
                    previous.findPrecedingBoundary(), previous.state().times().boundary());
            precedingStart = options.continuity().declaresStart() ? Timestamps.END : previous.findCompleteStart();
        }
        return storeNewCursor(
                key, previous, previous != null, null, file.createInitialState(), precedingBoundary, precedingStart);
    }

    /** Like {@link #beginFile}, for an input that replaces the rejected one of {@code last}. */
    private InputCursor repeatFile(FollowedFile file, String key, InputCursor last) throws IOException {
        return storeNewCursor(
                key,
                last,
                last.followsGap(),
                null,
                file.createInitialState(),
                last.findPrecedingBoundary(),
                Timestamps.END);
    }

    /**
     * Returns the cursor with which to read a file again that contradicts a committed span. After a break it may have lost lines, as
     * in a power loss, so a gap follows its committed spans. Otherwise this throws {@code conflict}.
     */
    private InputCursor restartFile(FollowedFile file, String key, IngestRun run, AustralisException conflict)
            throws IOException {
        InputCursor last = run.getCursor();
        if (!run.canSkipContradiction()) {
            repeatFile(file, key, last);
            throw conflict;
        }
        messages.accept(
                key + " lacks committed rows or has others; skipping its committed spans, after which a gap follows");
        ReadState state = file.createInitialState().withLossFrom(run.findCommittedEnd());
        return storeNewCursor(
                key, last, true, ContinuityOptions.Overlap.REPEAT, state, last.findPrecedingBoundary(), Timestamps.END);
    }

    private InputCursor storeNewCursor(
            String key,
            @Nullable InputCursor previous,
            boolean followsGap,
            ContinuityOptions.@Nullable Overlap overlap,
            ReadState state,
            long precedingBoundary,
            long precedingStart) {
        long number = previous == null ? 1 : previous.sequenceNumber() + 1;
        InputCursor cursor = new InputCursor(
                key,
                number,
                RunDirectory.createUniqueName(),
                followsGap,
                overlap,
                state,
                precedingBoundary == Timestamps.BEGINNING ? null : precedingBoundary,
                precedingStart < precedingBoundary ? precedingStart : null,
                false);
        if (options.usesSpool()) {
            getContext().registry().storeCursor(cursor);
        }
        return cursor;
    }

    private void sendFeed(RowFeed.Factory feeds) throws InterruptedException {
        try (IngestRun run = new IngestRun(getContext(), options, null, this::recoverCaptures)) {
            run.sendFeed(feeds);
            run.requireAllAcknowledged();
        }
    }

    /** The bytes are spooled from the start, also while the cluster has not yet described the table. */
    private void sendReceivedBytes(Description description, Capture.Receiver receiver)
            throws IOException, InterruptedException {
        Path root = options.usesSpool() ? options.spoolRoot() : Files.createTempDirectory("australis-input");
        try (Capture capture = Capture.openForWriting(root, table, description, messages)) {
            capture.startReceiving(
                    capture.directory.hasFlag(CaptureDirectory.Flag.KEEPS_LINE_FEED) && !capture.hasProducerEnded()
                            ? AnonymousPipe::receiveBytes
                            : receiver);
            ownCaptureName = capture.directory.getName();
            ownInputName = options.mode().joinsProducer() ? description.inputName() : null;
            try {
                if (connectTable().reference()) {
                    try {
                        loadReferenceTable(List.of(capture.openInput(ReadState.START)));
                    } finally {
                        capture.deleteFiles();
                    }
                } else {
                    repeatAfterAddedColumn(_ -> sendCapture(options, capture, this::recoverCaptures));
                }
            } catch (RuntimeException exception) {
                if (capture.directory.readDescription() != null && (!options.usesSpool() || endsCapture(exception))) {
                    capture.rejectRemainingLines(rejections);
                } else if (capture.directory.readDescription() != null && exception instanceof BadRowException) {
                    capture.directory.setFlag(CaptureDirectory.Flag.FAILED, options.mode() == Mode.PIPE);
                }
                throw exception;
            }
        } finally {
            if (!options.usesSpool()) {
                Directories.deleteRecursively(root);
            }
        }
    }

    /** Sends {@code capture} from its cursor to its end, and deletes it. After a failure, its directory has the last cursor. */
    private void sendCapture(
            IngestOptions runOptions, Capture capture, StreamAcquirer.@Nullable CaptureRecovery captureRecovery)
            throws IOException, InterruptedException {
        InputCursor cursor =
                Objects.requireNonNullElseGet(readCursor(capture.directory.getName()), capture.directory::readCursor);
        if (cursor.isRejected()) {
            capture.rejectRemainingLines(rejections);
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    capture.description.inputName() + " has contradicted a committed span in an earlier run");
        }
        if (captureRecovery == null && !capture.hasInputAfter(cursor.state())) {
            capture.deleteFiles();
            return;
        }
        try (IngestRun run = new IngestRun(getContext(), runOptions, cursor, captureRecovery)) {
            try {
                run.sendLiveInput(capture);
            } catch (AustralisException exception) {
                capture.directory.storeCursor(run.getCursor());
                if (run.hasContradiction()) {
                    capture.rejectRemainingLines(rejections);
                }
                throw exception;
            }
            capture.deleteFiles();
            if (captureRecovery != null) {
                run.requireAllAcknowledged();
            }
        }
    }

    /** Parses what ended runs have captured for {@code streams} or from the same producer, oldest first, so that it precedes this command's input. */
    private void recoverCaptures(List<StreamDescription> streams) throws InterruptedException {
        for (CaptureDirectory directory : getContext().registry().listCaptures()) {
            Description description = directory.readDescription();
            if (description == null
                    || ownCaptureName.equals(directory.getName())
                    || (options.mode().mayEnd() && getContext().queue().precedesCapture(directory.getName()))
                    || !(description.inputName().equals(ownInputName)
                            || mayHaveRows(directory, description.options().streams(), streams))) {
                continue;
            }
            try (Capture capture = Capture.tryOpenEnded(directory, description, messages)) {
                if (capture != null
                        && isPermitted(capture)
                        && (directory.hasFlag(CaptureDirectory.Flag.FAILED) || !tryRecoverCapture(capture))) {
                    capture.rejectRemainingLines(rejections);
                }
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot recover " + directory.path(), exception);
            }
        }
    }

    /** Returns false if the capture has an error, which must not fail this command's own input. */
    private boolean tryRecoverCapture(Capture capture) throws IOException, InterruptedException {
        try {
            sendCapture(options.withEarlierInput(capture.description.options()), capture, null);
            return true;
        } catch (AustralisException exception) {
            boolean isDeleted = capture.directory.readDescription() == null;
            if (!isDeleted && !INPUT_ERROR_CODES.contains(exception.code())) {
                throw exception;
            }
            messages.accept("the input that an earlier run has left has an error: " + exception.getMessage());
            return isDeleted;
        }
    }

    /** A capture that selects no streams belongs to those of its parsed rows or, without any, to every stream. */
    private boolean mayHaveRows(
            CaptureDirectory directory, StreamSelection selection, List<StreamDescription> streams) {
        if (streams.isEmpty() || !selection.isEmpty()) {
            return streams.isEmpty() || streams.stream().anyMatch(selection::selectsStream);
        }
        List<RunDirectory> runs = listRuns(directory);
        return runs.isEmpty()
                || streams.stream().anyMatch(stream -> runs.stream().anyMatch(run -> run.hasStream(stream.name())));
    }

    /** Returns the spools that have parsed rows of a capture. */
    private List<RunDirectory> listRuns(CaptureDirectory directory) {
        return getContext().registry().listDirectories().stream()
                .filter(run -> !run.encodedStreams().isEmpty()
                        && directory.getName().equals(run.readInputState().cursorKey()))
                .toList();
    }

    /** Returns false for the capture of another site, whose rows this command's token would turn into bad rows. */
    private boolean isPermitted(Capture capture) throws InterruptedException {
        IngestTarget target = getContext().target();
        StreamSelection selection = capture.description.options().streams();
        List<RunDirectory> runs = listRuns(capture.directory);
        if (!selection.isEmpty() || !runs.isEmpty()) {
            return !target.hasForbiddenStream(stream ->
                    selection.selectsStream(stream) || runs.stream().anyMatch(run -> run.hasStream(stream.name())));
        }
        return !target.hasForbiddenStream(_ -> true) || !hasOnlyForbiddenRows(capture);
    }

    /** Parses the capture without consuming it.  */
    private boolean hasOnlyForbiddenRows(Capture capture) throws InterruptedException {
        IngestTarget target = getContext().target();
        TableDefinition definition = target.getTable();
        Set<Object> values = new HashSet<>();
        try (InputReader reader = new InputReader(
                definition,
                InputLayout.fromOptions(
                        definition, capture.description.options().layoutOptions()),
                List.of(capture.openInput(capture.directory.readCursor().state())),
                _ -> target.createOpenAssigner())) {
            int column = definition.streamColumn();
            for (RowChunk chunk; column >= 0 && (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                Batch rows = chunk.getRows();
                IntStream.range(0, rows.rowCount())
                        .forEach(row -> values.add(Values.readObject(
                                rows.getColumn(column), row, definition.schema().getType(column))));
            }
        } catch (AustralisException _) {
            // The rows before the error decide, and the run of their site reports it.
        }
        return target.hasOnlyForbiddenStreams(values);
    }

    private static boolean endsCapture(RuntimeException exception) {
        return exception instanceof AustralisException error
                && !(error instanceof BadRowException)
                && INPUT_ERROR_CODES.contains(error.code());
    }

    private @Nullable InputCursor readCursor(String key) throws InterruptedException {
        IngestContext shared = getContext();
        try (IngestProgress progress = new IngestProgress(shared, options.spoolRoot(), false);
                SpoolRecovery recovery = new SpoolRecovery(shared, null, progress)) {
            return recovery.readCursor(key);
        }
    }

    /** Waits until the cluster has described the table. */
    private TableDefinition connectTable() throws IOException, InterruptedException {
        CommandQueue commands = new CommandQueue(options, table);
        queue = commands;
        IngestTarget target = new IngestTarget(client, table, messages);
        boolean isOneLoad = options.streams().isEmpty() && options.mode().mayEnd();
        if (target.getTable().reference() && !isOneLoad) {
            throw AustralisException.invalid(
                    "'" + table
                            + "' is a reference table, which is loaded as a whole and takes neither --stream nor --follow, --listen or --topic");
        }
        StateFiles stateFiles = new StateFiles(options, table, String.valueOf(target.getCreationTime()));
        SpoolRegistry registry = new SpoolRegistry(stateFiles, options.spoolRoot(), table, target.getCreationTime());
        StreamLocks locks = new StreamLocks(stateFiles, stream -> commands.isReserved(target.getStreamByName(stream)));
        context = new IngestContext(
                target,
                stateFiles,
                new UnconfirmedStreams(stateFiles),
                registry,
                locks,
                commands,
                rejections,
                messages);
        registry.listObsoleteDirectories()
                .forEach(directory -> messages.accept(
                        directory.path() + " belongs to an earlier table of this name, and is not sent"));
        return target.getTable();
    }

    private IngestContext getContext() {
        return Objects.requireNonNull(context);
    }

    /** Waits until no other command of this machine reads the input that has any of {@code keys}. */
    private @Nullable StreamLocks lockInput(List<String> keys) throws IOException, InterruptedException {
        if (keys.isEmpty()) {
            return null;
        }
        StreamLocks locks = new StreamLocks(new StateFiles(options, table, "inputs"), _ -> false);
        for (String key : keys) {
            if (!locks.tryLock(key)) {
                hasWaitedForInput = true;
                messages.accept("another ingest on this machine is reading " + key + "; waiting until it ends");
            }
            while (!locks.tryLock(key)) {
                Thread.sleep(StreamLocks.POLL_INTERVAL);
            }
        }
        return locks;
    }

    /** Lets the input replace the rows of a reference table. See {@link AustralisClient#replaceReferenceRows}. */
    public void enableReplacement(@Nullable Long boundary) throws IOException, InterruptedException {
        if (!connectTable().reference()) {
            throw AustralisException.invalid("--replace applies only to a reference table");
        }
        replacesRows = true;
        replacementBoundary = boundary;
    }

    private void loadReferenceTable(List<Input> inputs) throws InterruptedException {
        IngestTarget target = getContext().target();
        TableDefinition definition = target.getTable();
        InputLayout layout = InputLayout.fromOptions(definition, options.layoutOptions());
        try (InputReader reader =
                new InputReader(definition, layout, inputs, _ -> StreamAssigner.createEmpty(definition))) {
            Batch rows = reader.readReferenceRows(rejections);
            if (replacesRows && rows.isEmpty()) {
                throw AustralisException.invalid(
                        "the input has no row, so it does not replace those of '" + definition.name() + "'");
            }
            if (replacesRows) {
                messages.accept(target.replaceReferenceRows(rows, replacementBoundary));
            } else {
                target.loadReferenceTable(rows);
                messages.accept("loaded " + rows.rowCount() + " rows");
            }
        }
    }
}

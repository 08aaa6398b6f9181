package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.connectors.input.TextPosition;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(30)
class FollowedFileTest {
    private static final TableDefinition TABLE = ((Statement.CreateTable)
                    StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3), n INT)")
                            .getFirst())
            .definition();

    private Path path;
    private FollowedFile file;
    private InputReader reader;
    private ReadState state;

    @BeforeEach
    void readFirstRow(@TempDir Path directory) throws Exception {
        path = Files.writeString(directory.resolve("live.csv"), formatFile(1));
        file = new FollowedFile(path, false, _ -> {});
        state = file.createInitialState();
        openReader();
        assertThat(readValue()).isOne();
    }

    @AfterEach
    void closeFile() throws IOException {
        reader.close();
        file.close();
    }

    @Test
    void aLongerCopyContinuesAfterTheLinesThatWereRead() throws Exception {
        replaceFile(formatFile(1) + "2027-01-01,2\n");
        assertThat(readValue()).isEqualTo(2);
        assertThat(tryRestart()).isTrue();
    }

    /** The reader is closed between its start and its first access to the file. */
    @Test
    void aClosedReaderLeavesTheFileOpenForItsSuccessor() throws Exception {
        assertThat(tryRestart()).isTrue();
        state = file.createInitialState();
        CompletableFuture<Thread> readerThread = new CompletableFuture<>();
        FollowedFile lockedFile = file;
        synchronized (lockedFile) {
            TextPosition start = state.getPosition(RowChunk.NO_CONNECTION);
            // The reader needs the lock of the file to replace the predecessor.
            state = ReadState.createAt(start.withPredecessor(new TextPosition(1, 1, "", "absent")));
            openReader(() -> readerThread.complete(Thread.currentThread()));
            while (readerThread.get().getState() != Thread.State.BLOCKED) {
                Thread.sleep(1);
            }
            reader.close();
        }
        readerThread.get().join();

        state = file.createInitialState();
        openReader();
        assertThat(readValue()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-01,\"2\n", "2027-01-01,\"2"})
    void aLongerCopyContinuesWithinARecord(String recordStart) throws Exception {
        appendText(path, recordStart);
        replaceFile(formatFile(1) + recordStart + "\"\n");
        assertThat(readValue()).isEqualTo(2);
        assertThat(tryRestart()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aRewriteOfEveryRowIsABreakIfItRepeatsThreeTimes(int repeatedTimeCount) throws Exception {
        for (int day = 2; day <= 3; day++) {
            appendText(path, "2027-01-0" + day + "," + day + "\n");
            assertThat(readValue()).isEqualTo(day);
        }
        replaceFile("ts,n\n2027-01-01,+1\n2027-01-02,+2\n" + (repeatedTimeCount == 3 ? "2027-01-03,+3\n" : ""));
        assertThat(reader.pollChunk(Long.MAX_VALUE) == null).isEqualTo(repeatedTimeCount == 3);
    }

    @Test
    void aCopyOfTheLastRowsIsABreak() throws Exception {
        String padding = ("# " + "x".repeat(1000) + "\n").repeat(1100);
        String lastRows = "2027-01-01,2\n2027-01-01,3\n";
        for (int value = 2; value <= 3; value++) {
            appendText(path, "2027-01-01," + value + "\n");
            assertThat(readValue()).isEqualTo(value);
        }
        replaceFile("ts,n\n" + padding + lastRows);
        assertThat(reader.pollChunk(Long.MAX_VALUE)).isNull();
    }

    @Test
    void aReaderOfTheSuccessorIsNoBreak() throws Exception {
        try (RotationWatcher watcher = restartWatcher(false)) {
            synchronized (watcher) {
                Files.delete(path);
                try (FileChannel writer =
                        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                    writer.write(StandardCharsets.UTF_8.encode(formatFile(2)));
                    Files.readString(path);
                    writer.write(StandardCharsets.UTF_8.encode("2027-01-01,3\n"));
                    assertThat(watcher.hasLaterContent()).isTrue();
                    assertThat(watcher.mayHaveMissedFile()).isFalse();
                }
            }
        }
    }

    /** The events are those of a reader.  */
    @ParameterizedTest
    @CsvSource({"false, 22", "true, 22", "false, 2"})
    void aSecondWriterThatTruncatesTheSuccessorAndKeepsItOpenIsABreak(boolean isFirstAppending, int firstValue)
            throws Exception {
        // Only kcmp tells writers at equal positions apart, and a seccomp filter may refuse it.
        assumeTrue(firstValue != 2
                || Files.readString(Path.of("/proc/self/status")).contains("Seccomp:\t0"));
        try (RotationWatcher watcher = restartWatcher(false)) {
            synchronized (watcher) {
                Files.delete(path);
                try (OutputStream first = new FileOutputStream(path.toFile(), isFirstAppending)) {
                    first.write(formatFile(firstValue).getBytes(StandardCharsets.UTF_8));
                    try (OutputStream second = new FileOutputStream(path.toFile())) {
                        second.write(formatFile(3).getBytes(StandardCharsets.UTF_8));
                        assertThat(watcher.hasLaterContent()).isTrue();
                        assertThat(watcher.mayHaveMissedFile()).isTrue();
                    }
                }
            }
        }
    }

    @Test
    void otherFilesThatOverflowTheEventQueueAreNoRotation() throws Exception {
        Files.setLastModifiedTime(path.resolveSibling("."), FileTime.fromMillis(1000));
        try (RotationWatcher watcher = restartWatcher(false)) {
            assertThat(watcher.hasLaterContent()).isFalse();
            synchronized (watcher) {
                for (int index = 0; index < 10_000; index++) {
                    Files.writeString(path.resolveSibling("other"), "x");
                }
            }
            assertThat(watcher.hasLaterContent() || watcher.mayHaveMissedFile()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLinkThatIsCreatedAgainWithItsTargetDoesNotStopTheClock(int linkCount) throws Exception {
        closeFile();
        Path link = Files.createSymbolicLink(path.resolveSibling("current.csv"), path);
        try (RotationWatcher watcher = new RotationWatcher(link, false, _ -> {})) {
            synchronized (watcher) {
                for (int index = 0; index < linkCount; index++) {
                    Files.delete(link);
                    Files.createSymbolicLink(link, path);
                }
            }
            // The link may have had another target in between, so the file is then read again after a break.
            assertThat(watcher.hasLaterContent()).isEqualTo(linkCount > 1);
            assertThat(watcher.mayHaveMissedFile()).isEqualTo(linkCount > 1);
        }
    }

    @Test
    void anInheritedHeaderAppliesToEachLaterFileAlsoAfterARestartAndABreak() throws Exception {
        for (int value = 2; value <= 3; value++) {
            Files.delete(path);
            Files.writeString(path, "2027-01-01," + value + "\n");
            assertThat(readValue()).isEqualTo(value);
        }
        closeFile();
        Files.move(path, path.resolveSibling("live.1.csv"));
        Files.writeString(path, "2027-01-01,4\n");
        assertThat(tryRestart()).isTrue();
        openReader();
        assertThat(reader.pollChunk(Long.MAX_VALUE)).isNull();
        state = file.createInitialState();
        openReader();
        assertThat(readValue()).isEqualTo(4);
    }

    @Test
    void aHeaderAfterAByteOrderMarkIsInherited() throws Exception {
        replaceFile("\uFEFF" + formatFile(2));
        assertThat(readValue()).isEqualTo(2);
        replaceFile("2027-01-01,3\n");
        assertThat(readValue()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\t", ";", " "})
    void aFirstRowDoesNotWaitForAQuoteThatIsOpenUnderAnotherDelimiter(String delimiter) throws Exception {
        closeFile();
        Files.writeString(path, String.join(delimiter, "2027-01-01", "2", "a,\"b\n"));
        file = new FollowedFile(path, false, _ -> {});
        state = file.createInitialState();
        reader = new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, Map.of("columns", "ts,n,_")),
                List.of(file.openInput(state)),
                _ -> StreamAssigner.createEmpty(TABLE));
        assertThat(readValue()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "N3224", withExceptions = AssertionError.class)
    void aFirstRowWithAnUnclosedQuoteDoesNotBlockLaterRows() throws Exception {
        closeFile();
        Files.writeString(path, "2027-01-01,1,\"a\n2027-01-01,2,b\n");
        file = new FollowedFile(path, false, _ -> {});
        state = file.createInitialState();
        reader = new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, Map.of("columns", "ts,n,_")),
                List.of(file.openInput(state)),
                _ -> StreamAssigner.createEmpty(TABLE));
        int rowCount = 0;
        for (int pollCount = 0; pollCount < 20 && rowCount == 0; pollCount++) {
            RowChunk chunk = reader.pollChunk(100_000_000L);
            rowCount = chunk == null ? 0 : chunk.getRows().rowCount();
        }
        assertThat(rowCount).isEqualTo(1);
    }

    @Test
    void aLineIsReadOnceItIsComplete() throws Exception {
        appendText(path, "2027-01-01,2\n2027-01-01,-");
        assertThat(readValue()).isEqualTo(2);
        appendText(path, "3\n");
        assertThat(readValue()).isEqualTo(-3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ts,n\n2027-01-01,2\n2027-01-01,3\n"})
    void aTruncatedOrRewrittenFileFailsAndCannotBeResumed(String text) throws Exception {
        Files.writeString(path, text);
        assertThatThrownBy(this::readValue).hasMessageContaining("was truncated or rewritten");
        assertThat(tryRestart()).isFalse();
    }

    @Test
    void aWatchedRotationContinuesAfterTheEndOfTheOldFileWithOrWithoutAHeader() throws Exception {
        Path oldPath = Files.move(path, path.resolveSibling("any name"));
        Files.createFile(path);
        assertThat(file.mayHaveUnreadBytes()).isFalse();
        appendText(oldPath, "2027-01-01,2\n");
        Files.delete(oldPath);
        appendText(path, "2027-01-01,3\n");
        assertThat(List.of(readValue(), readValue())).containsExactly(2, 3);
        Files.move(path, oldPath);
        Files.writeString(path, "n;ts\n4;2027-01-01\n");
        assertThat(readValue()).isEqualTo(4);
        appendText(oldPath, "2027-01-01,5\n");
        assertThat(file.takeLosses()).extracting(Rejection::text).containsExactly("2027-01-01,5");

        closeFile();
        appendText(oldPath, "2027-01-01,6\n");
        appendText(path, "7;2027-01-01\n");
        state = InputCursor.decodeCursor(new InputCursor("", 0, "", false, null, state).encodeCursor())
                .state();
        assertThat(tryRestart()).isTrue();
        openReader();
        assertThat(readValue()).isEqualTo(7);
        assertThat(file.takeLosses()).extracting(Rejection::text).containsExactly("2027-01-01,5", "2027-01-01,6");
    }

    @Test
    void aRestartReadsTheRenamedFileAndThenEndsWhateverElseTheDirectoryHas() throws Exception {
        closeFile();
        appendText(Files.move(path, path.resolveSibling("live.2.csv")), "2027-01-01,2\n");
        Files.writeString(path.resolveSibling("live.csv.4711"), formatFile(66));
        Files.writeString(path, formatFile(3));
        assertThat(tryRestart()).isTrue();
        openReader();
        assertThat(readValue()).isEqualTo(2);
        assertThat(reader.pollChunk(Long.MAX_VALUE)).isNull();
    }

    /** The monitor stops the watcher's thread, as SIGSTOP would. */
    @ParameterizedTest
    @CsvSource({"1, live.csv", "2, live.csv", "1, new", "2, new", "2, other/new"})
    void aStoppedWatcherKnowsWhetherItHasMissedAFile(int rotationCount, String initialName) throws Exception {
        Files.createDirectory(path.resolveSibling("other"));
        try (RotationWatcher watcher = new RotationWatcher(path, false, _ -> {})) {
            synchronized (watcher) {
                for (int index = 0; index < rotationCount; index++) {
                    Files.deleteIfExists(path.resolveSibling(initialName));
                    Files.move(
                            Files.writeString(path.resolveSibling(initialName), formatFile(index)),
                            path,
                            StandardCopyOption.ATOMIC_MOVE);
                }
            }
            assertThat(watcher.hasLaterContent()).isTrue();
            assertThat(watcher.mayHaveMissedFile()).isEqualTo(rotationCount > 1);
        }
    }

    @Test
    void aSuccessorThatIsRewrittenBeforeItsTurnIsNoDirectOne() throws Exception {
        try (RotationWatcher watcher = new RotationWatcher(path, false, _ -> {})) {
            Files.delete(path);
            for (int value = 2; value <= 3; value++) {
                Files.writeString(path, formatFile(value));
                assertThat(watcher.hasLaterContent()).isTrue();
                assertThat(watcher.mayHaveMissedFile()).isEqualTo(value == 3);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorThatIsWrittenAndTruncatedUnseenIsNoDirectOne(boolean isAppendOnly) throws Exception {
        try (RotationWatcher watcher = restartWatcher(isAppendOnly)) {
            synchronized (watcher) {
                Files.delete(path);
                Files.writeString(path, formatFile(2));
                Files.writeString(path, formatFile(3));
            }
            assertThat(watcher.hasLaterContent()).isTrue();
            assertThat(watcher.mayHaveMissedFile()).isEqualTo(!isAppendOnly);
        }
    }

    /** The writer keeps the file open, as with {@code copytruncate}, or a second one repeats the header. */
    @ParameterizedTest
    @ValueSource(strings = {"", "ts,n\n"})
    void aTruncationOfUnreadRowsToTheSeenContentIsABreak(String seenText) throws Exception {
        Files.writeString(path, seenText);
        try (RotationWatcher watcher = restartWatcher(false);
                FileChannel writer = FileChannel.open(path, StandardOpenOption.APPEND)) {
            assertThat(watcher.hasLaterContent() || watcher.mayHaveMissedFile()).isFalse();
            synchronized (watcher) {
                writer.write(StandardCharsets.UTF_8.encode("2027-01-01,2\n"));
                Files.writeString(path, seenText);
            }
            assertThat(watcher.hasLaterContent()).isFalse();
            assertThat(watcher.mayHaveMissedFile()).isTrue();
        }
    }

    @Test
    void aWriterThatKeepsTheSuccessorOpenLeavesNoBreakWhateverReachesTheDeletedFile() throws Exception {
        try (RotationWatcher watcher = restartWatcher(false)) {
            synchronized (watcher) {
                FileChannel oldWriter = FileChannel.open(path, StandardOpenOption.APPEND);
                Files.delete(path);
                try (FileChannel writer =
                        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                    writer.write(StandardCharsets.UTF_8.encode(formatFile(2)));
                    oldWriter.close();
                    writer.write(StandardCharsets.UTF_8.encode("2027-01-01,3\n"));
                }
            }
            assertThat(watcher.hasLaterContent()).isTrue();
            assertThat(watcher.mayHaveMissedFile()).isFalse();
        }
    }

    @Test
    void appendsThatOverflowTheEventQueueAreNoRotation() throws Exception {
        try (RotationWatcher watcher = restartWatcher(false)) {
            assertThat(watcher.hasLaterContent()).isFalse();
            synchronized (watcher) {
                for (int index = 0; index < 10_000; index++) {
                    appendText(path, "2027-01-01,2\n");
                }
            }
            assertThat(watcher.hasLaterContent() || watcher.mayHaveMissedFile()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ts,n\n"})
    void aFileWithoutARecordCannotBeResumedAfterAWrite(String seenText) throws Exception {
        closeFile();
        Files.setLastModifiedTime(Files.writeString(path, seenText), FileTime.fromMillis(1000));
        file = new FollowedFile(path, false, _ -> {});
        state = file.createInitialState();
        assertThat(tryRestart()).isTrue();
        closeFile();
        Files.writeString(path, formatFile(2));
        Files.writeString(path, seenText);
        assertThat(tryRestart()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "N427", withExceptions = AssertionError.class)
    void aWriterThatTruncatesItsOwnUnreadRowsLeavesABreak() throws Exception {
        try (RotationWatcher watcher = restartWatcher(false)) {
            synchronized (watcher) {
                Files.delete(path);
                try (FileChannel writer =
                        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
                    writer.write(StandardCharsets.UTF_8.encode(formatFile(2)));
                    writer.truncate(0).write(StandardCharsets.UTF_8.encode(formatFile(3)));
                }
            }
            assertThat(watcher.hasLaterContent() && watcher.mayHaveMissedFile()).isTrue();
        }
    }

    /** Stops the reader first, since its opens would count as those of another program. */
    private RotationWatcher restartWatcher(boolean isAppendOnly) throws IOException, InterruptedException {
        closeFile();
        return new RotationWatcher(path, isAppendOnly, _ -> {});
    }

    private boolean tryRestart() throws IOException, InterruptedException {
        closeFile();
        file = new FollowedFile(path, false, _ -> {});
        return file.tryResume(state);
    }

    private void openReader() {
        openReader(() -> {});
    }

    /** The reader's thread runs {@code onStart}. */
    private void openReader(Runnable onStart) {
        reader = new InputReader(TABLE, InputLayout.fromOptions(TABLE, Map.of()), List.of(file.openInput(state)), _ -> {
            onStart.run();
            return StreamAssigner.createEmpty(TABLE);
        });
    }

    private int readValue() throws InterruptedException {
        RowChunk chunk = reader.pollChunk(Long.MAX_VALUE);
        state = state.addChunk(chunk, state.times());
        assertThat(chunk.getRows().rowCount()).isOne();
        return chunk.getRows().getInts(1)[0];
    }

    private void replaceFile(String text) throws IOException {
        Files.move(Files.writeString(path.resolveSibling("copy"), text), path, StandardCopyOption.ATOMIC_MOVE);
    }

    private static String formatFile(int value) {
        return "ts,n\n2027-01-01," + value + "\n";
    }

    private static void appendText(Path target, String text) throws IOException {
        Files.writeString(target, text, StandardOpenOption.APPEND);
    }
}

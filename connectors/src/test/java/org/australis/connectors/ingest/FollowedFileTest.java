package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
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
        file = new FollowedFile(path, _ -> {});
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
    void aStoppedWatcherKnowsWhetherItHasMissedAFile(int rotationCount, String initialName) throws IOException {
        Files.createDirectory(path.resolveSibling("other"));
        try (RotationWatcher watcher = new RotationWatcher(path, _ -> {})) {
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
    void aSuccessorThatIsRewrittenBeforeItsTurnIsNoDirectOne() throws IOException {
        try (RotationWatcher watcher = new RotationWatcher(path, _ -> {})) {
            Files.delete(path);
            for (int value = 2; value <= 3; value++) {
                Files.writeString(path, formatFile(value));
                assertThat(watcher.hasLaterContent()).isTrue();
                assertThat(watcher.mayHaveMissedFile()).isEqualTo(value == 3);
            }
        }
    }

    @Test
    @ExpectedToFail(value = "N427", withExceptions = AssertionError.class)
    void aSuccessorThatIsWrittenAndTruncatedUnseenIsNoDirectOne() throws IOException {
        try (RotationWatcher watcher = new RotationWatcher(path, _ -> {})) {
            synchronized (watcher) {
                Files.delete(path);
                Files.writeString(path, formatFile(2));
                Files.writeString(path, formatFile(3));
            }
            assertThat(watcher.hasLaterContent() && watcher.mayHaveMissedFile()).isTrue();
        }
    }

    private boolean tryRestart() throws IOException {
        closeFile();
        file = new FollowedFile(path, _ -> {});
        return file.tryResume(state);
    }

    private void openReader() {
        reader = new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, Map.of()),
                List.of(file.openInput(state)),
                _ -> StreamAssigner.createEmpty(TABLE));
    }

    private int readValue() throws InterruptedException {
        RowChunk chunk = reader.pollChunk(Long.MAX_VALUE);
        state = state.addChunk(chunk, state.times());
        assertThat(chunk.getRows().rowCount()).isOne();
        return chunk.getRows().getInts(1)[0];
    }

    private static String formatFile(int value) {
        return "ts,n\n2027-01-01," + value + "\n";
    }

    private static void appendText(Path target, String text) throws IOException {
        Files.writeString(target, text, StandardOpenOption.APPEND);
    }
}

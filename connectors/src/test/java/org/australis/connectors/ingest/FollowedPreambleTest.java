package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.australis.connectors.input.InputLayout;
import org.australis.connectors.input.InputReader;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.schema.TableDefinition;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer repeats the lines before its first row after a truncation, so only a row identifies a followed file. */
@Timeout(30)
class FollowedPreambleTest {
    private static final TableDefinition TABLE = ((Statement.CreateTable)
                    StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3), n INT)")
                            .getFirst())
            .definition();

    private Path path;

    static List<String> listPreambles() {
        return List.of(
                "# beam 7 candidates\nts,n\n",
                "Beam 7\nCandidates\n\nts,n\n",
                "# %ECSV 1.0\n# ---\n" + ("# - " + "x".repeat(500) + "\n").repeat(10) + "ts,n\n",
                "ts,n\nUTC,count\n",
                "ts,n\n#end\n");
    }

    @BeforeEach
    void selectPath(@TempDir Path directory) {
        path = directory.resolve("live.csv");
    }

    @ParameterizedTest(name = "preamble {index}")
    @MethodSource("listPreambles")
    void aTruncationAfterTheWatcherHasSeenOnlyThePreambleIsABreak(String preamble) throws Exception {
        Files.writeString(path, preamble);
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            ReadState state = file.createInitialState();
            assertThat(file.mayHaveUnreadBytes()).isFalse();
            appendRow(1);
            Files.writeString(path, preamble + formatRow(2));
            assertThat(readFirstValue(file, state)).isNull();
            assertThat(readFirstValue(file, file.createInitialState())).isEqualTo(2);
        }
    }

    @ParameterizedTest(name = "preamble {index}")
    @MethodSource("listPreambles")
    void aTruncationWithoutAnAgentAfterThePreambleIsABreak(String preamble) throws Exception {
        ReadState state = createStateAfter(preamble);
        appendRow(1);
        Files.writeString(path, preamble + formatRow(2));
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            assertThat(file.tryResume(state) ? readFirstValue(file, state) : null)
                    .isNull();
            assertThat(readFirstValue(file, file.createInitialState())).isEqualTo(2);
        }
    }

    @ParameterizedTest(name = "preamble {index}")
    @MethodSource("listPreambles")
    void appendsAfterASeenRowAreNoBreak(String preamble) throws Exception {
        ReadState state = createStateAfter(preamble + formatRow(1));
        appendRow(2);
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            assertThat(file.tryResume(state)).isTrue();
            assertThat(file.mayHaveUnreadBytes()).isTrue();
            appendRow(3);
            appendRow(4);
            assertThat(readFirstValue(file, state)).isOne();
        }
    }

    @ParameterizedTest(name = "preamble {index}")
    @MethodSource("listPreambles")
    void anUnchangedPreambleIsResumed(String preamble) throws Exception {
        ReadState state = createStateAfter(preamble);
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            assertThat(file.tryResume(state)).isTrue();
            assertThat(file.mayHaveUnreadBytes()).isFalse();
            appendRow(1);
            assertThat(readFirstValue(file, state)).isOne();
        }
    }

    /** The command applies {@code --from} to its second run only if the file still begins as it did at the start. */
    @ParameterizedTest(name = "preamble {index}")
    @MethodSource("listPreambles")
    void aRestartAtTheInitialStateNeedsASeenRow(String preamble) throws Exception {
        ReadState preambleState = createStateAfter(preamble);
        ReadState rowState = createStateAfter(preamble + formatRow(1));
        appendRow(2);
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            assertThat(file.tryRestartAt(preambleState) ? readFirstValue(file, rowState) : null)
                    .isNull();
            assertThat(file.tryRestartAt(rowState)).isTrue();
            assertThat(readFirstValue(file, rowState)).isOne();
        }
    }

    @Test
    void writesDuringTheStartOfAFirstRunAreNoBreak() throws Exception {
        Files.writeString(path, "ts,n\n");
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            assertThat(file.mayHaveUnreadBytes()).isFalse();
            Files.writeString(path, "n,ts\n1,2027-01-01\n");
            assertThat(file.mayHaveUnreadBytes()).isTrue();
            file.forgetEarlierWrites();
            assertThat(readFirstValue(file, file.createInitialState())).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"#end", "2027-01-01,x", "#end 2027-01-01"})
    void aStoredPositionNeedsAnEarlierRowOrTime(String line) throws Exception {
        String preamble = "ts,n\n" + line + "\n";
        Files.writeString(path, preamble);
        ReadState state;
        try (FollowedFile file = new FollowedFile(path, false, _ -> {});
                InputReader reader = openReader(file, file.createInitialState())) {
            state = ReadState.createAt(reader.pollChunk(Long.MAX_VALUE).getEndPosition());
        }
        appendRow(1);
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            assertThat(file.tryResume(state)).isTrue();
            assertThat(readFirstValue(file, state)).isEqualTo(line.equals("#end 2027-01-01") ? 1 : null);
        }
    }

    private static InputReader openReader(FollowedFile file, ReadState state) {
        return new InputReader(
                TABLE,
                InputLayout.fromOptions(TABLE, Map.of("marker", "#end")),
                List.of(file.openInput(state)),
                _ -> StreamAssigner.createEmpty(TABLE));
    }

    private ReadState createStateAfter(String text) throws IOException, InterruptedException {
        Files.setLastModifiedTime(Files.writeString(path, text), FileTime.fromMillis(1000));
        try (FollowedFile file = new FollowedFile(path, false, _ -> {})) {
            return file.createInitialState();
        }
    }

    /** Returns null if the input ends at a break before its first row. */
    private static @Nullable Integer readFirstValue(FollowedFile file, ReadState state) throws InterruptedException {
        try (InputReader reader = openReader(file, state)) {
            for (RowChunk chunk; (chunk = reader.pollChunk(Long.MAX_VALUE)) != null; ) {
                if (chunk.getRows().rowCount() > 0) {
                    return chunk.getRows().getInts(1)[0];
                }
            }
            return null;
        }
    }

    private void appendRow(int value) throws IOException {
        Files.writeString(path, formatRow(value), StandardOpenOption.APPEND);
    }

    private static String formatRow(int value) {
        return "2027-01-01," + value + "\n";
    }
}

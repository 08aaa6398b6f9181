package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RunCommandTest {
    private static final String TABLE =
            "CREATE TABLE t (ts TIMESTAMP(3), id VARCHAR NOT NULL, n INT) WITH (stream_column = 'id');\n";

    @TempDir
    Path directory;

    /** The windows of one step of input would take 150 MB together, and the quota is a quarter of the heap. */
    @Test
    void sparseInputHoldsOnlyTheWindowsThatFitTheQuota() throws Exception {
        Path script = writeFile("script.sql", TABLE + """
                CREATE QUERY q AS SELECT n FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND))
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY n) = 1 AND n % 1000 = 0
                """);
        Path input = writeFile(
                "t.csv",
                IntStream.range(0, 4000)
                        .mapToObj(n -> Instant.ofEpochSecond(40L * n) + "," + n + "\n")
                        .collect(Collectors.joining("", "ts,n\n", "")));

        try (CommandProcess process = new CommandProcess(
                directory,
                List.of("-XX:+UseSerialGC", "-Xmx256m"),
                Main.class,
                "run",
                "-f",
                script,
                "--input",
                "t=" + input)) {
            int status = process.waitForExit();
            assertThat(process.readOutput()).contains("q: 120 rows");
            assertThat(status).isZero();
        }
    }

    @Test
    void mergesFilesOfAnyOrderAndFormatAndCountsExpressionErrors() throws IOException {
        Path script = writeFile("script.sql", TABLE + "CREATE QUERY q AS SELECT id, 12 / n AS ratio FROM t");
        Path first = writeFile("a.csv", "ts,n\n2027-01-04,0\n2027-01-01,1\n");
        Path second =
                writeFile("b.jsonl", "{\"ts\":\"2027-01-03\",\"id\":\"x\",\"n\":3}\n{\"ts\":\"2027-01-02\",\"n\":2}\n");
        CommandResult result = runCommand("run", "-f", script, "--input", "t=" + first, "--input", "T=" + second)
                .assertSuccess();
        assertThat(result.output()).isEqualTo("id,ratio\na.csv,12\nb.jsonl,6\nx,4\na.csv,\n");
        assertThat(result.errors()).contains("q: 4 rows; 1 expression errors");
    }

    @Test
    void joinsTablesOfDifferentDensityAcrossManySteps() throws IOException {
        Path script = writeFile("script.sql", TABLE + """
                CREATE TABLE u (ts TIMESTAMP(3), n INT);
                CREATE QUERY pairs AS SELECT t.n FROM t JOIN u ON t.n = u.n AND t.ts BETWEEN u.ts - INTERVAL '1' SECOND AND u.ts;
                CREATE QUERY total AS SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' DAY))
                GROUP BY window_start, window_end;
                """);
        Path dense = writeFile(
                "t.csv",
                IntStream.range(0, 300_000)
                        .map(index -> (int) (index * 7919L % 300_000))
                        .mapToObj(n -> Instant.ofEpochMilli(n) + "," + n + "\n")
                        .collect(Collectors.joining("", "ts,n\n", "")));
        Path sparse =
                writeFile("u.csv", "ts,n\n1970-01-01 00:05:00,299999\n1970-01-01 00:00:01,0\n1970-01-01 00:02:00,5\n");
        assertThat(runCommand("run", "-f", script, "--input", "t=" + dense, "u=" + sparse)
                        .assertSuccess()
                        .output())
                .isEqualTo("# pairs\nn\n0\n299999\n\n# total\nrow_count\n300000\n");
    }

    @Test
    void aBadRowFailsWithoutResultsUnlessItIsSkipped() throws IOException {
        Path script = writeFile("script.sql", TABLE + "CREATE QUERY q AS SELECT n FROM t");
        String input = "t=" + writeFile("a.csv", "ts,n\n2027-01-01,1\n2027-01-02,1.5\n");
        Path output = directory.resolve("output");
        Path rejects = directory.resolve("rejects.jsonl");
        runCommand("run", "-f", script, "--input", input, "--output-dir", output)
                .assertFailure("a.csv, line 3, column 'n': '1.5'");
        assertThat(output).isEmptyDirectory();

        CommandResult result = runCommand(
                "run",
                "-f",
                script,
                "--input",
                input,
                "--output-dir",
                output,
                "--on-error",
                "skip",
                "--rejects",
                rejects);
        assertThat(result.assertSuccess().errors()).contains("skipped rows: 1");
        assertThat(output.resolve("q.csv")).hasContent("n\n1\n");
        assertThat(rejects).content().contains("\"line\":3", "\"text\":\"2027-01-02,1.5\"");
    }

    @Test
    void mistakesAreNamedAndInputsAreNeverOverwritten() throws IOException {
        Path script = writeFile("script.sql", TABLE + "CREATE QUERY q AS SELECT n FROM t");
        Path file = writeFile("q.csv", "ts,n\n");
        runCommand("run", "-f", script).assertFailure("query 'q' reads table 't', which has no input");
        runCommand("run", "-f", script, "--input", "u=" + file).assertFailure("creates no table 'u'");
        runCommand("run", "-f", script, "--input", file).assertFailure("is not TABLE=FILE");
        runCommand("run", "-f", script, "--input", "t=absent.csv").assertFailure("absent.csv: no such file");
        runCommand("run", "-f", script, "--input", "t=" + file, "t=" + file).assertFailure("is listed twice");
        runCommand("run", "-f", script, "--input", "t=" + file, "--output-dir", directory)
                .assertFailure("is also an input file");
        runCommand("run", "-f", script, "--input", "t=" + file, "--rejects", file)
                .assertFailure("is also an input file");
        assertThat(file).hasContent("ts,n\n");
        runCommand("run", "-f", writeFile("bad.sql", TABLE + "CREATE QUERY q AS SELECT m FROM t"))
                .assertFailure("bad.sql, line 2, column 26");
    }

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }
}

package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed files, archives and arrays, mostly as DuckDB writes them. */
class PackagedInputTest {
    private static final String TABLE = "(ts TIMESTAMP(6), n INT, name VARCHAR)";
    private static final String ROWS =
            "SELECT TIMESTAMP '2027-01-01' + to_milliseconds(i) AS ts, nullif(i % 7, 0) AS n, 'é' || i AS name FROM range(10000) r(i)";
    private static final String ARRAYS = """
            SELECT TIMESTAMP '2027-01-01' + to_seconds(second) AS ts, errors, grid, {'history': history} AS source FROM (VALUES
              (1, [0.5, 0.25], [[1, 2], [], NULL, [3]], [{'flux': 1.5, 'band': 'g'}, {'flux': 2.5, 'band': 'a"b'}]),
              (2, [], NULL, [NULL, {'flux': NULL, 'band': 'r'}]),
              (3, NULL, [NULL, [], [], [4, 5]], []),
              (4, [NULL, -99], [[6]], NULL)) t(second, errors, grid, history)""";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FORMAT csv, COMPRESSION gzip",
                "FORMAT csv, COMPRESSION zstd",
                "FORMAT json, COMPRESSION gzip",
                "FORMAT json, ARRAY true",
                "FORMAT json, ARRAY true, COMPRESSION zstd"
            })
    void fileHasTheRowsOfPlainTextUnlessItIsTruncated(String options) throws Exception {
        Path file = writeFile(ROWS, options);
        assertThat(runTable(TABLE, file).assertSuccess().output())
                .isEqualTo(runTable(TABLE, writeFile(ROWS, "FORMAT csv"))
                        .assertSuccess()
                        .output())
                .hasLineCount(10_001);

        byte[] bytes = Files.readAllBytes(file);
        CommandResult result = runTable(TABLE, Files.write(file, Arrays.copyOf(bytes, bytes.length - 3)));
        assertThat(result.exitCode()).isOne();
        assertThat(result.errors()).containsAnyOf("truncated or damaged", "is malformed");
    }

    @Test
    void eachEntryOfAZipArchiveIsAFile() throws Exception {
        String table = "(ts TIMESTAMP(6), name VARCHAR) WITH (set = 'name = filename')";
        Path archive = writeArchive(
                "night/a.csv",
                "ts\n2027-01-02\n",
                "__MACOSX/night/._a.csv",
                "\0",
                "b.json",
                "[{\"ts\": \"2027-01-01\"}]");
        assertThat(runTable(table, archive).assertSuccess().output().lines().skip(1))
                .containsExactly("2027-01-01T00:00:00Z,b.json", "2027-01-02T00:00:00Z,a.csv");

        String bytes = Files.readString(archive, StandardCharsets.ISO_8859_1);
        Files.writeString(archive, bytes.replace("2027-01-02", "2027-01-03"), StandardCharsets.ISO_8859_1);
        runTable(table, archive).assertFailure("entry night/a.csv has a wrong checksum");
        runTable(table, writeArchive("[Content_Types].xml", "")).assertFailure("spreadsheet");
    }

    @ParameterizedTest
    @CsvSource({
        "425a6839314159265359, bzcat",
        "fd377a585a000004, xzcat",
        "612e63737600007573746172, tar archive",
        "0000000000000000747300, NUL bytes",
        "74730a323032372d30312d30310a00000000323032372d30312d30320a, NUL bytes",
        "74730a323032372d30312d30310a0000323032372d30312d30320a, NUL bytes"
    })
    void binaryInputIsNamed(String hexadecimal, String expectedMessage) throws Exception {
        runTable(
                        "(ts TIMESTAMP(6))",
                        Files.write(directory.resolve("input"), HexFormat.of().parseHex(hexadecimal)))
                .assertFailure(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"FORMAT parquet", "FORMAT json"})
    void subscriptsReadTheElementsOfArrays(String options) throws Exception {
        String table =
                "(ts TIMESTAMP(6), a DOUBLE, b DOUBLE, c INT, d DOUBLE, e VARCHAR, grid VARCHAR) WITH (null = '-99', set = 'a = errors[1],"
                        + " b = 2 * ERRORS[2], c = grid[4][1], d = source.history[2].flux, e = source.history[2].band')";
        assertThat(runTable(table, writeFile(ARRAYS, options))
                        .assertSuccess()
                        .output()
                        .lines()
                        .skip(1)
                        .map(line -> line.substring(21)))
                .containsExactly(
                        "0.5,0.5,3,2.5,\"a\"\"b\",\"[[1,2],[],null,[3]]\"",
                        ",,,,r,",
                        ",,4,,,\"[null,[],[],[4,5]]\"",
                        ",,,,,[[6]]");
    }

    @Test
    void subscriptNeedsAnArrayOrAFieldOfItsName() throws Exception {
        Path file = Files.writeString(
                directory.resolve("input.csv"), "ts,mag[1],errors\n2027-01-01,7,\"[1, 2]\"\n2027-01-02,8,0.5\n");
        String table = "(ts TIMESTAMP(6), a INT) WITH (set = 'a = %s')";
        assertThat(runTable(table.formatted("mag[1]"), file).assertSuccess().output())
                .endsWith(",8\n");
        runTable(table.formatted("errors[2]"), file)
                .assertFailure("line 3, column 'a'", "has no array for the subscript [2]");
        runTable(table.formatted("errors[0]"), file).assertFailure("an integer from 1");
        runTable(table.formatted("absent[1]"), file).assertFailure("absent[1]");
    }

    private Path writeFile(String select, String options) throws Exception {
        Path file = Files.createTempFile(directory, "input", ".data");
        DuckDb.executeSql("COPY (" + select + ") TO '" + file + "' (" + options + ")");
        return file;
    }

    /** The entries are not compressed. */
    private Path writeArchive(String... namesAndTexts) throws IOException {
        Path file = Files.createTempFile(directory, "input", ".zip");
        try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(file))) {
            archive.setLevel(0);
            for (int index = 0; index < namesAndTexts.length; index += 2) {
                archive.putNextEntry(new ZipEntry(namesAndTexts[index]));
                archive.write(namesAndTexts[index + 1].getBytes(StandardCharsets.UTF_8));
            }
        }
        return file;
    }

    private CommandResult runTable(String table, Path file) throws IOException {
        Path script = Files.writeString(
                directory.resolve("script.sql"), "CREATE TABLE t " + table + "; CREATE QUERY q AS SELECT * FROM t");
        return CommandResult.runCommand("run", "-f", script, "--input", "t=" + file);
    }
}

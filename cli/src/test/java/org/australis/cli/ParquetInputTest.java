package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads Parquet files that DuckDB has written. */
class ParquetInputTest {
    private static final String TABLE = "(ts TIMESTAMP(6), n INT, name VARCHAR)";
    private static final String ROWS =
            "SELECT TIMESTAMP '2027-01-01' + to_milliseconds(i) AS \"TS\", nullif(i % 7, 0) AS n, [i] AS unused, 'é' || i AS name FROM range(10000) r(i)";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"snappy", "zstd", "gzip", "lz4_raw", "uncompressed, PARQUET_VERSION v2"})
    void eachCompressionGivesTheRowsOfCsv(String compression) throws Exception {
        String expected =
                runTable(TABLE, writeFile(ROWS, "FORMAT csv")).assertSuccess().output();
        assertThat(runTable(TABLE, writeFile(ROWS, "FORMAT parquet, ROW_GROUP_SIZE 6000, COMPRESSION " + compression))
                        .assertSuccess()
                        .output())
                .hasLineCount(10_001)
                .isEqualTo(expected);
    }

    /** A chunk with a bad row is converted record by record, and any other column by column. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
TIMESTAMP_NS '1969-12-31 23:59:59.123456789' | TIMESTAMP(9)   | 1969-12-31T23:59:59.123456789Z
TIMESTAMP_MS '2027-01-01 00:00:00.5'         | TIMESTAMP(3)   | 2027-01-01T00:00:00.500Z
DATE '2027-01-31'                            | TIMESTAMP(0)   | 2027-01-31T00:00:00Z
CAST(-1.25 AS DECIMAL(4, 2))                 | DECIMAL(6, 3)  | -1.250
CAST(-1.25 AS DECIMAL(30, 2))                | DOUBLE         | -1.25
CAST(4294967295 AS UINTEGER)                 | BIGINT         | 4294967295
CAST(18446744073709551615 AS UBIGINT)        | VARCHAR        | 18446744073709551615
CAST(14.2 AS FLOAT)                          | REAL           | 14.2
CAST('1.0000000596046448' AS DOUBLE)         | REAL           | 1.0000001
CAST(14.2 AS FLOAT)                          | DOUBLE         | 14.199999809265137
CAST(4206.9 AS FLOAT)                        | DECIMAL(12, 6) | 4206.900000
CAST(4206.9 AS FLOAT)                        | VARCHAR        | 4206.9
CAST(16777215 AS FLOAT)                      | INT            | 16777215
CAST('NaN' AS DOUBLE)                        | DOUBLE         | NaN
CAST(7 AS DOUBLE)                            | INT            | 7
CAST(-9999 AS DOUBLE)                        | DOUBLE         | ""
true                                         | BOOLEAN        | true
encode('abc')                                | VARCHAR        | abc
""")
    void eachTypeIsReadExactly(String value, String type, String expected) throws Exception {
        String table = "(ts TIMESTAMP(6), v " + type
                + ") WITH (time_column = 'ts', null = '-9999', set = 'ts = FROM_MJD(mjd)')";
        for (String times : List.of("(60000.5)", "(60000.5), (NULL)")) {
            Path file = writeFile(
                    "SELECT CAST(m AS DOUBLE) AS mjd, " + value + " AS v FROM (VALUES " + times + ") t(m)",
                    "FORMAT parquet");
            assertThat(runTable(table, file, "--on-error=skip").assertSuccess().output())
                    .isEqualTo("ts,v\n2023-02-25T12:00:00Z," + expected + "\n");
        }
    }

    @Test
    void setReadsElementsOfListsAsInJson() throws Exception {
        String rows =
                "SELECT TIMESTAMP '2027-01-01' + to_milliseconds(i) AS ts, CASE WHEN i % 7 <> 0 THEN list_transform(range(i % 5), lambda x: nullif(x + i, 13)) END AS ids,"
                        + " [{'tag': 'a' || i}] AS hits FROM range(20000) r(i)";
        String table = "(ts TIMESTAMP(6), first INT, third INT, tag VARCHAR)";
        String expected = runTable(
                        table,
                        writeFile(
                                "SELECT ts, ids[1] AS first, ids[3] AS third, hits[1].tag AS tag FROM (" + rows + ")",
                                "FORMAT csv"))
                .assertSuccess()
                .output();
        for (String format : List.of("parquet", "json")) {
            assertThat(runTable(
                                    table + " WITH (set = 'third = ids[3], first = ids[1], tag = hits[1].tag')",
                                    writeFile(rows, "FORMAT " + format))
                            .assertSuccess()
                            .output())
                    .isEqualTo(expected);
        }
    }

    /** The option null makes the reader convert each value by itself. */
    @Test
    void wholeColumnsConvertLikeSingleValues() throws Exception {
        Path file = writeFile("""
                SELECT TIMESTAMP '1969-12-31' + to_seconds(i * 1000) AS ts, CASE WHEN i % 3 <> 0 THEN make_timestamp_ns(CAST(hash(i) % 99999999 AS BIGINT) * 1000000) END AS other,
                  CAST(hash(i) % 9999 AS BIGINT) - 5000 AS narrow, CAST(nullif(i % 9, 0) - 4 AS INT) AS wide, CAST(i / 7 AS FLOAT) AS single, CAST(i / 7 AS FLOAT) AS widened,
                  nullif(i % 3, 0) = 1 AS flag, 'a' || nullif(i % 4, 0) AS name FROM range(20000) r(i)""", "FORMAT parquet, ROW_GROUP_SIZE 9000");
        String table =
                "(ts TIMESTAMP(6), other TIMESTAMP(3), narrow INT, wide BIGINT, single REAL, widened DOUBLE, flag BOOLEAN, name VARCHAR) WITH (time_column = 'ts'";
        assertThat(runTable(table + ")", file).assertSuccess().output())
                .hasLineCount(20_001)
                .isEqualTo(runTable(table + ", null = 'absent')", file).output());
    }

    @Test
    void errorsNameTheirCause() throws Exception {
        Path file = writeFile(ROWS, "FORMAT parquet");
        runTable("(ts TIMESTAMP(6), n INT NOT NULL)", file).assertFailure("line 1, column 'n'", "NOT NULL");
        runTable("(ts TIMESTAMP(0))", file).assertFailure("line 2, column 'ts'", "fractional digits");
        runTable("(ts TIMESTAMP(6), snr DOUBLE)", file).assertFailure("no field for column 'snr'", "'TS', 'n'");
        runTable("(ts TIMESTAMP(6), unused VARCHAR)", file).assertFailure("'unused' is a list");
        runTable(TABLE, Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 1000)))
                .assertFailure("truncated or damaged");
        runTable(TABLE, writeFile(ROWS, "FORMAT parquet, COMPRESSION brotli")).assertFailure("BROTLI is not supported");
    }

    private Path writeFile(String select, String options) throws Exception {
        Path file = Files.createTempFile(directory, "input", ".data");
        DuckDb.executeSql("COPY (" + select + ") TO '" + file + "' (" + options + ")");
        return file;
    }

    private CommandResult runTable(String table, Path file, String... options) throws IOException {
        Path script = Files.writeString(
                directory.resolve("script.sql"), "CREATE TABLE t " + table + "; CREATE QUERY q AS SELECT * FROM t");
        return CommandResult.runCommand(
                Stream.concat(Stream.of("run", "-f", script, "--input", "t=" + file), Stream.of(options))
                        .toArray());
    }
}

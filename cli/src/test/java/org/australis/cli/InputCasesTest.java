package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.australis.connectors.export.ParquetOutput;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the scripts of src/test/resources/input-cases, each on the input file of the same name. */
class InputCasesTest {
    private static final Path CASES = Path.of("src/test/resources/input-cases");

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            coordinate-units.csv          | 12d30m00s,12.5,12.5 02h30m00s,37.5,37.5
            quoted-whitespace.ecsv        | 412.5,true 26.8,false
            nested-field.jsonl            | 2027-01-08T00:00:01Z,83.63
            indented-notice.json          | 2027-01-08T00:00:01Z,412.5
            unicode-minus.csv             | 2027-01-08T00:00:01Z,-45.1764
            keys-differ-by-case.jsonl     | 2027-01-08T00:00:01Z,22.0
            wide-decimal.csv              | 0.0000000000030,122826.5000000000032
            repeated-commented-header.tsv | 2027-01-08T06:00:00Z,6.5 2027-01-08T12:00:00Z,7.5
            """)
    void printsExpectedRows(String filename, String expectedRows) {
        assertThat(runCase(filename).assertSuccess().output().lines().skip(1)).containsExactly(expectedRows.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            integer-to-timestamp.jsonl | TO_TIMESTAMP
            schema-registry-prefix.bin | 5-byte prefix of a Kafka schema registry
            set-compares-text.csv      | CAST
            """)
    void failsWithExpectedMessage(String filename, String expectedMessage) {
        runCase(filename).assertFailure(expectedMessage);
    }

    /** The row without a time makes the reader convert record by record. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CAST(-99.99 AS FLOAT)  | REAL         | -99.99              | ""
            CAST(1e20 AS FLOAT)    | DOUBLE       | 1e20                | ""
            CAST(-99.98 AS FLOAT)  | REAL         | -99.99              | -99.98
            CAST('NaN' AS DOUBLE)  | DOUBLE       | nan                 | ""
            CAST('-inf' AS FLOAT)  | DOUBLE       | -inf                | ""
            CAST('inf' AS DOUBLE)  | DOUBLE       | -inf                | Infinity
            CAST(9999 AS INT)      | INT          | +9999               | ""
            CAST('inf' AS FLOAT)   | DOUBLE       | 1e300               | Infinity
            TIMESTAMP '1970-01-01' | TIMESTAMP(6) | 1970-01-01 00:00:00 | ""
            DATE '9999-12-31'      | TIMESTAMP(6) | 9999-12-31          | ""
            """)
    void nullMarkerMatchesParquetValueInItsOwnType(String value, String type, String marker, String expected)
            throws Exception {
        Path file = directory.resolve("hits.parquet");
        Path script = writeScript("CREATE TABLE hits (ts TIMESTAMP(6), v " + type
                + ") WITH (time_column = 'ts', null = '" + marker + "'); CREATE QUERY q AS SELECT * FROM hits");
        for (String times : List.of("(DATE '2027-01-01')", "(DATE '2027-01-01'), (NULL)")) {
            DuckDb.executeSql(
                    "COPY (SELECT ts, " + value + " AS v FROM (VALUES " + times + ") t(ts)) TO '" + file + "'");
            assertThat(CommandResult.runCommand("run", "-f", script, "--input", "hits=" + file, "--on-error=skip")
                            .assertSuccess()
                            .output())
                    .isEqualTo("ts,v\n2027-01-01T00:00:00Z," + expected + "\n");
        }
    }

    @Test
    void setReadsFieldsOfAParquetStruct() throws Exception {
        Path file = directory.resolve("hits.parquet");
        DuckDb.executeSql("""
                COPY (SELECT DATE '2027-01-01' + CAST(i AS INT) AS ts,
                             CASE WHEN i <> 1 THEN {'ids': [i], 'sky': {'decl': -1.5, 'RA': i + 0.5}} END AS candidate
                      FROM range(3) r(i)) TO '%s'""".formatted(file));
        Path script = writeScript(
                "CREATE TABLE hits (ts TIMESTAMP(6), ra DOUBLE, decl DOUBLE)"
                        + " WITH (set = 'ra = candidate.sky.ra, decl = candidate.sky.decl'); CREATE QUERY q AS SELECT ra, decl FROM hits");
        assertThat(CommandResult.runCommand("run", "-f", script, "--input", "hits=" + file)
                        .assertSuccess()
                        .output())
                .isEqualTo("ra,decl\n0.5,-1.5\n,\n2.5,-1.5\n");
    }

    @Test
    void aParquetFieldIsNullWhereItsMaskIsTrue() throws Exception {
        Path file = directory.resolve("hits.parquet");
        DuckDb.executeSql(
                "COPY (SELECT DATE '2027-01-01' + CAST(i AS INT) AS ts, i = 1 AS \"dm.mask\", i + 0.5 AS dm FROM range(3) r(i)) TO '"
                        + file + "'");
        Path script = writeScript(
                "CREATE TABLE hits (ts TIMESTAMP(6), dm DOUBLE); CREATE QUERY q AS SELECT dm, 1 AS n FROM hits");
        assertThat(CommandResult.runCommand("run", "-f", script, "--input", "hits=" + file)
                        .assertSuccess()
                        .output())
                .isEqualTo("dm,n\n0.5,1\n,1\n2.5,1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAST(310000000000000001 AS DOUBLE)", "CAST(16777217 AS FLOAT)"})
    void aParquetFloatThatMayBeRoundedIsNoId(String value) throws Exception {
        Path file = directory.resolve("hits.parquet");
        DuckDb.executeSql("COPY (SELECT DATE '2027-01-01' AS ts, " + value + " AS id) TO '" + file + "'");
        Path script =
                writeScript("CREATE TABLE hits (ts TIMESTAMP(6), id BIGINT); CREATE QUERY q AS SELECT id FROM hits");
        CommandResult.runCommand("run", "-f", script, "--input", "hits=" + file)
                .assertFailure("'id'", "may have lost digits");
    }

    @Test
    void exportedParquetHasEveryDigitOfAWideDecimal() throws Exception {
        DataType type = new DataType(DataType.Kind.DECIMAL, 38, 13, true);
        Schema schema = Schema.of(new Field("total", type));
        BatchBuilder rows = new BatchBuilder(schema, 2);
        for (String value : List.of("-0.0000000000030", "1234567890123456789012345.5000000000032")) {
            Values.appendText(rows.getColumn(0), type, value);
            rows.endRow(0);
        }
        Path file = directory.resolve("record.parquet");
        try (ParquetOutput output = new ParquetOutput(file, schema)) {
            output.writeRows(rows.build());
        }
        assertThat(DuckDb.executeSql("SELECT string_agg(total, ' ') FROM read_parquet('" + file + "')"))
                .isEqualTo("-0.0000000000030 1234567890123456789012345.5000000000032");
    }

    @Test
    void exportedParquetKeepsTheRowsOfSeveralRowGroupsInOrder() throws Exception {
        Schema schema =
                Schema.of(new Field("id", DataType.BIGINT), new Field("name", DataType.VARCHAR.withNullable(true)));
        Path file = directory.resolve("record.parquet");
        try (ParquetOutput output = new ParquetOutput(file, schema)) {
            for (int first = 0; first < 200_000; first += 1000) {
                BatchBuilder rows = new BatchBuilder(schema, 1000);
                for (int id = first; id < first + 1000; id++) {
                    rows.getColumn(0).appendLong(id);
                    Values.appendConverted(rows.getColumn(1), id % 7 == 0 ? null : id + "x".repeat(300));
                    rows.endRow(0);
                }
                output.writeRows(rows.build());
            }
        }
        assertThat(
                        DuckDb.executeSql(
                                "SELECT COUNT(*) FROM read_parquet('" + file + "', file_row_number = true)"
                                        + " WHERE id = file_row_number AND name IS NOT DISTINCT FROM IF(id % 7 = 0, NULL, id || repeat('x', 300))"))
                .isEqualTo("200000");
        assertThat(DuckDb.executeSql("SELECT num_row_groups > 2 FROM parquet_file_metadata('" + file + "')"))
                .isEqualTo("true");
    }

    private Path writeScript(String text) throws IOException {
        return Files.writeString(directory.resolve("script.sql"), text);
    }

    private static CommandResult runCase(String filename) {
        Path script = CASES.resolve(filename.replaceFirst("\\.\\w+$", ".sql"));
        return CommandResult.runCommand("run", "-f", script, "--input", "hits=" + CASES.resolve(filename));
    }
}

package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows a top-N or a LATERAL subquery with LIMIT keeps. */
class RowLimitTest {
    private final InlineTables tables = new InlineTables("""
                    CREATE TABLE t (ts TIMESTAMP, dm DOUBLE);
                    CREATE REFERENCE TABLE known (id INT, name VARCHAR, dm DOUBLE);
                    CREATE TABLE versions (ts TIMESTAMP, id INT PRIMARY KEY, name VARCHAR, dm DOUBLE)""")
            .setRows("t", "2027-01-01,10")
            .setRows("known", "0,null,11", "1,z,9", "2,a,11")
            .setRows("versions", "2027-01-01,0,null,11", "2027-01-01,1,z,9", "2027-01-01,2,a,11");

    @ParameterizedTest
    @CsvSource({
        "9223372036854775808, 3",
        "18446744073709551615, 3",
        "18446744073709551618, 3",
        "-18446744073709551613, 0"
    })
    void rankLimitBeyond64BitsDoesNotWrap(String limit, int expectedRowCount) {
        assertThat(tables.runQuery(
                        "SELECT id FROM versions QUALIFY ROW_NUMBER() OVER (PARTITION BY ts ORDER BY id) <= " + limit))
                .hasSize(expectedRowCount);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "known k ORDER BY ABS(k.dm - t.dm)",
                "known k",
                "versions FOR SYSTEM_TIME AS OF t.ts AS k ORDER BY ABS(k.dm - t.dm)",
                "versions k WHERE k.ts = t.ts ORDER BY ABS(k.dm - t.dm)"
            })
    void lateralBreaksTiesByUsedColumns(String candidates) {
        assertThat(tables.runQuery("SELECT n.name FROM t, LATERAL (SELECT k.name FROM " + candidates + " LIMIT 1) n"))
                .containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, name FROM versions QUALIFY ROW_NUMBER() OVER (PARTITION BY ts ORDER BY ABS(dm - 10)) = 1",
                "SELECT id, name FROM TABLE(THROTTLE(TABLE versions, DESCRIPTOR(ts), INTERVAL '1' SECOND))",
                "SELECT n.id, n.name FROM t, LATERAL (SELECT k.id, k.name FROM known k ORDER BY ABS(k.dm - t.dm) LIMIT 1) n"
            })
    void everyReadOfAQueryChoosesTheSameTiedRow(String best) {
        tables.setRows("known", "1,z,9", "2,a,11").setRows("versions", "2027-01-01,1,z,9", "2027-01-01,2,a,11");

        assertThat(tables.runQuery("WITH best AS (" + best
                        + ") SELECT name FROM best UNION ALL SELECT CAST(id AS VARCHAR) FROM best"))
                .containsExactlyInAnyOrder("1", "z");
    }

    @Test
    void throttleOrdersASubqueryWithoutPartitions() {
        assertThat(tables.runQuery(
                        "SELECT id FROM TABLE(THROTTLE((SELECT * FROM versions WHERE id < 2) ORDER BY id DESC,"
                                + " DESCRIPTOR(ts), INTERVAL '1' SECOND))"))
                .containsExactly("1");
    }
}

package org.australis.connectors.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Values whose text alone would be read as something that the file does not mean. */
class FileMetadataTest {
    private static final String TABLE = "CREATE TABLE t (ts TIMESTAMP(6), id BIGINT)";

    private static final String ECSV = """
            # %%ECSV 1.0
            # ---
            # datatype:
            # - {name: ts, datatype: string}
            # - {name: id, datatype: int64}
            # meta: !!omap
            # - __serialized_columns__:
            #     ts:
            #       __class__: astropy.time.core.Time
            #       format: isot
            #       scale: %s
            #       value: !astropy.table.SerializedColumn {name: ts}
            # schema: astropy-2.0
            ts id
            2026-01-01T00:00:37.000 1
            """;

    @ParameterizedTest
    @ValueSource(strings = {"3.1e+17", "310000000000000000.0", "9007199254740992.0", "-3.1E17", "1.23457E+11"})
    void anIdThatMayBeRoundedIsABadRow(String id) throws InterruptedException {
        // That many rows are converted as a block.
        String validRows = "2026-01-01,1\n".repeat(100);
        assertThat(TextInputs.readText(TABLE, Map.of(), "ts,id\n" + validRows + "2026-01-01," + id + "\n")
                        .getLast())
                .contains("rejected", "may have lost digits");
        assertThat(TextInputs.readText(
                                TABLE,
                                Map.of("set", "id = source_id"),
                                "ts,source_id\n" + validRows + "2026-01-01," + id + "\n")
                        .getLast())
                .contains("rejected", "may have lost digits");
    }

    @ParameterizedTest
    @CsvSource({
        "9007199254740991.0, 9007199254740991",
        "1e+05, 100000",
        "1.2E11, 120000000000",
        "9223372036854775807, 9223372036854775807"
    })
    void anExactIdIsRead(String id, String expected) throws InterruptedException {
        assertThat(TextInputs.readText(TABLE, Map.of(), "ts,id\n2026-01-01," + id + "\n"))
                .containsExactly("2026-01-01T00:00:00Z|" + expected);
    }

    @Test
    void aMaskedValueIsNull() throws InterruptedException {
        String rows = "2026-01-01 1 False\n2026-01-01 999 True\n".repeat(50);
        assertThat(Set.copyOf(TextInputs.readText(TABLE, Map.of(), "ts id id.mask\n" + rows)))
                .containsOnly("2026-01-01T00:00:00Z|1", "2026-01-01T00:00:00Z|null");
    }

    @Test
    void aTimeOfAnotherScaleIsRefusedUnlessItIsAssigned() throws InterruptedException {
        assertThat(TextInputs.readText(TABLE, Map.of(), ECSV.formatted("utc")))
                .containsExactly("2026-01-01T00:00:37Z|1");
        assertThatThrownBy(() -> TextInputs.readText(TABLE, Map.of(), ECSV.formatted("tai")))
                .hasMessageContaining("time scale 'tai'");
        assertThat(TextInputs.readText(
                        TABLE,
                        Map.of("set", "ts = CAST(ts AS TIMESTAMP(6)) - INTERVAL '37' SECOND"),
                        ECSV.formatted("tai")))
                .containsExactly("2026-01-01T00:00:00Z|1");
    }
}

package org.australis.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestParserTest {
    private static final TableDefinition TABLE = new TableDefinition(
            "t",
            Schema.of(
                    new Field("ts", DataType.TIMESTAMP),
                    new Field("stream_id", DataType.INT),
                    new Field("count", DataType.BIGINT),
                    new Field("snr", DataType.DOUBLE.withNullable(true)),
                    new Field("price", new DataType(DataType.Kind.DECIMAL, 18, 9, true))),
            false,
            0,
            1,
            -1,
            Map.of());
    private static final String BODY = """
            {"segments": [{"stream": "1", "from": "2027-01-01", "to": "2027-01-02", "rows": [
              {"ts": "2027-01-01T01:00:00Z", "count": 1}, {"ts": "2027-01-01T02:00:00Z", "count": 2}]}]}""";

    private static final String COLUMNAR_BODY = """
            {"segments": [{"streams": ["1", "2"], "from": null, "to": "1970-01-02", "columns": {
              "ts": {"timestamp": "BwAAAAAAAAAIAAAAAAAAAA=="}, "count": [9007199254740993, 2],
              "snr": {"nulls": "AQA=", "float64": "AAAAAAAAAAAAAAAAAAD4Pw=="}}}]}""";

    @Test
    void readsPackedAndTextColumns() {
        RequestParser.SegmentRequest request = parse(COLUMNAR_BODY);
        RequestParser.Segment segment = request.segments().getFirst();

        Batch rows = request.rows();
        assertThat(segment.streams()).containsExactly("1", "2");
        assertThat(rows.rowCount()).isEqualTo(2);
        assertThat(rows.times()).startsWith(7, 8);
        assertThat(rows.getColumn(1).nulls()).startsWith(true, true);
        assertThat(rows.getLongs(2)).startsWith(9_007_199_254_740_993L, 2);
        assertThat(rows.getColumn(3).nulls()).startsWith(true, false);
        assertThat(rows.getDoubles(3)[1]).isEqualTo(1.5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            , 2]         | ]                | columns.count: has 1 values; expected 2
            , 2]         | , null]          | columns.count[1]: the value is NULL
            , 2]         | , [2]]           | expected an array of scalars
            "count"      | "SNR"            | the column appears twice
            "snr"        | "stream_id"      | has a fraction
            "timestamp"  | "int64"          | columns.ts[0]
            "timestamp"  | "int32"          | unexpected field 'int32'
            AQA=         | AQ==             | expected 8 bytes per row
            AQA=         | ?                | malformed JSON
            BwAAAAAAAAAI | BwAAAAAAAH8I     | columns.ts[0]
            "from": null | "from": "1970-01-01 01:00:00" | outside the segment's span
            "from"       | "rows": [], "from" | 'columns' excludes 'rows'
            """)
    void refusesInvalidColumns(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> parse(COLUMNAR_BODY.replace(original, replacement)))
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void absentColumnsCountTowardTheValueLimit() {
        String values =
                ", 2".repeat(RequestParser.MAX_VALUE_COUNT / TABLE.schema().size());
        assertThatThrownBy(() -> parse(COLUMNAR_BODY.replace(", 2]", values + "]")))
                .hasMessageContaining("over 2000000 values");
    }

    @Test
    void convertsValuesExactlyInAnyFieldOrder() {
        RequestParser.SegmentRequest request = parse("""
                {"segments": [{"rows": [{"price": 123456789.123456789, "SNR": -0.0, "count": 9007199254740993,
                  "ts": "1970-01-01 00:00:00.000000007"}], "to": null, "from": null, "stream": 12}]}""");
        RequestParser.Segment segment = request.segments().getFirst();

        assertThat(segment.streams()).containsExactly("12");
        assertThat(new Span(segment.from(), segment.to())).isEqualTo(new Span(Timestamps.BEGINNING, Timestamps.END));
        Batch rows = request.rows();
        assertThat(rows.rowCount()).isOne();
        assertThat(rows.times()[0]).isEqualTo(7);
        assertThat(rows.getColumn(1).isNull(0)).isTrue();
        assertThat(rows.getLongs(2)[0]).isEqualTo(9_007_199_254_740_993L);
        assertThat(Double.doubleToLongBits(rows.getDoubles(3)[0])).isEqualTo(Long.MIN_VALUE);
        assertThat(rows.getLongs(4)[0]).isEqualTo(123_456_789_123_456_789L);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "count": 2            | "count": "two"            | segments[0].rows[1], column 'count': 'two'
            "count": 2            | "count": 2.5              | segments[0].rows[1], column 'count': '2.5'
            "count": 2            | "count": [2]              | segments[0].rows[1], column 'count': expected BIGINT
            "count": 2            | "snr": 2                  | segments[0].rows[1], column 'count': the value is NULL
            "count": 2            | "count": 2, "snr": 1e999  | segments[0].rows[1], column 'snr': '1e999'
            "count": 2            | "count": 2, "cuont": 2    | segments[0].rows[1], column 'cuont': table 't' has no such column
            "count": 2            | "count": 2, "COUNT": 3    | segments[0].rows[1], column 'COUNT': the column appears twice
            "count": 2}           | "count": 2}, 3            | segments[0].rows[2]: expected an object
            2027-01-01T02         | 2027-01-02T00             | segments[0].rows[1], column 'ts': 2027-01-02T00:00:00Z is outside
            "to": "2027-01-02",   | ``                        | segments[0]: the fields 'stream', 'from' and 'to' are required
            "to": "2027-01-02"    | "to": "2027-01-01"        | 'to' must be after 'from'
            "to": "2027-01-02"    | "to": "tomorrow"          | segments[0].to: 'tomorrow'
            "rows"                | "row"                     | segments[0]: unknown field 'row'
            "segments"            | "segment"                 | the single field 'segments'
            ]}]}                  | ]}]} {}                   | the single field 'segments'
            ]}]}                  | ``                        | malformed JSON at line 2
            "count": 1}           | "count": 1,}              | malformed JSON at line 2
            """)
    void namesThePositionAndCauseOfAnError(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> parse(BODY.replace(original, replacement)))
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(AustralisException.Code.INVALID))
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void limitsTheSegmentCount() {
        String segment = "{\"stream\": 1, \"from\": null, \"to\": null}";
        String segments = String.join(",", Collections.nCopies(RequestParser.MAX_SEGMENT_COUNT + 1, segment));
        assertThatThrownBy(() -> parse("{\"segments\": [" + segments + "]}"))
                .hasMessageContaining("over 50000 segments");
    }

    @Test
    void anyDamagedBodyIsParsedOrRefusedAsInvalid() {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int attempt = 0; attempt < 5000; attempt++) {
            byte[] body = Arrays.copyOf(
                    BODY.getBytes(StandardCharsets.UTF_8),
                    BODY.length() - random.nextInt(2) * random.nextInt(BODY.length()));
            body[random.nextInt(body.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : "{}[],:\"0".charAt(random.nextInt(8)));
            try {
                RequestParser.parseSegments(TABLE, body, _ -> {});
            } catch (AustralisException error) {
                assertThat(error.code()).isEqualTo(AustralisException.Code.INVALID);
                refusalCount++;
            }
        }
        assertThat(refusalCount).isGreaterThan(4000);
    }

    private static RequestParser.SegmentRequest parse(String body) {
        return RequestParser.parseSegments(TABLE, body.getBytes(StandardCharsets.UTF_8), _ -> {});
    }
}

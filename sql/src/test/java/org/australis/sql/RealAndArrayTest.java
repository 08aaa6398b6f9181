package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.Map;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The Java, text and JSON forms of REAL and ARRAY values. */
class RealAndArrayTest {
    private static final MemoryCatalog CATALOG = MemoryCatalog.fromStatements(
            StatementParser.parseScript("CREATE TABLE t (ts TIMESTAMP(3), snr REAL, tag VARCHAR)"));

    private record Result(Column column, DataType type) {}

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            ARRAY_AGG(snr) ==> [null,0.1,0.1,1.6777216E7,"NaN"]
            ARRAY_AGG(DISTINCT snr IGNORE NULLS) ==> [0.1,1.6777216E7,"NaN"]
            ARRAY_AGG(DISTINCT tag ORDER BY tag DESC) ==> ["a,\\"é"]
            ARRAY_AGG(DISTINCT ts - INTERVAL '70000' DAY) ==> ["1778-05-07T00:00:00Z"]
            ARRAY_AGG(DISTINCT 1234567890123456.70) ==> [1234567890123456.70]
            ARRAY_AGG(snr) FILTER (WHERE FALSE) IS NULL ==> true
            MIN(snr) ==> 0.1
            MIN(snr * 3) ==> 0.3
            CAST(MIN(snr) AS DOUBLE) ==> 0.10000000149011612
            CAST(MIN(snr) AS VARCHAR) = '0.1' ==> true
            COUNT(*) FILTER (WHERE snr = 0.1) ==> 2
            CAST(MIN(snr) * 1e300 AS REAL) IS NULL ==> true
            CAST('7.038531e-26' AS REAL) ==> 7.038531E-26
            VAR_POP(1e15 + CHAR_LENGTH(CAST(snr AS VARCHAR))) ==> 12.0
            """)
    void textAndJsonAgree(String expression, String expected) throws IOException {
        Result result = evaluateAggregate(expression);
        StringWriter json = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(json)) {
            Values.writeJson(generator, result.column(), 0, result.type());
        }
        assertThat(json).hasToString(expected);
        assertThat(Values.readJson(result.column(), 0, result.type())).hasToString(expected);
        assertThat(Values.formatText(result.column(), 0, result.type())).isEqualTo(expected);
    }

    @Test
    void arrayIsAListOfTheElementClass() {
        Result result = evaluateAggregate("ARRAY_AGG(DISTINCT snr)");
        assertThat(Values.readObject(result.column(), 0, result.type()))
                .isEqualTo(Arrays.asList(null, 0.1f, 0x1p24f, Float.NaN));
    }

    @Test
    void inputBeyondTheRangeOfRealIsRefused() {
        assertThatThrownBy(() -> Values.convertObject(DataType.REAL, "1e39"))
                .hasMessage("'1e39' is out of range for REAL");
    }

    private static Result evaluateAggregate(String expression) {
        Schema schema = CATALOG.findTable("t").schema();
        BatchBuilder input = new BatchBuilder(schema, 0);
        for (String snr : Arrays.asList("16777217", "0.1", null, "NaN", "0.1")) {
            input.getColumn(0).appendLong(0);
            Values.appendText(input.getColumn(1), schema.getType(1), snr);
            input.getColumn(2).appendString("a,\"é");
            input.endRow(0);
        }
        QueryPlan plan = QueryPlanner.plan(
                SqlText.of("SELECT " + expression + " FROM t GROUP BY ts"), CATALOG, PlannerOptions.DEFAULT);
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE));
        query.accept("t", input.buildWithTimeColumn(0));
        return new Result(
                query.advance(Timestamps.END).getColumn(0), plan.schema().getType(0));
    }
}

package org.australis.connectors.input;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import org.australis.engine.Projection;
import org.australis.sql.syntax.SqlText;
import org.jspecify.annotations.Nullable;

/** Recognizes the end-of-block markers and the reports of a loss in one input, and converts them. Thread-safe. */
final class MarkerConverter {
    /** The text of a marker without the punctuation of a CSV row or JSON object around it. */
    private static final Pattern ARGUMENT = Pattern.compile("[^\\s\",;:=|}](?:.*[^\\s\",;|}])?", Pattern.DOTALL);

    private static final Schema SCHEMA = TextExpressions.createSchema(List.of("marker", TextExpressions.FILENAME));

    private static final byte[] LOSS_PREFIX_BYTES = Input.LOSS_PREFIX.getBytes(StandardCharsets.UTF_8);

    private final Input input;
    private final String prefix;
    private final byte[] prefixBytes;
    private final @Nullable Projection projection;

    MarkerConverter(Input input, ConversionRules rules) {
        this.input = input;
        TableDefinition table = rules.table();
        prefix = Objects.requireNonNullElse(rules.layout().marker(), "");
        prefixBytes = prefix.getBytes(StandardCharsets.UTF_8);
        SqlText expression = rules.layout().markerTime();
        try {
            projection = expression == null || table.reference()
                    ? null
                    : rules.expressions()
                            .compileProjection(
                                    SCHEMA,
                                    List.of(new TextExpressions.Target(
                                            expression, table.schema().getType(table.timeColumn()))));
        } catch (AustralisException exception) {
            throw AustralisException.invalid(
                    "marker_time: " + exception.getMessage() + "; it can read marker and filename");
        }
    }

    /** Returns whether the line {@code bytes[from..to)} is a marker. */
    boolean isMarker(byte[] bytes, int from, int to) {
        return startsWith(bytes, from, to, prefixBytes) || isLossReport(bytes, from, to);
    }

    boolean isMarker(TextRecord line) {
        return (!prefix.isEmpty() && line.text().startsWith(prefix)) || isLossReport(line);
    }

    RowChunk convertMarker(TextRecord line) {
        if (isLossReport(line)) {
            String cause = line.text().substring(Input.LOSS_PREFIX.length());
            return RowChunk.createLoss(List.of(new Rejection(input.name(), line.lineNumber(), null, cause, "")));
        }
        Matcher argument = ARGUMENT.matcher(line.text());
        try {
            return RowChunk.createMarker(
                    line,
                    argument.find(prefix.length()) ? computeBoundary(argument.group()) : RowChunk.AFTER_LATEST_ROW);
        } catch (AustralisException exception) {
            String cause = "the marker has no valid time: " + exception.getMessage()
                    + (projection == null ? ", or a marker_time expression" : "");
            return RowChunk.createRejected(
                    List.of(new Rejection(input.name(), line.lineNumber(), null, cause, line.text())));
        }
    }

    boolean isLossReport(byte[] bytes, int from, int to) {
        return mayHaveLossReport() && startsWith(bytes, from, to, LOSS_PREFIX_BYTES);
    }

    private boolean isLossReport(TextRecord line) {
        return mayHaveLossReport() && line.text().startsWith(Input.LOSS_PREFIX);
    }

    private boolean mayHaveLossReport() {
        return input.framing() == Input.Framing.SOCKET || input.framing() == Input.Framing.PIPE;
    }

    private static boolean startsWith(byte[] bytes, int from, int to, byte[] start) {
        int length = start.length;
        return length > 0 && to - from >= length && Arrays.equals(bytes, from, from + length, start, 0, length);
    }

    private long computeBoundary(String argument) {
        if (projection == null) {
            return TimestampParser.parseTimestamp(argument);
        }
        BatchBuilder builder = new BatchBuilder(SCHEMA, 1);
        builder.getColumn(0).appendString(argument);
        builder.getColumn(1).appendString(input.filename());
        builder.endRow(0);
        Projection.Result result = projection.evaluate(builder.build());
        if (!result.failures().isEmpty() || result.batch().getColumn(0).isNull(0)) {
            throw AustralisException.invalid(
                    result.failures().isEmpty()
                            ? "marker_time is NULL"
                            : result.failures().getFirst().cause());
        }
        return Timestamps.fromInstant(Timestamps.toInstant(result.batch().getLongs(0)[0]));
    }
}

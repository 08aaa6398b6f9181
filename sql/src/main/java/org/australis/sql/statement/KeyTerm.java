package org.australis.sql.statement;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType.Kind;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.value.Durations;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * One item of the {@code key} option: {@code band}, {@code dm WITHIN 5} or {@code (ra, dec) WITHIN 1deg}.
 *
 * @param tolerance null if rows must be equal in the column
 */
record KeyTerm(List<Integer> columns, @Nullable KeyTolerance tolerance) {
    private static final Pattern TERM = Pattern.compile("(?is)(.*[\\s)])WITHIN\\s(.*)");
    private static final Pattern LIMIT =
            Pattern.compile("((?:\\d{1,40}(?:\\.\\d{0,40})?|\\.\\d{1,40})(?:e[+-]?\\d{1,2})?) *([a-z]*)");
    private static final Map<String, Integer> UNITS_PER_DEGREE =
            Map.of("deg", 1, "degree", 1, "degrees", 1, "arcmin", 60, "arcsec", 3600);
    private static final Set<Kind> NUMERIC_KINDS = Set.of(Kind.INT, Kind.BIGINT, Kind.DECIMAL, Kind.REAL, Kind.DOUBLE);

    /** Throws INVALID if {@code text} is not a term over the columns of {@code schema}. */
    static KeyTerm parseTerm(String text, Schema schema) {
        Matcher matcher = TERM.matcher(text);
        if (schema.indexOf(text) >= 0 || !matcher.matches()) {
            return new KeyTerm(List.of(resolveColumn(text, schema)), null);
        }
        String names = matcher.group(1).strip();
        String limit = matcher.group(2).strip();
        if (!names.startsWith("(") || !names.endsWith(")")) {
            List<Integer> columns = List.of(resolveColumn(names, schema));
            return new KeyTerm(
                    columns, new KeyTolerance(columns, parseLimit(limit, schema.getField(columns.getFirst()))));
        }
        List<Integer> columns = Arrays.stream(
                        names.substring(1, names.length() - 1).split(",", -1))
                .map(name -> resolveColumn(name.strip(), schema))
                .toList();
        if (columns.size() != 2
                || columns.getFirst().equals(columns.getLast())
                || !columns.stream()
                        .allMatch(column ->
                                NUMERIC_KINDS.contains(schema.getType(column).kind()))) {
            throw AustralisException.invalid("the sky position " + names
                    + " of option key must be two numeric columns in degrees, such as (ra, dec)");
        }
        return new KeyTerm(columns, new KeyTolerance(columns, parseAngle(limit, names)));
    }

    /** Returns a text that {@link #parseTerm} reads back. */
    String formatTerm(Schema schema) {
        Field first = schema.getField(columns.getFirst());
        if (tolerance == null) {
            return first.name();
        }
        String limit = tolerance.limit().toPlainString();
        if (columns.size() == 2) {
            return "(" + first.name() + ", "
                    + schema.getField(columns.getLast()).name() + ") WITHIN " + limit + "deg";
        }
        boolean isDuration =
                first.type().kind() == Kind.TIMESTAMP || first.type().kind() == Kind.INTERVAL;
        return first.name() + " WITHIN "
                + (isDuration ? Durations.formatDuration(tolerance.limit().longValueExact()) : limit);
    }

    private static int resolveColumn(String name, Schema schema) {
        if (schema.indexOf(name) < 0) {
            throw AustralisException.invalid("key column '" + name + "' is not a column of the query's result");
        }
        return schema.indexOf(name);
    }

    private static BigDecimal parseLimit(String text, Field field) {
        Kind kind = field.type().kind();
        if (kind == Kind.TIMESTAMP || kind == Kind.INTERVAL) {
            return BigDecimal.valueOf(Durations.parseDuration(text));
        }
        if (!NUMERIC_KINDS.contains(kind)) {
            throw AustralisException.invalid("key column '" + field.name() + "' has type " + field.type()
                    + "; WITHIN needs a number, TIMESTAMP or INTERVAL");
        }
        Matcher matcher = LIMIT.matcher(text.toLowerCase(Locale.ROOT));
        if (!matcher.matches() || !matcher.group(2).isEmpty()) {
            throw AustralisException.invalid("the tolerance of key column '" + field.name()
                    + "' must be a non-negative number without a unit, but is " + Values.quoteText(text));
        }
        return new BigDecimal(matcher.group(1));
    }

    private static BigDecimal parseAngle(String text, String names) {
        Matcher matcher = LIMIT.matcher(text.toLowerCase(Locale.ROOT));
        Integer unitsPerDegree = matcher.matches() ? UNITS_PER_DEGREE.get(matcher.group(2)) : null;
        if (unitsPerDegree == null) {
            throw AustralisException.invalid("the tolerance of the sky position " + names
                    + " must be a non-negative number and one of deg, arcmin or arcsec, but is "
                    + Values.quoteText(text));
        }
        return new BigDecimal(matcher.group(1)).divide(BigDecimal.valueOf(unitsPerDegree), MathContext.DECIMAL64);
    }
}

package org.australis.sql.parse;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.value.Durations;
import org.australis.sql.syntax.Position;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;

/** Parses interval literals exactly, to nanoseconds. */
public final class IntervalParser {
    private static final List<String> COMPOUND_UNITS = List.of("DAY", "HOUR", "MINUTE", "SECOND");
    private static final List<String> SHORT_UNITS = List.of("MILLISECOND", "MICROSECOND", "NANOSECOND");
    private static final List<String> CALENDAR_UNITS = List.of("MONTH", "QUARTER", "YEAR");
    private static final Pattern NUMBER = Pattern.compile("[0-9.]{1,30}");

    private IntervalParser() {}

    /** Returns the length of a unit of fixed length, such as SECOND or WEEKS. */
    public static long getUnitLength(String unit) {
        String name = toSingular(unit);
        if (name.equals("WEEK")) {
            return 7 * getUnitLength("DAY");
        }
        if (!COMPOUND_UNITS.contains(name) && !SHORT_UNITS.contains(name)) {
            throw AustralisException.invalid(
                    "unit " + unit + " is not supported; use a unit of fixed length, from NANOSECOND to WEEK");
        }
        return Durations.parseDuration("1 " + name);
    }

    /** Parses what follows the keyword INTERVAL: {@code '1.5' SECOND}, {@code '1:30' MINUTE TO SECOND} or {@code '50 ms'}. */
    static long parseInterval(TokenCursor cursor) {
        boolean isNegated = !cursor.acceptTokens("+") && cursor.acceptTokens("-");
        Token value = cursor.peekToken();
        if (value.kind() != Token.Kind.STRING && value.kind() != Token.Kind.NUMBER) {
            throw cursor.createSyntaxError(
                    "a constant such as '5' SECOND (multiply an interval to scale it by a column)");
        }
        cursor.readToken();
        List<String> units = isUnit(cursor.peekToken()) ? readUnits(cursor) : List.of();
        long length = value.position()
                .locateErrors(
                        () -> units.isEmpty() ? Durations.parseSignedDuration(value.text()) : sumFields(value, units));
        return isNegated ? -length : length;
    }

    private static List<String> readUnits(TokenCursor cursor) {
        Position position = cursor.peekToken().position();
        String first = readUnit(cursor);
        if (!cursor.peekToken().matches("TO")) {
            return List.of(first);
        }
        cursor.readToken();
        String last = readUnit(cursor);
        int firstIndex = COMPOUND_UNITS.indexOf(first);
        int lastIndex = COMPOUND_UNITS.indexOf(last);
        if (firstIndex < 0 || lastIndex <= firstIndex) {
            throw position.createError(first + " TO " + last + " is not a range of the units " + COMPOUND_UNITS);
        }
        return COMPOUND_UNITS.subList(firstIndex, lastIndex + 1);
    }

    /** A declared precision, as in SECOND(2, 6), is accepted and has no effect. */
    private static String readUnit(TokenCursor cursor) {
        String unit = toSingular(cursor.readIdentifier("an interval unit").text());
        if (cursor.acceptTokens("(")) {
            do {
                TypeParser.parseInteger(cursor.readValue("a precision"), "the precision", 0, 19);
            } while (cursor.acceptTokens(","));
            cursor.expectToken(")");
        }
        return unit;
    }

    private static long sumFields(Token value, List<String> units) {
        String text = value.text().strip();
        boolean isNegative = text.startsWith("-");
        String[] fields =
                text.substring(isNegative || text.startsWith("+") ? 1 : 0).split("[ :]", -1);
        List<Long> unitLengths =
                units.stream().map(IntervalParser::getUnitLength).toList();
        try {
            if (fields.length != units.size() || !Arrays.stream(fields).allMatch(NUMBER.asMatchPredicate())) {
                throw new NumberFormatException();
            }
            BigDecimal total = BigDecimal.ZERO;
            for (int index = 0; index < fields.length; index++) {
                total = total.add(new BigDecimal(fields[index]).multiply(BigDecimal.valueOf(unitLengths.get(index))));
            }
            return isNegative ? -total.longValueExact() : total.longValueExact();
        } catch (NumberFormatException exception) {
            throw AustralisException.invalid(
                    "interval " + value.formatForMessage() + " must have one number for each of " + units);
        } catch (ArithmeticException exception) {
            throw AustralisException.invalid(
                    "interval " + value.formatForMessage() + " is not a whole number of nanoseconds below 292 years");
        }
    }

    private static boolean isUnit(Token token) {
        String name = toSingular(token.text());
        return token.kind() == Token.Kind.WORD
                && (name.equals("WEEK")
                        || Stream.of(COMPOUND_UNITS, SHORT_UNITS, CALENDAR_UNITS)
                                .anyMatch(units -> units.contains(name)));
    }

    private static String toSingular(String unit) {
        String name = unit.toUpperCase(Locale.ROOT);
        return name.endsWith("S") ? name.substring(0, name.length() - 1) : name;
    }
}

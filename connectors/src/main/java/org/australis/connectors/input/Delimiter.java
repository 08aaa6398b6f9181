package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;

/** Splits a record into fields. Quoting follows RFC 4180. */
public final class Delimiter {
    /** Any run of spaces and tabs. */
    static final Delimiter WHITESPACE = new Delimiter('\0');

    /** What a file without the {@code delimiter} option may use, in order of preference. */
    static final List<Delimiter> CANDIDATES =
            List.of(new Delimiter(','), new Delimiter(';'), new Delimiter('\t'), new Delimiter('|'), WHITESPACE);

    private static final CsvFactory CSV =
            CsvFactory.builder().enable(CsvParser.Feature.TRIM_SPACES).build();

    private final char character;
    private final CsvSchema schema;

    private Delimiter(char character) {
        this.character = character;
        schema = CsvSchema.emptySchema().withColumnSeparator(character);
    }

    static Delimiter parseOption(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "whitespace" -> WHITESPACE;
            case "tab", "\\t" -> new Delimiter('\t');
            default -> {
                if (text.length() != 1 || "\"\r\n\0".contains(text)) {
                    throw AustralisException.invalid("delimiter " + Values.quoteText(text)
                            + " is not valid; expected tab, whitespace or one character other than a quote");
                }
                yield new Delimiter(text.charAt(0));
            }
        };
    }

    /** Returns a space for {@link #WHITESPACE}, the delimiter if it is any other ASCII character, or else 0. */
    byte toAsciiByte() {
        if (character == WHITESPACE.character) {
            return ' ';
        }
        return character == ' ' || character > Byte.MAX_VALUE ? 0 : (byte) character;
    }

    /** Returns the fields, without the spaces around them. Throws INVALID if the quoting is malformed. */
    List<String> splitFields(String text) {
        List<String> fields = new ArrayList<>();
        if (character == WHITESPACE.character) {
            splitAtWhitespace(text, fields);
        } else if (text.indexOf('"') >= 0) {
            splitQuotedFields(text, fields);
        } else {
            for (int start = 0, end; start <= text.length(); start = end + 1) {
                end = text.indexOf(character, start);
                end = end < 0 ? text.length() : end;
                fields.add(text.substring(start, end).trim());
            }
        }
        return fields;
    }

    /** Like {@link #splitFields}, but returns no fields if the quoting is malformed. */
    List<String> splitFieldsIfValid(String text) {
        try {
            return splitFields(text);
        } catch (AustralisException malformedQuoting) {
            return List.of();
        }
    }

    /** Returns whether a line ends inside a quoted field. */
    boolean hasOpenQuote(String line) {
        return hasOddQuoteCount(line)
                && splitFieldsIfValid(line).isEmpty()
                && !splitFieldsIfValid(line + '"').isEmpty();
    }

    static boolean hasOddQuoteCount(String line) {
        boolean odd = false;
        for (int index = line.indexOf('"'); index >= 0; index = line.indexOf('"', index + 1)) {
            odd = !odd;
        }
        return odd;
    }

    /** A quote is special only at the start of a field, so a coordinate may end in one. */
    private static void splitAtWhitespace(String text, List<String> fields) {
        for (int start = 0, end; start < text.length(); start = end + 1) {
            end = start;
            if (text.charAt(start) == '"') {
                // Each iteration reads up to the next quote, and a doubled quote continues the field.
                while (end < text.length() && text.charAt(end) == '"') {
                    end = text.indexOf('"', end + 1) + 1;
                    if (end == 0) {
                        throw createQuotingError(fields, "it has no closing quote");
                    }
                }
                if (end < text.length() && !isSeparator(text.charAt(end))) {
                    throw createQuotingError(fields, "expected whitespace after its closing quote");
                }
                fields.add(text.substring(start + 1, end - 1).replace("\"\"", "\""));
            } else if (!isSeparator(text.charAt(start))) {
                while (end < text.length() && !isSeparator(text.charAt(end))) {
                    end++;
                }
                fields.add(text.substring(start, end));
            }
        }
    }

    private static boolean isSeparator(char next) {
        return " \t\n\r\f".indexOf(next) >= 0;
    }

    private static AustralisException createQuotingError(List<String> precedingFields, String cause) {
        return AustralisException.invalid("field " + (precedingFields.size() + 1) + " has malformed quoting: " + cause);
    }

    private void splitQuotedFields(String text, List<String> fields) {
        try (JsonParser parser = CSV.createParser(text.toCharArray())) {
            parser.setSchema(schema);
            for (JsonToken token; (token = parser.nextToken()) != null; ) {
                if (token.isScalarValue()) {
                    fields.add(parser.getText());
                }
            }
        } catch (JsonProcessingException exception) {
            throw createQuotingError(fields, exception.getOriginalMessage());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public String toString() {
        if (character == WHITESPACE.character) {
            return "whitespace";
        }
        return character == '\t' ? "tab" : "'" + character + "'";
    }
}

package org.australis.sql.statement;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.core.value.TimestampParser;
import org.australis.sql.syntax.Token;
import org.australis.sql.syntax.TokenCursor;
import org.australis.sql.syntax.TypeParser;
import org.jspecify.annotations.Nullable;

/** The {@code WITH (name = value, ...)} clause of a statement. */
final class OptionList {
    /** The one option that may be repeated. Its values are joined with semicolons. */
    static final String SET_OPTION = "set";

    private final Map<String, Token> values = new LinkedHashMap<>();

    private OptionList() {}

    /** Parses the clause if it comes next. */
    static OptionList parseOptions(TokenCursor cursor, List<String> knownNames) {
        return cursor.peekToken(1).matches("(") && cursor.acceptTokens("WITH")
                ? parseList(cursor, knownNames)
                : new OptionList();
    }

    /** Parses the parenthesized list. */
    static OptionList parseList(TokenCursor cursor, List<String> knownNames) {
        OptionList options = new OptionList();

        cursor.expectToken("(");
        do {
            Token name = readName(cursor, knownNames);
            cursor.expectToken("=");
            if (cursor.peekToken(1).kind() == Token.Kind.STRING) {
                cursor.acceptTokens("TIMESTAMP");
            }
            options.addOption(name, cursor.readValue("a value for option " + name.text()));
        } while (cursor.acceptTokens(","));
        cursor.expectToken(")");
        return options;
    }

    static Token readName(TokenCursor cursor, List<String> knownNames) {
        Token name = cursor.readValue("an option name");
        if (!knownNames.contains(name.getLowerCaseText())) {
            throw name.position()
                    .createError("unknown option " + name.formatForMessage() + "; expected one of "
                            + String.join(", ", knownNames));
        }
        return name;
    }

    private void addOption(Token name, Token value) {
        values.merge(name.getLowerCaseText(), value, (first, second) -> {
            if (!name.getLowerCaseText().equals(SET_OPTION)) {
                throw name.position().createError("option " + name.formatForMessage() + " is given twice");
            }
            String joined = first.text() + "; " + second.text();
            return new Token(first.kind(), joined, first.position(), first.startOffset(), second.endOffset());
        });
    }

    @Nullable
    Token findValue(String name) {
        return values.get(name);
    }

    @Nullable
    String findText(String name) {
        Token value = values.get(name);
        return value == null ? null : value.text();
    }

    /** Returns the text of each option by name. */
    Map<String, String> getTexts() {
        Map<String, String> texts = new TreeMap<>();
        values.forEach((name, value) -> texts.put(name, value.text()));

        return texts;
    }

    int getInteger(String name, int defaultValue, int maximum) {
        Token value = values.get(name);
        return value == null ? defaultValue : TypeParser.parseInteger(value, "option " + name, 1, maximum);
    }

    boolean getBoolean(String name) {
        return getChoice(name, List.of(false, true));
    }

    /** Returns the choice whose text is the option's value, or the first choice if the option is absent. */
    <T> T getChoice(String name, List<T> choices) {
        Token value = values.get(name);
        if (value == null) {
            return choices.getFirst();
        }
        List<String> names = choices.stream()
                .map(choice -> choice.toString().toLowerCase(Locale.ROOT))
                .toList();
        if (!names.contains(value.getLowerCaseText())) {
            throw value.position()
                    .createError("option " + name + " must be one of " + String.join(", ", names) + ", but is "
                            + value.formatForMessage());
        }
        return choices.get(names.indexOf(value.getLowerCaseText()));
    }

    /** Returns a comma-separated list without duplicates. A comma in parentheses does not separate items. */
    List<String> getList(String name) {
        Token value = values.get(name);
        if (value == null) {
            return List.of();
        }
        List<String> items = Arrays.stream(value.text().split(",(?![^(),]*\\))", -1))
                .map(String::strip)
                .toList();
        if (items.contains("") || new HashSet<>(items).size() < items.size()) {
            throw value.position()
                    .createError("option " + name + " must be a comma-separated list of distinct names, but is "
                            + value.formatForMessage());
        }
        return items;
    }

    long getDuration(String name, long defaultValue, long maximum) {
        Token value = values.get(name);
        if (value == null) {
            return defaultValue;
        }
        long duration = value.position().locateErrors(() -> Durations.parseDuration(value.text()));
        if (duration == 0 || duration > maximum) {
            String limit = duration == 0 ? "positive" : "at most " + Durations.formatDuration(maximum);
            throw value.position()
                    .createError("option " + name + " must be " + limit + ", but is " + value.formatForMessage());
        }
        return duration;
    }

    /** Returns {@code Timestamps.END} if the option is absent or {@code unlimited}. */
    long getLimit(String name) {
        return "unlimited".equalsIgnoreCase(findText(name))
                ? Timestamps.END
                : getDuration(name, Timestamps.END, Timestamps.END);
    }

    /** Accepts every time that the reply of a replacement can name. */
    OptionalLong findTimestamp(String name) {
        Token value = values.get(name);
        if (value == null) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(
                value.getLowerCaseText().equals(Timestamps.format(Timestamps.BEGINNING))
                        ? Timestamps.BEGINNING
                        : value.position().locateErrors(() -> TimestampParser.parseTimestamp(value.text())));
    }

    StartOption getStart() {
        Token value = values.get("start");
        if (value == null || value.getLowerCaseText().equals("latest")) {
            return new StartOption.Latest();
        }
        if (value.getLowerCaseText().equals("earliest")) {
            return new StartOption.Earliest();
        }
        try {
            return new StartOption.At(TimestampParser.parseTimestamp(value.text()));
        } catch (AustralisException exception) {
            throw value.position()
                    .createError("option start must be earliest, latest or a timestamp: " + exception.getMessage());
        }
    }
}

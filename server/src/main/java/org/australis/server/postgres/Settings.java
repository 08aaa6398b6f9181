package org.australis.server.postgres;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** The settings of PostgreSQL that clients read. They are equal in all sessions. */
final class Settings {
    static final String SERVER_VERSION = "14.0";

    /** Sent at the start of a session. */
    static final Map<String, String> REPORTED_VALUES = Map.of(
            "server_version",
            SERVER_VERSION,
            "server_encoding",
            "UTF8",
            "client_encoding",
            "UTF8",
            "DateStyle",
            "ISO, YMD",
            "IntervalStyle",
            "postgres",
            "TimeZone",
            "UTC",
            "integer_datetimes",
            "on",
            "standard_conforming_strings",
            "on");

    private static final Map<String, String> OTHER_VALUES = Map.of(
            "server_version_num",
            "140000",
            "transaction_isolation",
            "read committed",
            "default_transaction_isolation",
            "read committed",
            "search_path",
            "public",
            "max_identifier_length",
            "128");

    private static final String ISOLATION_LEVELS = "read (un)?committed|default";
    /** The settings whose value would change a result, and the spellings of their only value. */
    private static final Map<String, String> FIXED_SPELLINGS = Map.of(
            "timezone",
            "(etc/)?(utc|gmt)|default|local",
            "client_encoding",
            "utf-?8|unicode|default",
            "standard_conforming_strings",
            "on|true|default",
            "transaction_isolation",
            ISOLATION_LEVELS,
            "default_transaction_isolation",
            ISOLATION_LEVELS);

    /** One setting in the start-up parameter {@code options}. A backslash escapes a space. */
    private static final Pattern OPTION = Pattern.compile("(?:-c\\s*|--)([\\w.-]++)=((?:\\\\.|\\S)*+)");

    private Settings() {}

    static boolean isFixed(String name) {
        return FIXED_SPELLINGS.containsKey(name);
    }

    /** Refuses another value of a fixed setting. {@code name} is in lower case. */
    static void requireSupportedValue(String name, String value) {
        String spellings = FIXED_SPELLINGS.get(name);
        if (spellings != null && !value.toLowerCase(Locale.ROOT).matches(spellings)) {
            throw PostgresException.createUnsupportedError(
                    name + " is always " + findValue(name) + ", and cannot be " + Values.quoteText(value));
        }
    }

    /** Returns {@code defaultValue} for the text DEFAULT. */
    static boolean parseBoolean(String name, String value, boolean defaultValue) {
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "on", "true", "t", "yes", "1" -> true;
            case "off", "false", "f", "no", "0" -> false;
            case "default" -> defaultValue;
            default ->
                throw AustralisException.invalid(name + " is " + Values.quoteText(value) + "; expected on or off");
        };
    }

    /**
     * Checks the settings that a user has put into the start-up message, and returns whether they make transactions read-only. Drivers add
     * the {@code TimeZone} and {@code client_encoding} of their machine unasked, and adopt the reported values. libpq sends PGTZ as {@code timezone}.
     */
    static boolean checkStartupParameters(Map<String, String> parameters) {
        Map<String, String> values = new HashMap<>();
        parameters.forEach((name, value) -> {
            if (!name.equals("TimeZone") && !name.equals("client_encoding")) {
                values.put(name.toLowerCase(Locale.ROOT), value);
            }
        });
        OPTION.matcher(values.getOrDefault("options", ""))
                .results()
                .forEach(option -> values.put(
                        option.group(1).toLowerCase(Locale.ROOT).replace('-', '_'),
                        option.group(2).replace("\\", "")));
        values.forEach(Settings::requireSupportedValue);
        String name = "default_transaction_read_only";
        return parseBoolean(name, values.getOrDefault(name, "off"), false);
    }

    static @Nullable String findValue(String name) {
        return Stream.of(REPORTED_VALUES, OTHER_VALUES)
                .flatMap(values -> values.entrySet().stream())
                .filter(entry -> entry.getKey().equalsIgnoreCase(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }
}

package org.australis.server.postgres;

import java.util.Map;
import java.util.stream.Stream;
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
            "transaction_read_only",
            "off",
            "search_path",
            "public",
            "max_identifier_length",
            "128");

    private Settings() {}

    static @Nullable String findValue(String name) {
        return Stream.of(REPORTED_VALUES, OTHER_VALUES)
                .flatMap(values -> values.entrySet().stream())
                .filter(entry -> entry.getKey().equalsIgnoreCase(name))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }
}

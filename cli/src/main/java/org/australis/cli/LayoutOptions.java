package org.australis.cli;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that override the layout options of a table, as a mixin. */
final class LayoutOptions {
    @Option(
            names = "--delimiter",
            paramLabel = "CHARACTER|tab|whitespace",
            description = "Default: that of the header.")
    @Nullable
    String delimiter;

    @Option(
            names = "--columns",
            paramLabel = "a,_,b",
            description = "Field names for a file with no header. _ skips a field.")
    @Nullable
    String columns;

    @Option(names = "--null", paramLabel = "TEXT", description = "The null marker. An empty field is always NULL.")
    @Nullable
    String nullMarker;

    @Option(names = "--comment", paramLabel = "TEXT", description = "The prefix of comment lines.")
    @Nullable
    String commentPrefix;

    @Option(
            names = "--set",
            paramLabel = "COLUMN=EXPRESSION",
            description = "Compute a column by SQL over the fields, as text, and filename.")
    List<String> assignments = new ArrayList<>();

    @Option(
            names = "--marker",
            paramLabel = "PREFIX",
            description = "The prefix of end-of-block lines. The time after it is a boundary.")
    @Nullable
    String marker;

    @Option(
            names = "--marker-time",
            paramLabel = "EXPRESSION",
            description = "Compute that boundary by SQL over marker, the text after the prefix, and filename.")
    @Nullable
    String markerTime;

    Map<String, String> collectLayoutOptions() {
        Map<String, String> options = new HashMap<>();
        options.computeIfAbsent("delimiter", _ -> delimiter);
        options.computeIfAbsent("columns", _ -> columns);
        options.computeIfAbsent("null", _ -> nullMarker);
        options.computeIfAbsent("comment", _ -> commentPrefix);
        options.computeIfAbsent("set", _ -> assignments.isEmpty() ? null : String.join("; ", assignments));
        options.computeIfAbsent("marker", _ -> marker);
        options.computeIfAbsent("marker_time", _ -> markerTime);
        return options;
    }
}

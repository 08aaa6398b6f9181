package org.australis.cli;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import org.australis.client.AustralisClient;
import org.australis.client.lifecycle.AlertOptions;
import org.australis.connectors.export.StableRecord;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code subscribe} for the alert lifecycle, as a mixin. */
final class ChangeOptions {
    private static final Duration FRONTIER_TIMEOUT = Duration.ofSeconds(30);

    @Option(names = "--changes", description = "Print each alert's lifecycle: new, updated, confirmed and withdrawn.")
    boolean changes;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "Keep the lifecycle in FILE, and resume from it. Implies --changes.")
    @Nullable
    Path stateFile;

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description =
                    "Run a shell command for each new alert, at most once per id, with the alert's JSON on"
                            + " standard input. Implies --changes. The default --state is then a file in the cluster directory.")
    @Nullable
    String command;

    @Option(
            names = "--max-age",
            paramLabel = "DURATION",
            converter = Converters.DurationConverter.class,
            description =
                    "Skip --exec for an alert whose result time is more than DURATION before this machine's clock.")
    @Nullable
    Duration maxAge;

    @Mixin
    AlertTimingOptions timing = new AlertTimingOptions();

    boolean isEnabled() {
        return changes || stateFile != null || command != null || timing.isSpecified();
    }

    /** Returns the default state file for the command or URL {@code target}. */
    static Path resolveStateFile(Path clusterDirectory, String query, String target) {
        String identity = query.toLowerCase(Locale.ROOT) + "\n" + target;
        return clusterDirectory
                .resolve("alerts")
                .resolve(UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)) + ".state");
    }

    /**
     * Returns the first result time of a trigger. Without {@code from} and a stored position, that is the present end of the
     * stable record, since a trigger must not act on old alerts.
     */
    static long resolveTriggerStart(
            AustralisClient client, String query, @Nullable Long from, Path stateFile, PrintWriter errors) {
        if (from != null || stateFile.toFile().length() > 0) {
            return Objects.requireNonNullElse(from, Timestamps.BEGINNING);
        }
        long frontier = new StableRecord(client, query, FRONTIER_TIMEOUT)
                .fetchFrontier(null)
                .time();
        if (frontier != Timestamps.BEGINNING) {
            errors.println(query + ": starting at the record's frontier, " + Timestamps.format(frontier)
                    + "; --from would include earlier alerts");
        }
        return frontier;
    }

    AlertOptions createAlertOptions(
            AustralisClient client,
            Path clusterDirectory,
            String query,
            @Nullable Long declaredFrom,
            long until,
            PrintWriter errors) {
        Path file = stateFile;
        long from = Objects.requireNonNullElse(declaredFrom, Timestamps.BEGINNING);
        if (command != null) {
            // Without a state file, a restart would skip or repeat alerts.
            file = file != null ? file : resolveStateFile(clusterDirectory, query, command);
            from = Math.min(until, resolveTriggerStart(client, query, declaredFrom, file, errors));
        }
        return new AlertOptions(from, until, timing.findWithdrawalDelayNanos(), timing.findIdRetentionNanos(), file);
    }
}

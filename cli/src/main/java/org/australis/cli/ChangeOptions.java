package org.australis.cli;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.UUID;
import org.australis.client.lifecycle.AlertOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code subscribe} for the alert lifecycle, as a mixin. */
final class ChangeOptions {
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

    AlertOptions createAlertOptions(Path clusterDirectory, String query, long from, long until) {
        Path file = stateFile;
        if (file == null && command != null) {
            // Without a state file, a restart would run the command again for the whole record.
            file = resolveStateFile(clusterDirectory, query, command);
        }
        return new AlertOptions(from, until, timing.findWithdrawalDelayNanos(), timing.findIdRetentionNanos(), file);
    }
}

package org.australis.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;

/**
 * The alerts whose {@code --exec} command could not start a program, as one file of JSON each in {@code STATE.pending}. The command's
 * own shell writes the file, since the command can outlive the subscriber.
 */
final class PendingTriggers {
    /** An alert and the standard input of its command, without the line terminator. */
    record Trigger(String alertId, Instant time, String json) {}

    /** The extension of a file. */
    enum State {
        PENDING("v1.json"),
        /** The command may have started. */
        STARTING("v1.starting");

        private final String extension;

        State(String extension) {
            this.extension = extension;
        }
    }

    private final Path directory;

    PendingTriggers(Path stateFile) throws IOException {
        directory =
                Path.of((Files.exists(stateFile) ? stateFile.toRealPath() : stateFile.toAbsolutePath()) + ".pending");
    }

    /** Returns the triggers in {@code state}, oldest first. */
    List<Trigger> listTriggers(State state) throws IOException {
        List<Trigger> triggers = new ArrayList<>();
        if (Files.notExists(directory)) {
            return triggers;
        }
        try (var files = Files.newDirectoryStream(directory, "*." + state.extension)) {
            for (Path file : files) {
                JsonNode change = Json.decode(Files.readAllBytes(file), JsonNode.class);
                triggers.add(new Trigger(
                        change.path("id").asText(),
                        Instant.parse(change.path("time").asText()),
                        Files.readString(file).strip()));
            }
        }
        triggers.sort(Comparator.comparing(Trigger::time).thenComparing(Trigger::alertId));
        return triggers;
    }

    Path resolveFile(Trigger trigger, State state) {
        return directory.resolve(trigger.alertId() + "." + state.extension);
    }

    /** Durably excludes a second start of the command. */
    void beginStart(Trigger trigger) throws IOException {
        Directories.moveDurably(resolveFile(trigger, State.PENDING), resolveFile(trigger, State.STARTING));
    }

    void deleteTrigger(Trigger trigger, State state) throws IOException {
        Files.delete(resolveFile(trigger, state));
    }
}

package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class ExportDurabilityTest extends SingleNodeFixture {
    @Test
    void theFileIsSyncedUnderItsTemporaryNameAndSoIsTheDirectory() throws IOException {
        createTable("synced", 1);
        runCommand("ingest", "synced", writeFile("1,1,10"), "--close").assertSuccess();
        Path outputDirectory = Files.createDirectory(directory.resolve("output"));
        Path eventFile = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            runCommand(
                            "export",
                            "synced_rows",
                            "--until",
                            formatTime(2),
                            "--output",
                            outputDirectory.resolve("rows.csv"))
                    .assertSuccess();
            recording.dump(eventFile);
        }
        assertThat(RecordingFile.readAllEvents(eventFile))
                .map(event -> String.valueOf(event.getString("path")))
                .contains(outputDirectory.toString())
                .anyMatch(path -> path.startsWith(outputDirectory + "/.incomplete"));
    }
}

package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunDirectoryTest {
    @Test
    void aDeletionSyncsTheDirectoryAndCanBeRepeated(@TempDir Path root) throws IOException {
        RunDirectory directory = RunDirectory.selectNew(root, "t");
        directory.storeTableCreationTime(0);
        directory.addStreams(List.of("1"));
        Path eventFile = root.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            directory.deleteFiles();
            recording.dump(eventFile);
        }
        assertThat(RecordingFile.readAllEvents(eventFile))
                .map(event -> String.valueOf(event.getString("path")))
                .contains(directory.path().toString());
        assertThat(directory.path()).doesNotExist();
        directory.deleteFiles();
    }
}

package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoriesTest {
    @Test
    void theParentOfEachNewDirectoryIsSynced(@TempDir Path root) throws IOException {
        Path eventFile = root.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            Directories.createPrivate(root.resolve("spool/table"));
            recording.dump(eventFile);
        }
        assertThat(RecordingFile.readAllEvents(eventFile))
                .map(event -> event.getString("path"))
                .contains(root.toString(), root.resolve("spool").toString());
    }
}

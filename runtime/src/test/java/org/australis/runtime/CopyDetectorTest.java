package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.australis.core.storage.RestoreMarkers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyDetectorTest {
    @TempDir
    Path root;

    @Test
    void restartAndRenamingAddNoMarker() throws IOException {
        CopyDetector.recordCopy(root.resolve("original"));
        CopyDetector.recordCopy(root.resolve("original"));
        Path renamed = Files.move(root.resolve("original"), root.resolve("renamed"));
        CopyDetector.recordCopy(renamed);

        assertThat(renamed.resolve(RestoreMarkers.DIRECTORY)).isEmptyDirectory();
    }

    @Test
    void failedCheckPreventsTheStart() throws IOException {
        Files.createFile(root.resolve("identity"));

        assertThatThrownBy(() -> CopyDetector.recordCopy(root)).hasMessageContaining("cannot check whether");
    }

    @Test
    void copyAddsOneMarker() throws IOException {
        Path original = root.resolve("original");
        Path copy = root.resolve("copy");
        CopyDetector.recordCopy(original);
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(original.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        CopyDetector.recordCopy(copy);
        CopyDetector.recordCopy(copy);

        assertThat(copy.resolve(RestoreMarkers.DIRECTORY).toFile().list()).hasSize(1);
    }
}

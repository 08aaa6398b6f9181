package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryDirectoryTest {
    @Test
    void deletesTheDirectoriesOfKilledClientsOnly(@TempDir Path parent) throws IOException {
        Path unrelated = Files.createDirectory(parent.resolve("australis-client-notes"));
        try (TemporaryDirectory running = TemporaryDirectory.create(parent)) {
            TemporaryDirectory killed = TemporaryDirectory.create(parent);
            Files.writeString(killed.path().resolve("spool"), "rows");
            killed.lock().close();
            for (Path path : List.of(unrelated, running.path(), killed.path())) {
                Files.setLastModifiedTime(path, FileTime.fromMillis(0));
            }

            TemporaryDirectory.create(parent).close();

            assertThat(parent.toFile().listFiles())
                    .containsExactlyInAnyOrder(
                            unrelated.toFile(), running.path().toFile());
        }
    }
}

package org.australis.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
    @Test
    void firstVersionIsReadWithoutLogEnds(@TempDir Path directory) throws IOException {
        String body = """
                {"time":1,"catalog_id":2,"restored_catalog_id":3,"regions_by_node":{},"paused_streams":[],
                "catalog":{"path":"catalog","size":0,"version":"","block_hashes":[]},"files":[]}""";
        Files.writeString(
                directory.resolve(Manifest.FILE_NAME),
                "australis-backup 1 " + BlockStore.computeHash(body.getBytes(StandardCharsets.UTF_8)) + "\n" + body);

        Manifest manifest = Manifest.readManifest(directory);

        assertThat(manifest.restoredCatalogId()).isEqualTo(3);
        assertThat(manifest.logEnds()).isEmpty();
    }
}

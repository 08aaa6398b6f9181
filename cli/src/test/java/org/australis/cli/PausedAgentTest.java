package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's process holds the lock of the table's boundary file, as a paused agent of an earlier release does. */
@Timeout(60)
class PausedAgentTest extends SingleNodeFixture {
    @Test
    void pausedAgentDoesNotBlockTheAgentOfAnotherStream() throws Exception {
        createTable("paused", 1, 2);
        runCommand("ingest", "paused", writeFile("1,1,10")).assertSuccess();

        Path lockFile;
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(directory.resolve("boundaries"), "*.streams.lock")) {
            lockFile = Path.of(paths.iterator().next().toString().replace("streams.lock", "v1.json.lock"));
        }
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock();
                CommandProcess agent = startCommand("ingest", "paused", writeFile("1,2,20"))) {
            assertThat(agent.waitForExit()).isZero();
        }
    }
}

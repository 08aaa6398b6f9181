package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The test's process holds the lock of the boundary file, as an agent does that is paused during an update. */
@Timeout(60)
class PausedAgentTest extends SingleNodeFixture {
    @Test
    @ExpectedToFail(value = "N214", withExceptions = AssertionError.class)
    void pausedAgentDoesNotBlockTheAgentOfAnotherStream() throws Exception {
        createTable("paused", 1, 2);
        runCommand("ingest", "paused", writeFile("1,1,10")).assertSuccess();

        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                DirectoryStream<Path> lockFiles =
                        Files.newDirectoryStream(directory.resolve("boundaries"), "*.json.lock");
                FileChannel channel = FileChannel.open(lockFiles.iterator().next(), StandardOpenOption.WRITE);
                FileLock _ = channel.lock();
                CommandProcess agent = startCommand("ingest", "paused", writeFile("1,2,20"))) {
            assertThat(executor.submit(agent::waitForExit))
                    .succeedsWithin(Duration.ofSeconds(10))
                    .isEqualTo(0);
        }
    }
}

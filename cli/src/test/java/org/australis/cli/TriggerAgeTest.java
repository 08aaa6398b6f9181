package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(90)
class TriggerAgeTest extends SingleNodeFixture {
    /** Each command outlasts {@code --max-age}, and 16 run at once. */
    @Test
    void anAlertThatExpiresWhileItWaitsForACommandIsSkipped() throws Exception {
        createTable("aged", 1);
        Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        String input = IntStream.range(0, 17)
                .mapToObj(index -> time + ",1," + index + "\n")
                .collect(Collectors.joining("", "ts,id,n\n", ""));
        runWithInput(input, "ingest", "aged", "--close").assertSuccess();
        Path startLog = Files.createFile(directory.resolve("starts"));

        CommandResult result = runCommand(
                "subscribe",
                "aged_rows",
                "--state",
                directory.resolve("aged.state"),
                "--max-age=6s",
                "--from=beginning",
                "--exec",
                "echo >> " + startLog + "; sleep 7");

        assertThat(result.assertSuccess().errors()).contains("older than --max-age");
        assertThat(Files.readAllLines(startLog)).hasSizeLessThan(17);
    }
}

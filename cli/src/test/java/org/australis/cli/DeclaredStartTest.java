package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code --from boundary} declares nothing about files that get the followed path after the command has started. */
@Timeout(90)
class DeclaredStartTest extends SingleNodeFixture {
    @Test
    void aFileThatAWaitingAgentMissesLeavesAHole() throws Exception {
        assertMissedFileLeavesHole("undeclared");
    }

    @Test
    void aFileThatAWaitingAgentMissesLeavesAHoleDespiteFromBoundary() throws Exception {
        assertMissedFileLeavesHole("declared", "--from=boundary");
    }

    private static void assertMissedFileLeavesHole(String table, String... options) throws Exception {
        createTable(table, 1);
        runCommand("ingest", table, writeFile("1,1,10")).assertSuccess();
        Path file = directory.resolve(table + ".csv");
        Object[] arguments = Stream.concat(Stream.of("ingest", table, file, "--follow"), Arrays.stream(options))
                .toArray();
        try (CommandProcess agent = startCommand(arguments)) {
            agent.waitForOutput("does not exist; waiting");
            agent.sendSignal("STOP");
            Files.move(Files.writeString(file, formatRows("3,1,30")), Path.of(file + ".1"));
            Files.writeString(file, formatRows("5,1,50", "7,1,70", "9,1,90"));
            agent.sendSignal("CONT");
            agent.waitForOutput("acknowledged [1-9]; boundary " + formatTime(8));
            assertThat(listStatuses(table).getFirst().listHoles()).hasSize(1);
        }
    }
}

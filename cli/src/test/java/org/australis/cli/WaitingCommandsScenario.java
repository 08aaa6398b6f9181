package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Starts one command per file, in the order of their rows, during outages of the node. The seed selects their streams and which of them are stopped when it returns. */
final class WaitingCommandsScenario implements AutoCloseable {
    private static final int OUTAGE_COUNT = 2;

    private final String table;
    private final SplittableRandom random;
    private final NodeOutage outage = new NodeOutage();
    private final List<CommandProcess> commands = new ArrayList<>();
    private final List<String> expectedRows = new ArrayList<>();

    WaitingCommandsScenario(String table, long seed) {
        this.table = table;
        random = new SplittableRandom(seed);
    }

    void runAndCheck() throws Exception {
        SingleNodeFixture.createTable(table, 1, 2);
        for (int index = 0; index < OUTAGE_COUNT; index++) {
            runOutage();
        }
        SingleNodeFixture.runWithInput("", "ingest", table, "--all-streams", "--close")
                .assertSuccess();
        assertThat(SingleNodeFixture.readRecord(table).split(" ")).containsExactlyElementsOf(expectedRows);
    }

    @Override
    public void close() throws IOException {
        commands.forEach(CommandProcess::close);
        outage.startNode();
    }

    private void runOutage() throws Exception {
        outage.stopNode();
        for (int count = 2 + random.nextInt(3); count > 0; count--) {
            CommandProcess command = SingleNodeFixture.startCommand("ingest", table, writeNextFile());
            commands.add(command);
            while (countQueuedCommands() < commands.size()
                    && !command.readOutput().contains("retrying")) {
                command.requireNoFailure();
                Thread.sleep(20);
            }
            if (random.nextBoolean()) {
                command.sendSignal("STOP");
            }
        }
        outage.startNode();
        while (commands.stream().anyMatch(CommandProcess::isAlive)) {
            Thread.sleep(random.nextInt(1000));
            commands.get(random.nextInt(commands.size())).sendSignal("CONT");
        }
        for (CommandProcess command : commands) {
            command.requireNoFailure();
        }
        commands.clear();
    }

    /** The queue shows a start long before the first message does. */
    private long countQueuedCommands() {
        File[] entries = SingleNodeFixture.directory
                .resolve("boundaries")
                .toFile()
                .listFiles((parent, name) ->
                        name.startsWith(table + ".queue.entry-") && new File(parent, name + "/v1.json").exists());
        return entries == null ? 0 : entries.length;
    }

    private Path writeNextFile() throws IOException {
        StringBuilder text = new StringBuilder("ts,id,n\n");
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            int stream = 1 + random.nextInt(2);
            int number = expectedRows.size();
            text.append(SingleNodeFixture.formatTime(number) + "," + stream + "," + number + "\n");
            expectedRows.add(stream + "," + (10 + stream) + "," + number);
        }
        return Files.writeString(Files.createTempFile(SingleNodeFixture.directory, table, ".csv"), text);
    }
}

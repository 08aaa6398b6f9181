package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SingleNodeFixture.runCommand;
import static org.australis.cli.SingleNodeFixture.runWithInput;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;

/**
 * Writes rows of two streams to one input, between faults. The seed selects the options, the rows and the faults, while
 * their timing relative to the agents is that of the operating system. An agent that exits is restarted.
 */
final class AgentFaultScenario implements AutoCloseable {
    private static final int STEP_COUNT = 20;
    private static final int MAX_DELAY_MILLIS = 2400;
    private static final int MAX_LAG_MILLIS = 700;
    private static final String EXPECTED_ERRORS =
            "was truncated or rewritten|cannot listen|created again|no longer has the records|topic '\\w+' does not exist";
    private static final String BAD_ROW_ERRORS = "column 'n'|the row is late|is sending to stream";

    private enum Boundary {
        DISORDER,
        MARKER,
        CLOCK
    }

    private enum Step {
        KILL_AGENT,
        OVERLAP_AGENTS,
        PAUSE_AGENT,
        STOP_NODE,
        PAUSE_STREAM,
        WRITE_BAD_ROW,
        INTERRUPT_PRODUCER,
        REMOVE_LINES,
        HEAL
    }

    private final String table;
    private final AgentInput input;
    private final SplittableRandom faultRandom;
    private final SplittableRandom rowRandom;
    private final Boundary boundary;
    private final boolean namesStreams;
    private final Path spoolRoot = SingleNodeFixture.directory.resolve("spool");
    private final Path rejectsFile;
    private final RowAudit audit = new RowAudit();
    private final List<CommandProcess> agents = new ArrayList<>();
    private final List<String> readableTags = new ArrayList<>();
    private final List<ServerSocket> portReservations = new ArrayList<>();
    private final StringBuilder trace = new StringBuilder();
    private boolean skipsBadRows;
    private final boolean abandonsGaps;
    private boolean mayHaveGap;
    private boolean isNodeStopped;
    private boolean isStreamPaused;
    private long latestMillis = Instant.parse(SingleNodeFixture.formatTime(0)).toEpochMilli();
    private long markerMillis;

    AgentFaultScenario(String table, AgentInput input, long seed) {
        this.table = table;
        this.input = input;
        faultRandom = new SplittableRandom(seed);
        rowRandom = faultRandom.split();
        boundary = Boundary.values()[faultRandom.nextInt(Boundary.values().length)];
        namesStreams = faultRandom.nextBoolean();
        skipsBadRows = faultRandom.nextBoolean() || boundary == Boundary.CLOCK;
        abandonsGaps = faultRandom.nextBoolean();
        mayHaveGap = !input.isReplayable();
        rejectsFile = SingleNodeFixture.directory.resolve(table + ".rejects");
    }

    /** With {@code startsInOutage}, the first agent gets a backlog before it reaches the cluster. */
    void runAndCheck(boolean startsInOutage) throws Exception {
        executeSql("""
                CREATE TABLE %1$s (ts TIMESTAMP(6), id INT NOT NULL, n INT, tag VARCHAR) WITH (stream_column = 'id');
                CREATE STREAM '1' INTO %1$s; CREATE STREAM '2' INTO %1$s;
                CREATE QUERY %1$s_rows WITH (replicas = 1) AS SELECT tag FROM %1$s""".formatted(table));
        if (startsInOutage) {
            runStep(Step.STOP_NODE);
        }
        // The first input of a stream has no predecessor, so a sender must not lose rows before it.
        startAgent();
        agents.getFirst().waitForOutput(input.isReplayable() ? "" : "listening on|rows read|retrying");
        if (startsInOutage) {
            writeRows(40, true);
        }
        runStep(Step.HEAL);
        for (int index = 0; index < STEP_COUNT; index++) {
            writeRows(1 + faultRandom.nextInt(12), true);
            Thread.sleep(faultRandom.nextInt(MAX_DELAY_MILLIS >> (2 * faultRandom.nextInt(4))));
            runStep(Step.values()[faultRandom.nextInt(Step.values().length)]);
            superviseAgents();
        }
        runStep(Step.HEAL);
        // Every gap has ended, so each of these rows is in the record, unless the clock makes it late.
        int firstHealthyIndex = readableTags.size();
        writeRows(12, true);
        List<String> healthyTags = List.copyOf(readableTags.subList(firstHealthyIndex, readableTags.size()));
        audit.requireTags(healthyTags);
        audit.endRequiredRows();
        runStep(Step.HEAL);
        killAllAgents();
        trace.append(runWithInput("", "ingest", table, "--all-streams", "--close", "--rejects=" + rejectsFile)
                .assertSuccess()
                .errors());
        List<String> storedTags = readStoredTags();
        trace.append("stored: " + storedTags + "\n");
        List<StreamStatus> statuses = SingleNodeFixture.listStatuses(table);
        trace.append(statuses + "\n" + RowAudit.readText(rejectsFile));
        if (!mayHaveGap) {
            assertThat(statuses)
                    .as("input that can always be resumed")
                    .allMatch(status -> status.listHoles().isEmpty()
                            && (status.name().equals("2")
                                    || status.abandonedSpans().isEmpty()));
        }
        statuses.stream()
                .filter(status -> !status.listHoles().isEmpty())
                .forEach(status -> executeSql("ALTER STREAM '" + status.name() + "' INTO " + table + " CLOSE"));
        List<String> recordTags = RowAudit.findTags(SingleNodeFixture.readRecord(table));
        List<String> loggedTags = RowAudit.readTags(rejectsFile);
        assertThat(healthyTags)
                .as("rows without a fault")
                .allMatch(tag -> recordTags.contains(tag)
                        || (boundary == Boundary.CLOCK && (loggedTags.contains(tag) || audit.wasWrittenLate(tag))));
        if (boundary != Boundary.CLOCK) {
            assertThat(RowAudit.readText(rejectsFile)).doesNotContain("the row is late");
        }
        audit.assertExactlyOnce(recordTags, storedTags, RowAudit.readTags(rejectsFile), statuses);
    }

    /** Returns the steps, the rows and the output of the ended agents. */
    String getTrace() {
        return trace.toString();
    }

    @Override
    public void close() throws IOException {
        killAllAgents();
        startNode();
        input.close();
    }

    private void runStep(Step step) throws Exception {
        int agentIndex = faultRandom.nextInt(2) % Math.max(1, agents.size());
        trace.append(Instant.now() + " " + step + ", agent index " + agentIndex + "\n");
        switch (step) {
            case KILL_AGENT -> killAgent(agents.get(agentIndex));
            case OVERLAP_AGENTS -> {
                if (agents.size() > 1) {
                    killAgent(agents.getFirst());
                }
                startAgent();
            }
            case PAUSE_AGENT -> agents.get(agentIndex).sendSignal("STOP");
            case STOP_NODE -> stopNode();
            case PAUSE_STREAM -> {
                if (!isNodeStopped && !isStreamPaused) {
                    executeSql("ALTER STREAM '2' INTO " + table + " PAUSE");
                    isStreamPaused = true;
                }
            }
            case WRITE_BAD_ROW -> writeRows(1, false);
            case INTERRUPT_PRODUCER -> {
                if (input.interruptProducer()) {
                    mayHaveGap = true;
                    readableTags.clear();
                }
            }
            case REMOVE_LINES -> {
                if (input.removeLines()) {
                    readableTags.clear();
                    mayHaveGap = true;
                }
            }
            case HEAL -> healAndWaitForRecord();
        }
    }

    /** Ends all faults, and writes further rows until each stream is committed beyond the earlier ones. Without a hole, their output must be stable. */
    private void healAndWaitForRecord() throws Exception {
        if (input.isReplayable()) {
            audit.requireTags(readableTags);
        }
        startNode();
        if (agents.size() > 1) {
            killAgent(agents.getFirst());
        }
        for (CommandProcess agent : agents) {
            agent.sendSignal("CONT");
        }
        if (isStreamPaused) {
            executeSql("ALTER STREAM '2' INTO " + table + " RESUME");
            isStreamPaused = false;
        }
        Instant until = Instant.ofEpochMilli(
                Math.max(latestMillis, boundary == Boundary.CLOCK ? System.currentTimeMillis() : 0) + 1);
        while (!hasCaughtUp(until)) {
            superviseAgents();
            writeRows(2, true);
            Thread.sleep(100);
        }
        if (SingleNodeFixture.listStatuses(table).stream()
                .allMatch(status -> status.committedFrontier() >= Timestamps.fromInstant(until))) {
            runCommand("subscribe", table + "_rows", "--stable-only", "--until", until)
                    .assertSuccess();
        }
    }

    /** Live segments overtake a backlog, whose span is a hole until the agent has sent it. */
    private boolean hasCaughtUp(Instant until) throws IOException {
        List<StreamStatus> statuses = SingleNodeFixture.listStatuses(table);
        List<String> fileTags = readStoredTags();
        fileTags.addAll(RowAudit.readTags(rejectsFile));
        return statuses.stream()
                .allMatch(status -> status.findLastBoundary() >= Timestamps.fromInstant(until)
                        && (mayHaveGap
                                ? !audit.hasRequiredRowInHole(status, fileTags)
                                : status.listHoles().isEmpty()));
    }

    private List<String> readStoredTags() throws IOException {
        List<String> tags = new ArrayList<>();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(Files.createDirectories(spoolRoot), table + ".*.jsonl")) {
            for (Path file : files) {
                tags.addAll(RowAudit.readTags(file));
            }
        }
        return tags;
    }

    /** Rows are up to 900 ms out of order, which only {@code --max-lag} can make late. */
    private void writeRows(int rowCount, boolean isValid) throws Exception {
        List<String> lines = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            latestMillis = boundary == Boundary.CLOCK
                    ? System.currentTimeMillis()
                    : latestMillis + 100L * rowRandom.nextInt(4);
            long timeMillis = Math.max(markerMillis, latestMillis - 100L * rowRandom.nextInt(10));
            int stream = 1 + rowRandom.nextInt(2);
            String tag = audit.createTag(isValid, String.valueOf(stream), Instant.ofEpochMilli(timeMillis));
            readableTags.add(tag);
            lines.add("{\"ts\":\"%s\",\"id\":%d,\"n\":%s,\"tag\":\"%s\"}"
                    .formatted(Instant.ofEpochMilli(timeMillis), stream, isValid ? "1" : "\"x\"", tag));
            if (boundary == Boundary.MARKER && rowRandom.nextInt(6) == 0) {
                markerMillis = latestMillis;
                lines.add(AgentInput.MARKER + " " + Instant.ofEpochMilli(markerMillis));
            }
        }
        lines.forEach(line -> trace.append(line).append('\n'));
        input.writeLines(lines);
        if (boundary == Boundary.CLOCK) {
            audit.excludeLateRows(
                    RowAudit.findTags(lines.toString()), Instant.now().minusMillis(MAX_LAG_MILLIS));
        }
    }

    /** Replayable input repeats its bad row, so the restart skips bad rows, as an operator's would. */
    private void superviseAgents() throws Exception {
        for (CommandProcess agent : List.copyOf(agents)) {
            if (!agent.isAlive()) {
                killAgent(agent);
                String error = agent.readOutput()
                        .lines()
                        .filter(line -> line.startsWith("error"))
                        .findFirst()
                        .orElse("");
                assertThat(error)
                        .as("the error of an agent with exit code %s", agent.waitForExit())
                        .containsPattern(EXPECTED_ERRORS + "|" + BAD_ROW_ERRORS
                                + (input.resetsConnections() ? "|Connection reset" : ""));
                skipsBadRows |= input.isReplayable()
                        && Pattern.compile(BAD_ROW_ERRORS).matcher(error).find();
            }
        }
        if (agents.isEmpty()) {
            startAgent();
        }
    }

    private void startAgent() throws IOException {
        List<String> arguments = new ArrayList<>(List.of("ingest", table));
        arguments.addAll(input.listArguments());
        arguments.addAll(List.of("--rejects=" + rejectsFile, "--on-error=" + (skipsBadRows ? "skip" : "fail")));
        arguments.addAll(
                switch (boundary) {
                    case DISORDER -> List.of();
                    case MARKER -> List.of("--marker=" + AgentInput.MARKER);
                    case CLOCK -> List.of("--max-lag=" + MAX_LAG_MILLIS + "ms", "--max-disorder=1s");
                });
        arguments.add("--on-gap=" + (abandonsGaps ? "abandon" : "hold"));
        if (boundary == Boundary.CLOCK && input.comparesEarlyRows()) {
            arguments.add("--on-overlap=continue");
        }
        if (namesStreams) {
            arguments.add("--all-streams");
        }
        trace.append(Instant.now() + " start " + arguments + "\n");
        agents.add(SingleNodeFixture.startCommand(arguments.toArray()));
    }

    private void killAllAgents() throws IOException {
        while (!agents.isEmpty()) {
            killAgent(agents.getLast());
        }
    }

    private void killAgent(CommandProcess agent) throws IOException {
        agent.close();
        agents.remove(agent);
        audit.requireTags(RowAudit.readTags(spoolRoot.resolve(table)));
        audit.requireTags(RowAudit.readTags(spoolRoot.resolve(table + ".captures")));
        trace.append(
                Instant.now() + " an agent has ended:\n" + agent.readOutput().indent(4));
    }

    /** Sockets that accept nothing keep the node's ports from the tests of other processes. */
    private void stopNode() throws IOException {
        if (!isNodeStopped) {
            SingleNodeFixture.node.close();
            isNodeStopped = true;
            int port = new ClusterDirectory(SingleNodeFixture.directory)
                    .readConfig()
                    .getNode("r01-n01")
                    .port();
            portReservations.add(new ServerSocket(port, 0, InetAddress.getLoopbackAddress()));
            portReservations.add(new ServerSocket(port + 1, 0, InetAddress.getLoopbackAddress()));
        }
    }

    private void startNode() throws IOException {
        if (isNodeStopped) {
            while (!portReservations.isEmpty()) {
                portReservations.removeLast().close();
            }
            SingleNodeFixture.node = NodeServer.start(new ClusterDirectory(SingleNodeFixture.directory), "r01-n01");
            isNodeStopped = false;
        }
    }

    private static void executeSql(String sql) {
        runCommand("sql", "-e", sql).assertSuccess();
    }
}

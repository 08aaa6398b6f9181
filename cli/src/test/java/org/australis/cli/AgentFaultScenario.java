package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SingleNodeFixture.runCommand;
import static org.australis.cli.SingleNodeFixture.runWithInput;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;

/**
 * Writes rows of two streams to one input, between faults. The seed selects the options, the rows and the faults, while
 * their timing relative to the agents is that of the operating system. An agent that exits is restarted.
 */
final class AgentFaultScenario implements AutoCloseable {
    private static final int STEP_COUNT = 20;
    private static final int MAX_DELAY_MILLIS = 2400;
    private static final int MAX_LAG_MILLIS = 700;
    private static final int INCIDENT_STEP_INDEX = STEP_COUNT / 2;
    private static final String EXPECTED_ERRORS =
            "was truncated or rewritten|cannot listen|created again|no longer has the records|topic '\\w+' does not exist";
    /** A topic that begins with a late row counts as repeated input. */
    private static final String OVERLAP_ERRORS = "--on-overlap";

    private static final String BAD_ROW_ERRORS = "column 'n'|the row is late|is sending to stream";

    enum Boundary {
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

    final String table;
    private final AgentInput input;
    private final AgentIncident incident;
    private final SplittableRandom faultRandom;
    private final SplittableRandom rowRandom;
    private final Boundary boundary;
    private final boolean namesStreams;
    private final Path spoolRoot = SingleNodeFixture.directory.resolve("spool");
    private final Path rejectsFile;
    final RowAudit audit = new RowAudit();
    private final List<CommandProcess> agents = new ArrayList<>();
    private final List<String> readableTags = new ArrayList<>();
    private final Set<String> uncomparableTags = new HashSet<>();
    private final NodeOutage outage = new NodeOutage();
    private final StringBuilder trace = new StringBuilder();
    private boolean skipsBadRows;
    private boolean continuesOverlaps;
    private final boolean abandonsGaps;
    private boolean mayHaveGap;
    private boolean isStreamPaused;
    private long latestMillis = Instant.parse(SingleNodeFixture.formatTime(0)).toEpochMilli();
    private long markerMillis;

    AgentFaultScenario(String table, AgentInput input, AgentIncident incident, long seed) {
        this.incident = incident;
        this.table = table;
        this.input = input;
        faultRandom = new SplittableRandom(seed);
        rowRandom = faultRandom.split();
        boundary = incident.selectBoundary(Boundary.values()[faultRandom.nextInt(Boundary.values().length)]);
        namesStreams = faultRandom.nextBoolean();
        skipsBadRows = faultRandom.nextBoolean() || boundary == Boundary.CLOCK;
        abandonsGaps = faultRandom.nextBoolean();
        mayHaveGap = !input.isReplayable();
        rejectsFile = SingleNodeFixture.directory.resolve(table + ".rejects");
    }

    /** With {@code startsInOutage}, the first agent gets a backlog before it reaches the cluster. */
    void runAndCheck(boolean startsInOutage) throws Exception {
        executeSql("""
                CREATE TABLE %1$s (ts TIMESTAMP(6), id INT NOT NULL, n INT, tag VARCHAR) WITH (stream_column = 'id'%2$s);
                CREATE STREAM '1' INTO %1$s; CREATE STREAM '2' INTO %1$s;
                CREATE QUERY %1$s_rows WITH (replicas = 1) AS SELECT tag FROM %1$s""".formatted(table, incident.formatTableOptions()));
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
            if (index == INCIDENT_STEP_INDEX) {
                incident.injectFaults(this);
            }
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
        readTags(table + ".rejected.jsonl").stream()
                .filter(tag -> uncomparableTags.remove(tag) && recordTags.contains(tag))
                .forEach(storedTags::remove);
        audit.assertNoneIsLate(RowAudit.readText(rejectsFile));
        audit.assertInNamedSpans(readTags(table + ".gap.*.jsonl"), statuses);
        audit.assertExactlyOnce(recordTags, storedTags, RowAudit.readTags(rejectsFile), statuses);
    }

    /** Returns the steps, the rows and the output of the ended agents. */
    String getTrace() {
        return trace.toString();
    }

    @Override
    public void close() throws IOException {
        killAllAgents();
        outage.startNode();
        input.close();
    }

    /** Writes a few rows, ends all faults, and waits until those rows are committed. */
    void healFaults() throws Exception {
        writeRows(4, true);
        runStep(Step.HEAL);
    }

    /** Declares that no agent can read the earlier lines any more. */
    void recordLostLines() {
        readableTags.clear();
        mayHaveGap = true;
    }

    /** Declares that an agent may read the earlier rows again without the others of their span, and so cannot tell that the record has them. */
    void permitUncomparedRows() {
        uncomparableTags.addAll(readableTags);
    }

    /** Makes all later rows follow all earlier ones. */
    void endDisorder() {
        latestMillis += 100;
        markerMillis = latestMillis;
    }

    /** Returns the only agent after {@link #healFaults}. */
    CommandProcess getAgent() {
        return agents.getFirst();
    }

    /** Writes rows until {@code agent} has ended, or has passed the earlier ones. */
    void waitForExitOrProgress(CommandProcess agent) throws Exception {
        long until = Timestamps.fromInstant(Instant.ofEpochMilli(latestMillis));
        while (agent.isAlive()
                && SingleNodeFixture.listStatuses(table).stream()
                        .anyMatch(status -> status.findLastBoundary() <= until)) {
            writeRows(2, true);
            Thread.sleep(100);
        }
    }

    /** Writes a valid row, whatever the disorder. */
    void writeRowAt(Instant time) throws Exception {
        writeLines(List.of(createLine(time, 1, true)));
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
            case STOP_NODE -> outage.stopNode();
            case PAUSE_STREAM -> {
                if (!outage.isNodeStopped() && !isStreamPaused) {
                    executeSql("ALTER STREAM '2' INTO " + table + " PAUSE");
                    isStreamPaused = true;
                }
            }
            case WRITE_BAD_ROW -> writeRows(1, false);
            case INTERRUPT_PRODUCER -> {
                if (input.interruptProducer()) {
                    recordLostLines();
                }
            }
            case REMOVE_LINES -> {
                if (input.removeLines()) {
                    recordLostLines();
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
        outage.startNode();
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
        return readTags(table + ".*.jsonl");
    }

    private List<String> readTags(String glob) throws IOException {
        List<String> tags = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Files.createDirectories(spoolRoot), glob)) {
            for (Path file : files) {
                tags.addAll(RowAudit.readTags(file));
            }
        }
        return tags;
    }

    /** Rows are up to 900 ms out of order, which only {@code --max-lag} can make late. Returns their tags. */
    List<String> writeRows(int rowCount, boolean isValid) throws Exception {
        List<String> lines = new ArrayList<>();
        for (int row = 0; row < rowCount; row++) {
            latestMillis = boundary == Boundary.CLOCK
                    ? System.currentTimeMillis()
                    : latestMillis + 100L * rowRandom.nextInt(4);
            long timeMillis = Math.max(markerMillis, latestMillis - 100L * rowRandom.nextInt(10));
            lines.add(createLine(Instant.ofEpochMilli(timeMillis), 1 + rowRandom.nextInt(2), isValid));
            if (boundary == Boundary.MARKER && rowRandom.nextInt(6) == 0) {
                markerMillis = latestMillis;
                lines.add(AgentInput.MARKER + " " + Instant.ofEpochMilli(markerMillis));
            }
        }
        writeLines(lines);
        return RowAudit.findTags(lines.toString());
    }

    private String createLine(Instant time, int stream, boolean isValid) {
        String tag = audit.createTag(isValid, String.valueOf(stream), time);
        readableTags.add(tag);
        return "{\"ts\":\"%s\",\"id\":%d,\"n\":%s,\"tag\":\"%s\"}"
                .formatted(time, stream, isValid ? "1" : "\"x\"", tag);
    }

    private void writeLines(List<String> lines) throws Exception {
        lines.forEach(line -> trace.append(line).append('\n'));
        input.writeLines(lines);
        if (boundary == Boundary.CLOCK) {
            audit.excludeLateRows(
                    RowAudit.findTags(lines.toString()), Instant.now().minusMillis(MAX_LAG_MILLIS));
        }
    }

    /** Replayable input repeats its bad row, so the restart skips bad rows, as an operator's would. It answers an overlap likewise. */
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
                                + (boundary == Boundary.CLOCK && input.comparesEarlyRows() ? "|" + OVERLAP_ERRORS : "")
                                + (input.resetsConnections() ? "|Connection reset" : "")
                                + (incident instanceof AgentIncident.CompactedTopic ? "|is compacted" : ""));
                continuesOverlaps |= error.contains(OVERLAP_ERRORS);
                skipsBadRows |= input.isReplayable()
                        && Pattern.compile(BAD_ROW_ERRORS).matcher(error).find();
            }
        }
        if (agents.isEmpty()) {
            startAgent();
        }
    }

    CommandProcess startAgent() throws IOException {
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
        if (continuesOverlaps) {
            arguments.add("--on-overlap=continue");
        }
        if (namesStreams) {
            arguments.add("--all-streams");
        }
        trace.append(Instant.now() + " start " + arguments + "\n");
        agents.add(SingleNodeFixture.startCommand(arguments.toArray()));
        return agents.getLast();
    }

    void killAllAgents() throws IOException {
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

    private static void executeSql(String sql) {
        runCommand("sql", "-e", sql).assertSuccess();
    }
}

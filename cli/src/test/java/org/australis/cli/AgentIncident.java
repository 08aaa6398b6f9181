package org.australis.cli;

import static org.australis.cli.SingleNodeFixture.runCommand;

import java.nio.file.Files;
import java.time.Instant;
import org.australis.cli.AgentFaultScenario.Boundary;

/** A sequence of faults that random steps would rarely form. An {@link AgentFaultScenario} injects it between two of them. */
interface AgentIncident {
    AgentIncident NONE = _ -> {};

    void injectFaults(AgentFaultScenario scenario) throws Exception;

    default Boundary selectBoundary(Boundary randomBoundary) {
        return randomBoundary;
    }

    /** Returns further options of the table, each after a comma. */
    default String formatTableOptions() {
        return "";
    }

    /** Kafka loses the records of a partition, and has more at the same offsets before an agent returns. */
    record TruncatedTopic(AgentInput.Topic topic) implements AgentIncident {
        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            // A group without a position reads the new records as a repetition, which stops the agent.
            while (!topic.hasCommittedRecord()) {
                scenario.healFaults();
                Thread.sleep(200);
            }
            scenario.killAllAgents();
            long lostCount = topic.loseRecords();
            scenario.permitUncomparedRows();
            scenario.recordLostLines();
            while (topic.fetchEndOffset() < lostCount + 4) {
                scenario.writeRows(8, true);
            }
            scenario.healFaults();
        }
    }

    /** Compaction deletes unread rows. The operator then follows the advice of the error. */
    record CompactedTopic(AgentInput.Topic topic) implements AgentIncident {
        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            scenario.killAllAgents();
            topic.setCleanupPolicy("compact");
            scenario.writeRows(20, true);
            for (long offset = topic.fetchEndOffset(); !topic.isCompactedUpTo(offset); Thread.sleep(200)) {
                scenario.writeRows(4, true);
            }
            scenario.waitForExitOrProgress(scenario.startAgent());
            topic.setCleanupPolicy("delete");
            scenario.recordLostLines();
            scenario.healFaults();
        }
    }

    /** A copy replaces the file, as with {@code rsync}. */
    record CopiedFile(AgentInput.FollowedFile file) implements AgentIncident {
        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            scenario.writeRows(4, true);
            file.replaceWithCopy();
            scenario.healFaults();
        }
    }

    /** The producer deletes its pipe and creates another. */
    record RecreatedPipe(AgentInput.NamedPipe pipe) implements AgentIncident {
        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            pipe.recreatePipe();
            scenario.healFaults();
        }
    }

    /** A sender closes its connection while its kernel still has the rows. */
    record LongConnection(TlsSender sender) implements AgentIncident {
        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            sender.padNextConnection();
            scenario.audit.requireTags(scenario.writeRows(8, true));
            scenario.healFaults();
        }
    }

    /** An operator sends the spool of a socket's agent that was killed within its gap. */
    record FlushedGap() implements AgentIncident {
        @Override
        public Boundary selectBoundary(Boundary randomBoundary) {
            return Boundary.DISORDER;
        }

        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            // Empty input declares the held rows of a stream without a gap complete, so none may be missing among them.
            SingleNodeFixture.waitForCapturedText(
                    scenario.table, scenario.writeRows(1, true).getFirst());
            scenario.killAllAgents();
            scenario.endDisorder();
            scenario.writeRows(8, true);
            CommandProcess agent = scenario.startAgent();
            agent.waitForOutput("listening on");
            scenario.endDisorder();
            scenario.writeRows(1, true);
            agent.waitForOutput("rows read 1");
            scenario.killAllAgents();
            runCommand(
                    "ingest",
                    scenario.table,
                    Files.createTempFile(SingleNodeFixture.directory, "empty", ".jsonl"),
                    "--all-streams");
            scenario.endDisorder();
            scenario.startAgent();
        }
    }

    /** A row is beyond {@code max_clock_skew} when it is written, but no longer when a stopped agent reads it. */
    record FutureRow() implements AgentIncident {
        @Override
        public Boundary selectBoundary(Boundary randomBoundary) {
            return Boundary.CLOCK;
        }

        @Override
        public String formatTableOptions() {
            return ", max_clock_skew = '3s'";
        }

        @Override
        public void injectFaults(AgentFaultScenario scenario) throws Exception {
            scenario.healFaults();
            scenario.getAgent().sendSignal("STOP");
            scenario.writeRowAt(Instant.now().plusSeconds(5));
            Thread.sleep(2200);
            scenario.audit.requireTimelyTags(scenario.writeRows(8, true));
            scenario.healFaults();
        }
    }
}

package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Commands that wait for the cluster or for a stream extend it in the order of their start. */
@Timeout(180)
class WaitingAgentTest extends SingleNodeFixture {
    /** The first agent is stopped while the node returns, so only the queue can hold back the second. */
    @Test
    void aLaterFileWaitsForAnEarlierOneThatHasNotYetReachedTheCluster() throws Exception {
        createTable("ordered", 1, 2);
        node.close();
        try (CommandProcess first = startCommand("ingest", "ordered", writeFile("1,1,10"))) {
            try {
                first.waitForOutput("retrying");
                first.sendSignal("STOP");
            } finally {
                node = NodeServer.start(new ClusterDirectory(directory), "r01-n01");
            }
            try (CommandProcess second = startCommand("ingest", "ordered", writeFile("3,1,30"))) {
                second.waitForOutput("waiting until");
                first.sendSignal("CONT");
                assertThat(List.of(first.waitForExit(), second.waitForExit())).containsExactly(0, 0);
            }
        }
        runWithInput("", "ingest", "ordered", "--all-streams", "--close").assertSuccess();
        assertThat(readRecord("ordered")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void commandsThatWaitForAStreamKeepTheirOrderAndBlockNoOtherStream() throws Exception {
        createTable("queued", 1, 2);
        try (CommandProcess owner = startCommand("ingest", "queued", writeFile("1,1,10", "3,1,30"), "--follow")) {
            owner.waitForOutput("acknowledged 1");
            try (CommandProcess first = startCommand("ingest", "queued", writeFile("5,1,50"))) {
                first.waitForOutput("waiting until");
                first.sendSignal("STOP");
                runCommand("ingest", "queued", writeFile("4,2,40")).assertSuccess();
                owner.sendSignal("KILL");
                try (CommandProcess second = startCommand("ingest", "queued", writeFile("7,1,70"))) {
                    second.waitForOutput("waiting until");
                    first.sendSignal("CONT");
                    assertThat(List.of(first.waitForExit(), second.waitForExit()))
                            .containsExactly(0, 0);
                }
            }
        }
        runWithInput("", "ingest", "queued", "--all-streams", "--close").assertSuccess();
        assertThat(readRecord("queued")).isEqualTo("1,11,10 1,11,30 2,12,40 1,11,50 1,11,70");
    }
}

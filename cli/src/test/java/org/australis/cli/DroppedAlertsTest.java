package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DroppedAlertsTest extends SingleNodeFixture {
    @Test
    void endOfADroppedRecordWithdrawsAnOpenAlertOnce() throws Exception {
        createTable("hits", 1, 2);
        runCommand(
                        "sql",
                        "-e",
                        "CREATE QUERY unvetoed WITH (replicas = 1) AS SELECT n FROM hits h WHERE id = 1"
                                + " AND NOT EXISTS (SELECT 1 FROM hits v WHERE v.id = 2 AND v.ts = h.ts)")
                .assertSuccess();
        String state = "--state=" + directory.resolve("unvetoed.state");
        try (CommandProcess subscriber = startCommand("subscribe", "unvetoed", state)) {
            runCommand("ingest", "hits", writeFile("0,1,1", "0,2,1"), "--until", formatTime(1))
                    .assertSuccess();
            runCommand("ingest", "hits", writeFile("1,1,7"), "--until", formatTime(9))
                    .assertSuccess();
            subscriber.waitForOutput("\"new\"");
            runCommand("ingest", "hits", writeFile("1,2,7"), "--until", formatTime(9))
                    .assertSuccess();
            runCommand("sql", "-e", "DROP QUERY unvetoed").assertSuccess();

            assertThat(subscriber.waitForExit()).isEqualTo(1);
            assertThat(subscriber.readOutput())
                    .containsOnlyOnce("\"withdrawn\"")
                    .contains("was dropped");
        }
        CommandResult secondRun = runCommand("subscribe", "unvetoed", state);
        secondRun.assertFailure("was dropped");
        assertThat(secondRun.output()).isEmpty();
    }
}

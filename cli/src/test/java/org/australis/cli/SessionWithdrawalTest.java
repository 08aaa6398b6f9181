package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SessionWithdrawalTest extends SingleNodeFixture {
    @Test
    void falseAlertIsWithdrawnOnceAfterItsSession() throws Exception {
        createTable("hits", 1, 2);
        runCommand(
                        "sql",
                        "-e",
                        "CREATE QUERY single_hits WITH (replicas = 1) AS SELECT n"
                                + " FROM TABLE(SESSION(TABLE hits PARTITION BY n, DESCRIPTOR(ts), INTERVAL '2' SECOND))"
                                + " GROUP BY window_start, window_end, n HAVING COUNT(*) = 1")
                .assertSuccess();
        String state = "--state=" + directory.resolve("single_hits.state");
        try (CommandProcess subscriber = startCommand("subscribe", "single_hits", state)) {
            runCommand("ingest", "hits", writeFile("0,1,1", "0,2,1"), "--until", formatTime(1))
                    .assertSuccess();
            runCommand("ingest", "hits", writeFile("1,1,7"), "--until", formatTime(9))
                    .assertSuccess();
            subscriber.waitForOutput("\"new\"");
            runCommand("ingest", "hits", writeFile("2,2,7"), "--until", formatTime(9))
                    .assertSuccess();

            subscriber.waitForOutput("\"withdrawn\"");
            runCommand("ingest", "hits", writeFile("9,1,8", "9,2,9"), "--until", formatTime(20))
                    .assertSuccess();
            subscriber.waitForOutput("\"confirmed\"");
        }
        CommandResult secondRun = runCommand("subscribe", "single_hits", state, "--until", formatTime(20));
        secondRun.assertSuccess();
        assertThat(secondRun.output()).doesNotContain("\"withdrawn\"");
    }
}

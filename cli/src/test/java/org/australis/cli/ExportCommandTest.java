package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Exports a record that has two replicas. */
@Timeout(180)
class ExportCommandTest {
    private static final String TABLE =
            "CREATE TABLE t (ts TIMESTAMP(9), b BOOLEAN, i INT, l BIGINT, m DECIMAL(12, 2), r REAL, d DOUBLE, s VARCHAR);"
                    + " CREATE STREAM 'a' INTO t; CREATE QUERY q AS SELECT * FROM t;";
    private static final String ROWS = """
ts,b,i,l,m,r,d,s
2027-01-01T00:00:01.000000001Z,true,-1,9007199254740993,-1.25,14.2,0.1,"é,x"
2027-01-01T00:00:02Z,,,,,,,
2027-01-01T00:00:03Z,false,3,3,3.00,3.0,NaN,z
""";

    @TempDir
    Path directory;

    @Test
    void filesHoldTheRecordAndEachReplicaHasItsDigest() throws Exception {
        runCommand(
                        "init",
                        "--nodes-per-region=3",
                        "--first-port",
                        LoopbackPorts.findFreePorts(6).getFirst())
                .assertSuccess();
        Map<String, NodeServer> nodes = new HashMap<>();
        try {
            for (String name : List.of("r01-n01", "r01-n02", "r01-n03")) {
                nodes.put(name, NodeServer.start(new ClusterDirectory(directory), name));
            }
            runCommand("sql", "-e", TABLE).assertSuccess();
            runCommand("ingest", "t", Files.writeString(directory.resolve("input.csv"), ROWS), "--until=2027-01-02")
                    .assertSuccess();
            String digest = exportRecord("--until=2027-01-02");
            assertThat(digest).contains(" of 3 rows");
            verifyFiles(digest);
            assertThat(exportRecord("--from=2027-01-01T00:00:02", "--until=2027-01-01T00:00:03"))
                    .contains(" of 1 rows")
                    .doesNotContain(digest.substring(0, 23));

            List<String> replicas =
                    exportRecord("--compare", "--until=2027-01-02").lines().toList();
            assertThat(replicas).hasSize(2).allMatch(line -> line.endsWith(digest.strip()));
            String stoppedNode = replicas.getFirst().substring(0, "r01-n01".length());
            assertThat(exportRecord("--node", stoppedNode)).isEqualTo(digest);
            nodes.remove(stoppedNode).close();
            runCommand("export", "q", "--node", stoppedNode, "--timeout=1s", "-o", directory.resolve("absent.csv"))
                    .assertFailure(stoppedNode);
            assertThat(directory.resolve("absent.csv")).doesNotExist();
            runCommand("export", "q", "--node=r09-n09").assertFailure("has no replica");
        } finally {
            nodes.values().forEach(NodeServer::close);
        }
    }

    private void verifyFiles(String digest) throws Exception {
        Path csv = directory.resolve("record.csv");
        Path parquet = directory.resolve("record.parquet");
        assertThat(exportRecord("-o", csv)).isEqualTo(digest);
        assertThat(exportRecord("-o", parquet)).isEqualTo(digest);
        assertThat(Files.readString(csv)).isEqualTo(ROWS);
        assertThat(DuckDb.executeSql(
                        "SELECT string_agg(concat_ws(' ', epoch_ns(ts), b, i, l, m, r, d, s), '|') FROM read_parquet('"
                                + parquet + "')"))
                .isEqualTo(
                        "1798761601000000001 true -1 9007199254740993 -1.25 14.2 0.1 é,x|1798761602000000000|1798761603000000000 false 3 3 3.00 3.0 nan z");
        Path script = Files.writeString(directory.resolve("script.sql"), TABLE);
        assertThat(CommandResult.runCommand("run", "-f", script, "--input", "t=" + parquet)
                        .assertSuccess()
                        .output())
                .isEqualTo(ROWS);
    }

    private String exportRecord(Object... options) {
        return runCommand(Stream.concat(Stream.of("export", "q"), Stream.of(options))
                        .toArray())
                .assertSuccess()
                .output();
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory))
                .toArray());
    }
}

package org.australis.server;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.client.AustralisClient;
import org.australis.protocol.security.BearerToken;
import org.australis.protocol.security.Role;
import org.australis.runtime.security.SecretFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One real node with TLS, two sites, a query of two stages, and a token of each kind. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class AuthorizationFixture {
    static final List<String> INVALID_CREDENTIALS = List.of("missing", "wrong", "revoked", "hash");

    /** The text of each token, by its role or defect. */
    final Map<String, String> tokens = new LinkedHashMap<>();

    TestCluster cluster;

    @BeforeAll
    @Timeout(120)
    void startCluster(@TempDir Path path) {
        cluster = new TestCluster(TestCluster.createDirectory(path, 1, "https"));
        AustralisClient admin = cluster.getClient();
        admin.executeSql("""
                CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT)
                  WITH (time_column = 'ts', stream_column = 'stream_id', site_column = 'site');
                CREATE STREAM '1' INTO t WITH (region = 'r01', site = '10');
                CREATE STREAM '2' INTO t WITH (region = 'r01', site = '20');
                CREATE QUERY q WITH (replicas = 1, placement = 'staged') AS
                  WITH counts AS (SELECT window_time AS wt, site, COUNT(*) AS n
                    FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                    GROUP BY window_start, window_end, window_time, site)
                  SELECT MAX(n) AS peak FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(wt), INTERVAL '10' SECOND))
                  GROUP BY window_start, window_end;
                """);
        tokens.put("admin", admin.createToken("operator", Role.ADMIN, List.of()));
        tokens.put("read", admin.createToken("reader", Role.READ, List.of()));
        tokens.put("ingest", admin.createToken("site-10", Role.INGEST, List.of("10")));
        tokens.put("missing", "");
        tokens.put("wrong", SecretFiles.generateSecret());
        tokens.put("hash", BearerToken.parse(tokens.get("admin")).hash());
        tokens.put("revoked", admin.createToken("former", Role.ADMIN, List.of()));
        admin.revokeToken("former");
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    NodeServer getNode() {
        return cluster.getNode("n0");
    }
}

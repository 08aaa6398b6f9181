package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.protocol.security.BearerToken;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AdminTokenReloadTest {
    @Test
    void runningNodeAcceptsOnlyTheNewAdminToken(@TempDir Path path) throws IOException {
        ClusterDirectory directory = TestCluster.createDirectory(path, 1);
        Path hashFile = path.resolve("admin.token.sha256");
        Files.writeString(hashFile, BearerToken.hashSecret(directory.readToken()));
        try (TestCluster _ = new TestCluster(directory)) {
            assertThat(isAccepted(directory, "replacement")).isFalse();

            Files.writeString(hashFile, BearerToken.hashSecret("replacement"));

            TestCluster.waitUntil(() -> isAccepted(directory, "replacement"));
            assertThat(isAccepted(directory, directory.readToken())).isFalse();
        }
    }

    private static boolean isAccepted(ClusterDirectory directory, String token) {
        try (AustralisClient client = AustralisClient.connect(directory, "r01", "operator", token)) {
            return !client.listNodes().isEmpty();
        } catch (AustralisException error) {
            assertThat(error.code()).isEqualTo(AustralisException.Code.UNAUTHORIZED);
            return false;
        }
    }
}

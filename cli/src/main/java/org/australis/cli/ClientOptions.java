package org.australis.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.security.SecretFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that reach a cluster, as a mixin. */
final class ClientOptions extends ClusterOptions {
    @Option(
            names = "--region",
            paramLabel = "REGION",
            description = "The region that this client is in. Default: the first region.")
    @Nullable
    String region;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:AUSTRALIS_TOKEN_FILE}",
            description = "The file of the token to present. Default: $$AUSTRALIS_TOKEN_FILE, or the token in"
                    + " $$AUSTRALIS_TOKEN, or client.token or admin.token in the cluster directory.")
    @Nullable
    Path tokenFile;

    /** Connects as {@code clientName}, which is the SOCKS5 user name under WAN emulation. */
    AustralisClient connect(String clientName) {
        return connect(clientName, readToken());
    }

    AustralisClient connect(String clientName, String token) {
        ClusterDirectory directory = getDirectory();
        String clientRegion =
                region != null ? region : directory.readConfig().listRegions().getFirst();
        return AustralisClient.connect(directory, clientRegion, clientName, token);
    }

    String readToken() {
        if (tokenFile != null) {
            return SecretFiles.readSecret(tokenFile);
        }
        String token = System.getenv("AUSTRALIS_TOKEN");
        if (token != null) {
            return token.strip();
        }
        return Stream.of(path.resolve("client.token"), getDirectory().getTokenFile())
                .filter(Files::exists)
                .findFirst()
                .map(SecretFiles::readSecret)
                .orElseThrow(
                        () -> new AustralisException(
                                AustralisException.Code.UNAUTHORIZED,
                                path
                                        + " has no client.token or admin.token; give a token with --token-file or AUSTRALIS_TOKEN"));
    }
}

package org.australis.cli;

import org.australis.client.AustralisClient;
import org.australis.runtime.ClusterDirectory;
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

    /** Connects as {@code clientName}, which is the SOCKS5 user name under WAN emulation. */
    AustralisClient connect(String clientName) {
        ClusterDirectory directory = getDirectory();
        String clientRegion =
                region != null ? region : directory.readConfig().listRegions().getFirst();
        return AustralisClient.connect(directory, clientRegion, clientName);
    }
}

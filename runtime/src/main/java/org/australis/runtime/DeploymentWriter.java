package org.australis.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.australis.core.config.ClusterConfig;

/** Writes the directories that are copied to the machines of a deployment: one per node, and one for all clients. */
public final class DeploymentWriter {
    private static final String SYSTEMD_UNIT = """
            [Unit]
            Description=Australis node {node}
            Wants=network-online.target
            After=network-online.target
            StartLimitIntervalSec=0

            [Service]
            User=australis
            StateDirectory=australis/{node}
            StateDirectoryMode=0700
            ExecStart=/opt/australis/australis node --cluster /var/lib/australis/{node} --name {node}
            Restart=always
            RestartSec=1
            LimitNOFILE=65536
            UMask=0077
            NoNewPrivileges=true
            PrivateTmp=true
            ProtectHome=true
            ProtectSystem=strict

            [Install]
            WantedBy=multi-user.target
            """;

    private DeploymentWriter() {}

    /** Writes {@code deploy/nodes/NODE} and {@code deploy/client} in {@code source}, and returns the path of {@code deploy}. */
    public static Path writeDirectories(ClusterDirectory source) throws IOException {
        ClusterConfig config = source.readConfig();
        Path root = source.path().resolve("deploy");
        for (ClusterConfig.Node node : config.nodes()) {
            ClusterDirectory target = createDirectory(root.resolve("nodes").resolve(node.name()), config);
            source.getCredentials().exportForNode(node.name(), target.getCredentials());
            Files.writeString(
                    target.path().resolve("australis-" + node.name() + ".service"),
                    SYSTEMD_UNIT.replace("{node}", node.name()));
        }
        source.getCredentials()
                .exportForClient(createDirectory(root.resolve("client"), config).getCredentials());
        return root;
    }

    private static ClusterDirectory createDirectory(Path path, ClusterConfig config) throws IOException {
        Directories.createPrivate(path);
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.writeConfig(config);
        return directory;
    }
}

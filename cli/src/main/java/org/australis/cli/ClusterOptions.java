package org.australis.cli;

import java.nio.file.Path;
import org.australis.runtime.ClusterDirectory;
import picocli.CommandLine.Option;

/** The {@code --cluster} option, as a mixin. */
class ClusterOptions {
    @Option(
            names = "--cluster",
            paramLabel = "DIRECTORY",
            defaultValue = "${env:AUSTRALIS_CLUSTER:-.australis}",
            description = "The directory of cluster.yaml and admin.token. Default: $$AUSTRALIS_CLUSTER, or .australis.")
    Path path = Path.of("");

    ClusterDirectory getDirectory() {
        return new ClusterDirectory(path);
    }
}

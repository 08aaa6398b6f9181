package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.TreeMap;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.security.ClusterCredentials;
import org.australis.runtime.security.SecretFiles;

/**
 * The directory that describes a cluster: {@code cluster.yaml}, its {@link ClusterCredentials}, and one data
 * directory per node under {@code nodes}.
 */
public record ClusterDirectory(Path path) {

    public Path getConfigFile() {
        return path.resolve("cluster.yaml");
    }

    public Path getTokenFile() {
        return getCredentials().getAdminTokenFile();
    }

    public ClusterCredentials getCredentials() {
        return new ClusterCredentials(path);
    }

    /** Returns the directory that holds all durable state of a node. Deleting it gives the node an empty disk. */
    public Path getDataDirectory(String nodeName) {
        return path.resolve("nodes").resolve(nodeName);
    }

    /** Returns the file of the token that {@code voter} issues after a restore of all nodes. */
    public Path getRestoreTokenFile(String voter) {
        return getDataDirectory(voter).resolve("restore.token");
    }

    /** Returns whether the directory has a {@code cluster.yaml}. */
    public boolean exists() {
        return Files.exists(getConfigFile());
    }

    /** Writes {@code cluster.yaml}, and creates the directory and the missing tokens. With TLS, it issues new certificates. */
    public void write(ClusterConfig config) {
        ClusterConfigValidator.validate(config);
        try {
            Files.createDirectories(path);
            if (config.usesTls()) {
                getCredentials().issueCertificates(config);
            }
            getCredentials().createTokens(config);
            writeConfig(config);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write the cluster directory " + path, exception);
        }
    }

    /** Reads and validates {@code cluster.yaml}. */
    public ClusterConfig readConfig() {
        try {
            return YamlFiles.readValue(getConfigFile(), ClusterConfig.class, ClusterConfigValidator::validate);
        } catch (NoSuchFileException exception) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    path + " is not a cluster directory: it has no cluster.yaml",
                    exception);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + getConfigFile(), exception);
        }
    }

    public String readToken() {
        return SecretFiles.readSecret(getTokenFile());
    }

    void writeConfig(ClusterConfig config) throws IOException {
        YamlFiles.writeValue(
                getConfigFile(),
                new ClusterConfig(config.nodes(), config.catalogVoters(), new TreeMap<>(config.socksPorts())));
    }
}

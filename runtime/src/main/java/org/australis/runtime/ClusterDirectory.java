package org.australis.runtime;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.TreeMap;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;

/**
 * The directory that describes a cluster: {@code cluster.yaml}, the owner-only {@code admin.token}, and one data
 * directory per node under {@code nodes}.
 */
public record ClusterDirectory(Path path) {
    private static final int TOKEN_BYTES = 32;
    private static final ObjectMapper YAML = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .build();

    public Path getConfigFile() {
        return path.resolve("cluster.yaml");
    }

    public Path getTokenFile() {
        return path.resolve("admin.token");
    }

    /** Returns the directory that holds all durable state of a node. Deleting it gives the node an empty disk. */
    public Path getDataDirectory(String nodeName) {
        return path.resolve("nodes").resolve(nodeName);
    }

    /** Returns whether the directory has a {@code cluster.yaml}. */
    public boolean exists() {
        return Files.exists(getConfigFile());
    }

    /** Writes {@code cluster.yaml}, and creates the directory and a random token if they do not exist. */
    public void write(ClusterConfig config) {
        ClusterConfigValidator.validate(config);
        try {
            Files.createDirectories(path);
            if (!Files.exists(getTokenFile())) {
                createToken();
            }
            ClusterConfig sortedConfig =
                    new ClusterConfig(config.nodes(), config.catalogVoters(), new TreeMap<>(config.socksPorts()));
            Files.writeString(getConfigFile(), YAML.writeValueAsString(sortedConfig));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write the cluster directory " + path, exception);
        }
    }

    /** Reads and validates {@code cluster.yaml}. */
    public ClusterConfig readConfig() {
        String text = readFile(getConfigFile());
        try {
            return ClusterConfigValidator.validate(YAML.readValue(text, ClusterConfig.class));
        } catch (JsonProcessingException exception) {
            JsonLocation location = exception.getLocation();
            String position = location == null ? "" : ":" + location.getLineNr() + ":" + location.getColumnNr();
            throw AustralisException.invalid(getConfigFile() + position + ": " + exception.getOriginalMessage());
        } catch (AustralisException exception) {
            throw AustralisException.invalid(getConfigFile() + ": " + exception.getMessage());
        }
    }

    public String readToken() {
        String token = readFile(getTokenFile()).strip();
        if (token.isEmpty()) {
            throw AustralisException.invalid(getTokenFile() + " is empty");
        }
        return token;
    }

    private void createToken() throws IOException {
        byte[] token = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(token);
        Files.createFile(
                getTokenFile(), PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(getTokenFile(), HexFormat.of().formatHex(token) + "\n");
    }

    private String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException exception) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    path + " is not a cluster directory: it has no " + file.getFileName(),
                    exception);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + file, exception);
        }
    }
}

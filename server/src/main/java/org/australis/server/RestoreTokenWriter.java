package org.australis.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.australis.runtime.security.SecretFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@code restore.token} equal to the token that this process has issued. */
final class RestoreTokenWriter {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreTokenWriter.class);

    private RestoreTokenWriter() {}

    /** Deletes the token of an earlier process, and writes {@code token} on another thread once it is issued. */
    static void writeWhenIssued(CompletableFuture<String> token, Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException exception) {
            LOG.warn("Cannot delete {}: {}", file, exception.toString());
        }
        var _ = token.thenAcceptAsync(text -> writeToken(text, file), Thread::startVirtualThread);
    }

    private static void writeToken(String text, Path file) {
        try {
            SecretFiles.writeSecret(file, text + "\n");
            LOG.info("The cluster is held after a restore. The token in {} can release it", file);
        } catch (IOException exception) {
            LOG.error(
                    "Cannot write {}; use the file of another voter, or restart this one: {}",
                    file,
                    exception.toString());
        }
    }
}

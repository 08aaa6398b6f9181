package org.australis.server;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.protocol.security.BearerToken;
import org.australis.runtime.security.ClusterCredentials;
import org.australis.runtime.security.SecretFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads {@code admin.token.sha256} periodically. The check before a node's restart needs a token, so the replacement of a lost
 * one cannot wait for that restart.
 */
final class AdminTokenReloader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminTokenReloader.class);
    /** Less than the start-up time of a command that follows the copy of the file. */
    private static final long PERIOD_MILLIS = 250;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("admin-token").daemon().factory());

    /** Passes each hash to {@code listener}, on another thread. Does nothing in a directory without the file. */
    AdminTokenReloader(ClusterCredentials credentials, Consumer<String> listener) {
        Path file = credentials.getAdminTokenHashFile();
        if (Files.exists(file)) {
            var _ = executor.scheduleWithFixedDelay(
                    () -> readHash(file, listener), PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** During a copy, the file can be absent or incomplete. */
    private static void readHash(Path file, Consumer<String> listener) {
        try {
            String hash = SecretFiles.readSecret(file);
            if (BearerToken.isValidHash(hash)) {
                listener.accept(hash);
            }
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.debug("Keeping the known admin token: {}", exception.getMessage());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}

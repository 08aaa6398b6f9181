package org.australis.server.backup;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/** Creates or updates the backup in a directory. */
public final class ClusterBackup {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** Shows that the directory belongs to a backup, also before its first manifest. */
    private static final String LOCK_FILE = "backup.lock";

    private final AustralisClient client;
    private final ClusterConfig config;
    private final Path directory;
    private final BlockStore blocks;
    private final Consumer<String> messages;

    /** {@code messages} gets the cause of each failed attempt. */
    public ClusterBackup(AustralisClient client, ClusterConfig config, Path directory, Consumer<String> messages) {
        this.client = client;
        this.config = config;
        this.directory = directory;
        this.messages = messages;
        blocks = new BlockStore(directory);
    }

    /** Returns a summary. Attempts are repeated until {@code timeout} after the first failure. Any error leaves the previous backup. */
    public String takeBackup(Duration timeout) throws IOException, InterruptedException {
        if (!Files.exists(directory.resolve(LOCK_FILE))
                && !ClusterRestore.listContent(directory).isEmpty()) {
            throw AustralisException.invalid(directory + " is neither empty nor a backup");
        }
        Directories.createPrivate(directory);
        try (FileChannel lock =
                FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT, "another backup is writing to " + directory);
            }
            Manifest previous =
                    Files.exists(directory.resolve(Manifest.FILE_NAME)) ? Manifest.readManifest(directory) : null;
            FileDownloader downloader =
                    new FileDownloader(blocks, previous == null ? List.of() : previous.listAllFiles());
            Manifest manifest = repeatAttempts(downloader, previous, timeout);
            blocks.replaceFile(directory.resolve(Manifest.FILE_NAME), manifest.encodeManifest());
            blocks.retainBlocks(manifest.collectBlockHashes());
            return directory + " has the " + manifest.describeContent() + "; transferred "
                    + downloader.getTransferredBytes() + " bytes";
        }
    }

    private Manifest repeatAttempts(FileDownloader downloader, @Nullable Manifest previous, Duration timeout)
            throws InterruptedException {
        Long firstFailureNanos = null;
        String lastCause = "";
        CopyFaults faults = new CopyFaults();
        while (true) {
            try (NodeSessions sessions = new NodeSessions(client, faults)) {
                return new BackupAttempt(config, sessions, blocks, downloader, faults)
                        .copyCluster(new LineageCheck(directory, blocks, previous));
            } catch (AustralisException exception) {
                firstFailureNanos = Objects.requireNonNullElse(firstFailureNanos, System.nanoTime());
                if (exception.code() != AustralisException.Code.UNAVAILABLE
                        || System.nanoTime() - firstFailureNanos >= timeout.toNanos()) {
                    throw exception;
                }
                if (!lastCause.equals(exception.getMessage())) {
                    lastCause = String.valueOf(exception.getMessage());
                    messages.accept(lastCause + "; retrying");
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}

package org.australis.client.lifecycle;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/**
 * A locked {@link RecordFile} whose first record is a snapshot, and whose other records are a log of later updates. After a failed write it
 * takes no other: the log then lacks an update, and a sync would confirm a partial record.
 */
final class StateFile implements AutoCloseable {
    interface FileOpener {
        /** {@code name} names the file in errors. */
        Storage.File openFile(Path path, String name) throws IOException;
    }

    private static final FileFormat FORMAT = FileFormats.ALERT_STATE;
    private static final long MIN_COMPACTION_BYTES = 256 << 10;

    private final Path path;
    private final FileOpener opener;
    private final FileChannel lockChannel;
    private @Nullable RecordFile file;
    private long snapshotBytes;
    private boolean hasFailed;

    /** Locks {@code path}. Throws CONFLICT if another subscriber uses it. */
    StateFile(Path path, FileOpener opener) throws IOException {
        this.opener = opener;
        this.path = Files.exists(path) ? path.toRealPath() : path.toAbsolutePath();
        if (Files.exists(path) && !Files.isRegularFile(path)) {
            throw AustralisException.invalid("the state file " + path + " is not a regular file");
        }
        Directories.createPrivate(getDirectory());
        lockChannel =
                FileChannel.open(Path.of(this.path + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLock()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT, "the state file " + path + " is in use by another subscriber");
        }
    }

    /**
     * Visits the snapshot and then the log, up to a torn tail. A missing or empty file has no records. Throws CORRUPT
     * if synced records are damaged, since their loss would repeat alerts.
     */
    void recoverRecords(Consumer<WireReader> visitor) throws IOException {
        if (!Files.exists(path) || Files.size(path) == 0) {
            return;
        }
        if (Files.size(path) < RecordFile.HEADER_BYTES) {
            throw AustralisException.corrupt(path + " is not a state file");
        }
        file = RecordFile.open(opener.openFile(path, path.toString()), path.toString(), FORMAT);
        // A snapshot is never torn. Read refuses a damaged one also in a file without a sync marker.
        snapshotBytes = file.readChunks(file.getFirstPosition()).getSize();
        file.recover((_, payload) -> visitor.accept(new WireReader(payload)));
    }

    /** Returns whether the log has outgrown the snapshot, which keeps the amortized cost of a record constant. */
    boolean isCompactionDue() {
        return !getFile().hasSyncMarker()
                || getFile().size() - snapshotBytes > Math.max(snapshotBytes, MIN_COMPACTION_BYTES);
    }

    /** Replaces the whole file, atomically and durably. */
    void writeSnapshot(WireWriter snapshot) {
        runWrite(() -> replaceFile(snapshot));
    }

    private void replaceFile(WireWriter snapshot) {
        Path temporaryPath = Path.of(path + ".tmp");
        try {
            closeFile();
            Files.deleteIfExists(temporaryPath);
            file = RecordFile.open(opener.openFile(temporaryPath, path.toString()), path.toString(), FORMAT);
            file.append(snapshot.toChunks());
            file.sync(() -> {});
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
            try (FileChannel directory = FileChannel.open(getDirectory())) {
                directory.force(true);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write the state file " + path, exception);
        }
        snapshotBytes = snapshot.size();
    }

    void deleteFile() {
        try {
            Files.deleteIfExists(path);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete the state file " + path, exception);
        }
    }

    void appendRecord(WireWriter payload) {
        runWrite(() -> getFile().append(payload.toChunks()));
    }

    void syncRecords() {
        runWrite(() -> getFile().sync(() -> {}));
    }

    boolean hasFailed() {
        return hasFailed;
    }

    @Override
    public void close() throws IOException {
        try (lockChannel) {
            closeFile();
        }
    }

    private void runWrite(Runnable operation) {
        if (hasFailed) {
            throw new UncheckedIOException(
                    new IOException("a write to the state file " + path + " has failed; open a new subscriber"));
        }
        hasFailed = true;
        operation.run();
        hasFailed = false;
    }

    private boolean tryLock() throws IOException {
        try {
            if (lockChannel.tryLock() != null) {
                return true;
            }
        } catch (OverlappingFileLockException _) {
            // This process holds the POSIX lock, and closing any descriptor of the file would release it.
            return false;
        }
        lockChannel.close();
        return false;
    }

    private void closeFile() {
        if (file != null) {
            file.close();
        }
    }

    private RecordFile getFile() {
        return Objects.requireNonNull(file, "the state file has no snapshot");
    }

    private Path getDirectory() {
        return Objects.requireNonNull(path.getParent());
    }
}

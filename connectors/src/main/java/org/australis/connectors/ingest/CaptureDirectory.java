package org.australis.connectors.ingest;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.australis.runtime.Directories;
import org.jspecify.annotations.Nullable;

/** The directory of a {@link Capture}, {@code TABLE.captures/MILLISECONDS-RANDOM} in a spool directory. */
record CaptureDirectory(Path path) {
    private static final String DESCRIPTION = "capture.v1.json";
    private static final String CURSOR = "cursor.v1.json";

    /** An empty file. */
    enum Flag {
        /** The producer has closed the pipe. */
        ENDED,
        /** A bad row has stopped the run of a pipe. Its producer may be run again, so only a run of the same pipe continues. */
        FAILED,
        /** The runs read an {@link AnonymousPipe}. Those of earlier releases have left no line feed in it. */
        KEEPS_LINE_FEED
    }

    /** What another run needs to parse the bytes. {@code pipeId} is that of an anonymous pipe. */
    record Description(
            String inputName, String filename, @Nullable String pipeId, IngestOptions options) {}

    static CaptureDirectory selectNew(Path root, String table) {
        return new CaptureDirectory(root.resolve(formatParentName(table)).resolve(RunDirectory.createUniqueName()));
    }

    /** Returns the directories of running and ended runs, oldest first. */
    static List<CaptureDirectory> listExisting(Collection<Path> roots, String table) {
        return RunDirectory.listChildren(roots, formatParentName(table)).stream()
                .map(CaptureDirectory::new)
                .toList();
    }

    String getName() {
        return path.getFileName().toString();
    }

    /** Returns null if the directory is being created or deleted. */
    @Nullable
    Description readDescription() {
        return StateFiles.readFile(path.resolve(DESCRIPTION), Description.class);
    }

    void storeDescription(Description description) {
        StateFiles.replaceFile(path.resolve(DESCRIPTION), description);
    }

    /** A spool may have a later one. */
    InputCursor readCursor() {
        return Objects.requireNonNullElseGet(
                StateFiles.readFile(path.resolve(CURSOR), InputCursor.class),
                () -> new InputCursor(getName(), 0, getName(), false, null, ReadState.START));
    }

    void storeCursor(InputCursor cursor) {
        StateFiles.replaceFile(path.resolve(CURSOR), cursor);
    }

    boolean hasFlag(Flag flag) {
        return Files.exists(path.resolve(flag.name()));
    }

    void setFlag(Flag flag, boolean isSet) throws IOException {
        if (isSet) {
            Files.write(path.resolve(flag.name()), new byte[0]);
        } else {
            Files.deleteIfExists(path.resolve(flag.name()));
        }
    }

    /** Returns a channel that locks the directory until it is closed, or null if another run has locked or deleted it. */
    @Nullable
    FileChannel tryLock() throws IOException {
        FileChannel channel;
        try {
            channel = FileChannel.open(path.resolve("lock"), StandardOpenOption.WRITE);
        } catch (NoSuchFileException _) {
            return null;
        }
        if (StreamLocks.tryLockByte(channel, 0) != null && Files.exists(path.resolve("lock"))) {
            return channel;
        }
        channel.close();
        return null;
    }

    FileChannel createAndLock() throws IOException {
        Directories.createPrivate(path);
        Files.createFile(path.resolve("lock"));
        return Objects.requireNonNull(tryLock());
    }

    /** The description goes first, so that no run opens a partly deleted capture. */
    void deleteFiles() throws IOException {
        Files.deleteIfExists(path.resolve(DESCRIPTION));
        Directories.syncPath(path);
        Directories.deleteRecursively(path);
    }

    private static String formatParentName(String table) {
        return RunDirectory.encodeName(table) + ".captures";
    }
}

package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.australis.core.io.BlobStorage;

/** The blobs of a {@link WriteBehindStorage}. Their content bypasses its queue, so it delays no log. Only their paths pass through it. */
final class LocalBlobStorage implements BlobStorage {
    /** Holds the private link of each open blob. It is not in the {@link FileTree}, and is deleted at the start. */
    static final String DIRECTORY = "open-files";

    /** See {@link #reserveSpace}. */
    private static final long MAX_UNCOLLECTED_BYTES = 1L << 30;

    private final BufferedFile.Context files;
    private final FileTree tree;
    private final UnaryOperator<String> pathNormalizer;
    private final LocalBlob.Context context;
    private final AtomicLong linkCount = new AtomicLong();
    private final AtomicLong uncollectedBytes = new AtomicLong();

    LocalBlobStorage(
            BufferedFile.Context files,
            FileTree tree,
            UnaryOperator<String> pathNormalizer,
            String name,
            Consumer<Throwable> failureHandler) {
        this.files = files;
        this.tree = tree;
        this.pathNormalizer = pathNormalizer;
        context = new LocalBlob.Context(
                this::reserveSpace, files.clock(), ThreadPools.createPool(name + "-release", 1), failureHandler);
        Directories.deleteRecursively(files.root().resolve(DIRECTORY));
    }

    @Override
    public BlobWriter createBlob() {
        try {
            Path path = createPrivatePath();
            return new LocalBlob(
                    context,
                    path,
                    FileChannel.open(
                            path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE));
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot create a file in " + files.root().resolve(DIRECTORY) + ": " + exception, exception);
        }
    }

    @Override
    public Blob openBlob(String path) {
        String key = pathNormalizer.apply(path);
        BufferedFile file = tree.findFile(key);
        try {
            if (file == null) {
                throw new NoSuchFileException(key);
            }
            file.awaitPath();
            Path privatePath =
                    Files.createLink(createPrivatePath(), files.root().resolve(key));
            return new LocalBlob(context, privatePath, FileChannel.open(privatePath)).finish();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot open " + files.root().resolve(key) + ": " + exception, exception);
        }
    }

    @Override
    public void linkBlob(Blob blob, String path, Runnable callback) {
        String key = pathNormalizer.apply(path);
        if (tree.isDirectory(key) || !tree.canCreate(key)) {
            throw new UncheckedIOException(
                    "cannot create " + files.root().resolve(key),
                    new IOException("it is a directory, or below a file"));
        }
        LocalBlob source = (LocalBlob) blob;
        Path privatePath = source.beginLink();
        BufferedFile replacedFile = tree.findFile(key);
        if (replacedFile != null) {
            replacedFile.prepareUnlink();
        }
        // A rename replaces the target atomically, and syncs its directories.
        String temporaryKey = DIRECTORY + "/" + linkCount.incrementAndGet();
        files.queue().submit(0, () -> {
            createLink(files.root().resolve(temporaryKey), privatePath);
            source.endLink();
        });
        files.queue()
                .submit(
                        0,
                        () -> files.disk()
                                .rename(temporaryKey, key, () -> files.loop().execute(callback)));
        // A rename between two links of one file keeps both.
        files.queue().submit(0, () -> files.disk().delete(temporaryKey));
        files.queue().wakeWriter();
        if (replacedFile != null) {
            replacedFile.recordUnlink();
        }
        BufferedFile file = new BufferedFile(files, key, blob.size());
        file.recordRename(key);
        tree.add(key, file);
    }

    private static void createLink(Path link, Path existing) {
        try {
            Files.createLink(link, existing);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot link " + existing + " to " + link, exception);
        }
    }

    private Path createPrivatePath() throws IOException {
        Path directory = files.root().resolve(DIRECTORY);
        Directories.createUnsynced(directory);
        return directory.resolve(Long.toString(linkCount.incrementAndGet()));
    }

    /**
     * The last bytes of the disk are for the logs, whose queued writes cannot be refused any more. New blobs replace old ones, which only a full
     * collection frees, and the heap may not need one for days. So it requests one, as the JDK does for direct buffers.
     */
    private void reserveSpace(int byteCount) {
        long maxUncollectedBytes = Math.clamp(
                files.queue().getUsableBytes() / 4, BufferedFile.SYNCHRONOUS_BELOW_BYTES / 4, MAX_UNCOLLECTED_BYTES);
        if (uncollectedBytes.addAndGet(byteCount) > maxUncollectedBytes
                && uncollectedBytes.getAndSet(0) > maxUncollectedBytes) {
            context.releaseExecutor().execute(System::gc);
        }
        if (files.isNearlyFull(0)) {
            throw new UncheckedIOException(
                    "the disk of " + files.root() + " has fewer than " + BufferedFile.SYNCHRONOUS_BELOW_BYTES
                            + " free bytes",
                    new IOException("No space left on device"));
        }
    }
}

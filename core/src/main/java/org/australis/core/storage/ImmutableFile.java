package org.australis.core.storage;

import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.australis.core.AustralisException;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.wire.WireReader;

/**
 * A file that is written once and read at random positions by any thread. Reads block, and verify every byte that they return. The file
 * stays readable after its path is deleted, until it is closed or unreachable.
 *
 * <p>The first page has the {@link FileHeader}. Each further page has {@link #PAGE_CONTENT_BYTES} of content, or the rest of it, and a
 * CRC-32C of those and of its index.
 */
public final class ImmutableFile {
    public static final int PAGE_BYTES = 4096;
    public static final int PAGE_CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;

    private static final int PAGES_PER_READ = 64;

    private final FileId id;
    private final BlobStorage.Blob blob;
    private volatile boolean isDamaged;

    ImmutableFile(FileId id, BlobStorage.Blob blob) {
        this.id = id;
        this.blob = blob;
    }

    /** Opens the file that {@link #saveFiles} has stored in {@code directory}, on the event loop. Throws CORRUPT if it is missing or truncated. */
    public static ImmutableFile open(Storage storage, String directory, FileId id) {
        String path = formatPath(directory, id);
        if (!storage.exists(path)) {
            throw AustralisException.corrupt(path + " does not exist");
        }
        BlobStorage.Blob blob = storage.getBlobStorage().openBlob(path);
        long expectedSize = PAGE_BYTES + id.size() + Integer.BYTES * Math.ceilDiv(id.size(), PAGE_CONTENT_BYTES);
        long size = blob.size();
        if (size != expectedSize) {
            blob.close();
            throw AustralisException.corrupt(path + " has " + size + " bytes instead of " + expectedSize);
        }
        return new ImmutableFile(id, blob);
    }

    public static String formatPath(String directory, FileId id) {
        return directory + "/" + id.hash();
    }

    /**
     * Makes {@code files} durable in {@code directory}, where each replaces any file of its name. A file gets its name only after its
     * content is durable. Call it on the event loop. It fails if one of the files is closed first.
     */
    public static CompletableFuture<Void> saveFiles(
            Environment environment, String directory, List<ImmutableFile> files) {
        return environment
                .scheduler()
                .runOnWorker(false, () -> {
                    files.forEach(file -> file.blob.sync());
                    return files;
                })
                .thenCompose(_ -> CompletableFuture.allOf(files.stream()
                        .map(file -> file.createLink(environment.storage(), formatPath(directory, file.id)))
                        .toArray(CompletableFuture[]::new)));
    }

    private CompletableFuture<Boolean> createLink(Storage storage, String path) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        storage.getBlobStorage().linkBlob(blob, path, () -> result.complete(true));
        return result;
    }

    /** Returns whether the stored bytes in {@code file} have intact pages, and content with the given {@link FileId#hash}. */
    public static boolean isIntact(Storage.File file, String hash) {
        MessageDigest digest = FileId.createDigest();
        byte[] page = new byte[PAGE_BYTES];
        for (long pageIndex = 0; (pageIndex + 1) * PAGE_BYTES < file.size(); pageIndex++) {
            long position = (pageIndex + 1) * PAGE_BYTES;
            int length = (int) Math.min(PAGE_BYTES, file.size() - position);
            file.read(position, page, 0, length);
            if (length <= Integer.BYTES || !isPageIntact(pageIndex, page, 0, length - Integer.BYTES)) {
                return false;
            }
            digest.update(page, 0, length - Integer.BYTES);
        }
        return HexFormat.of().formatHex(digest.digest()).equals(hash);
    }

    public FileId getId() {
        return id;
    }

    /** Returns whether a read has thrown CORRUPT. */
    public boolean isDamaged() {
        return isDamaged;
    }

    /**
     * Reads the content of {@code pageCount} pages to the start of {@code buffer}, which needs {@link #PAGE_BYTES} for each. It returns
     * the length of that content, and throws CORRUPT for a damaged page.
     */
    public int readPages(long firstPage, int pageCount, byte[] buffer) {
        long position = (firstPage + 1) * PAGE_BYTES;
        int length = Math.clamp(blob.size() - position, 0, Math.multiplyExact(pageCount, PAGE_BYTES));
        try {
            blob.read(position, buffer, length);
        } catch (UnreadableDataException exception) {
            throw recordDamage(firstPage, exception.getCause() + "");
        }
        int contentLength = 0;
        for (int offset = 0; offset < length; offset += PAGE_BYTES) {
            int pageLength = Math.min(PAGE_BYTES, length - offset) - Integer.BYTES;
            if (!isPageIntact(firstPage + offset / PAGE_BYTES, buffer, offset, pageLength)) {
                throw recordDamage(firstPage + offset / PAGE_BYTES, "its checksum does not match");
            }
            if (offset > 0) {
                System.arraycopy(buffer, offset, buffer, contentLength, pageLength);
            }
            contentLength += pageLength;
        }
        return contentLength;
    }

    /** Returns whether recent reads have waited for the device, so that {@link #prefetchPages} is worth its cost. */
    public boolean isUncached() {
        return blob.isUncached();
    }

    /** Hints that the pages will be read soon, so that the device reads them in parallel. */
    public void prefetchPages(long[] pages) {
        blob.prefetch(LongStream.of(pages).map(page -> (page + 1) * PAGE_BYTES).toArray(), PAGE_BYTES);
    }

    /** Returns a range of the content. It throws CORRUPT for a damaged page. */
    public byte[] readBytes(long position, int length) {
        Objects.checkFromIndexSize(position, length, id.size());
        byte[] bytes = new byte[length];
        byte[] buffer = new byte[Math.min(PAGES_PER_READ, length / PAGE_CONTENT_BYTES + 2) * PAGE_BYTES];
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int skippedBytes = (int) ((position + copiedBytes) % PAGE_CONTENT_BYTES);
            int pageCount = (int) Math.min(
                    PAGES_PER_READ, Math.ceilDiv((long) skippedBytes + length - copiedBytes, PAGE_CONTENT_BYTES));
            int contentLength = readPages((position + copiedBytes) / PAGE_CONTENT_BYTES, pageCount, buffer);
            int byteCount = Math.min(contentLength - skippedBytes, length - copiedBytes);
            System.arraycopy(buffer, skippedBytes, bytes, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
        return bytes;
    }

    /** Later reads throw {@code UncheckedIOException}. A saved file keeps its path. */
    public void close() {
        blob.close();
    }

    private AustralisException recordDamage(long pageIndex, String reason) {
        isDamaged = true;
        return AustralisException.corrupt("page " + pageIndex + " of file " + id.hash() + " is damaged: " + reason);
    }

    private static boolean isPageIntact(long pageIndex, byte[] bytes, int offset, int contentLength) {
        return computeChecksum(pageIndex, bytes, offset, contentLength)
                == new WireReader(bytes, offset + contentLength, Integer.BYTES).readInt();
    }

    static int computeChecksum(long pageIndex, byte[] bytes, int offset, int contentLength) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, contentLength);
        return (int) checksum.getValue() ^ (int) pageIndex;
    }
}

package org.australis.connectors.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A file that has had a followed path. It stays readable after a rename or a deletion. Thread-safe. */
public final class OpenFile {
    static final int SAMPLE_BYTES = 4096;

    public final FileChannel channel;
    public final long inode;
    private final FileTime creationTime;
    private boolean isDirectSuccessor;
    private byte[] head = {};

    private OpenFile(FileChannel channel, long inode, FileTime creationTime, boolean isDirectSuccessor) {
        this.channel = channel;
        this.inode = inode;
        this.creationTime = creationTime;
        this.isDirectSuccessor = isDirectSuccessor;
    }

    /** Returns whether no other file has had the path since the previous open file, and no call has seen this one truncated. */
    public synchronized boolean verifyDirectSuccession() throws IOException {
        byte[] earlierHead = head;
        head = readBytesBefore(SAMPLE_BYTES);
        isDirectSuccessor &= Arrays.equals(earlierHead, Arrays.copyOf(head, Math.min(head.length, earlierHead.length)));
        return isDirectSuccessor;
    }

    /** Returns null if {@code path} has no file, or changes meanwhile. */
    public static @Nullable OpenFile tryOpen(Path path, boolean isDirectSuccessor) throws IOException {
        long inode = readInode(path);
        try {
            FileTime creationTime =
                    Files.readAttributes(path, BasicFileAttributes.class).creationTime();
            FileChannel channel = FileChannel.open(path);
            if (inode >= 0 && inode == readInode(path)) {
                return new OpenFile(channel, inode, creationTime, isDirectSuccessor);
            }
            channel.close();
            return null;
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Returns -1 if {@code path} has no file. */
    public static long readInode(Path path, LinkOption... options) throws IOException {
        try {
            return (long) Files.getAttribute(path, "unix:ino", options);
        } catch (NoSuchFileException _) {
            return -1;
        }
    }

    /** Returns the file of {@code position} if the directory of {@code path} has it under any name, or else null. */
    public static @Nullable OpenFile findRenamed(Path path, TextPosition position) throws IOException {
        Path directory = (Files.isSymbolicLink(path) ? path.toRealPath() : path).resolveSibling(".");
        for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
            Path entry = directory.resolve(name);
            boolean hasInode = position.fingerprint().startsWith(readInode(entry, LinkOption.NOFOLLOW_LINKS) + " ");
            OpenFile file = hasInode && Files.isRegularFile(entry) ? tryOpen(entry, false) : null;
            if (file != null && file.hasPosition(position)) {
                return file;
            } else if (file != null) {
                file.channel.close();
            }
        }
        return null;
    }

    public boolean hasPosition(TextPosition position) throws IOException {
        return computeFingerprint(position.offset()).equals(position.fingerprint());
    }

    /** Returns the inode, and a checksum of the first and last bytes before {@code offset} or else the creation time. Inodes are reused. */
    public String computeFingerprint(long offset) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update(readBytesBefore(Math.min(offset, SAMPLE_BYTES)));
        checksum.update(readBytesBefore(offset));
        return inode + " " + (offset == 0 ? creationTime.toString() : Long.toHexString(checksum.getValue()));
    }

    /** Returns up to {@link #SAMPLE_BYTES} bytes, and fewer if the file ends before {@code offset}. */
    byte[] readBytesBefore(long offset) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(offset, SAMPLE_BYTES));
        for (int count = 0; count >= 0 && bytes.hasRemaining(); ) {
            count = channel.read(bytes, offset - bytes.remaining());
        }
        return Arrays.copyOf(bytes.array(), bytes.position());
    }
}

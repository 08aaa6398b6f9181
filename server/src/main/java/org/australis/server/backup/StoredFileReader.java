package org.australis.server.backup;

import java.util.Objects;
import org.australis.core.io.Storage;
import org.australis.server.backup.Manifest.StoredFile;

/** Reads a file of a backup from its blocks, and keeps the last block. A damaged block is read as zeros, so the rest of the file still counts. */
final class StoredFileReader implements Storage.File {
    private final BlockStore blocks;
    private final StoredFile file;
    private byte[] block = {};
    private int blockIndex = -1;

    StoredFileReader(BlockStore blocks, StoredFile file) {
        this.blocks = blocks;
        this.file = file;
    }

    @Override
    public long size() {
        return file.size();
    }

    @Override
    public void read(long position, byte[] target, int offset, int length) {
        for (int copiedBytes = 0; copiedBytes < length; ) {
            int index = Math.toIntExact((position + copiedBytes) / BackupMethods.BLOCK_BYTES);
            if (index != blockIndex) {
                String hash = file.blockHashes().get(index);
                block = Objects.requireNonNullElseGet(
                        blocks.tryReadBlock(hash), () -> new byte[BackupMethods.BLOCK_BYTES]);
                blockIndex = index;
            }
            int blockOffset = (int) ((position + copiedBytes) % BackupMethods.BLOCK_BYTES);
            int byteCount = Math.min(length - copiedBytes, BackupMethods.BLOCK_BYTES - blockOffset);
            System.arraycopy(block, blockOffset, target, offset + copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
    }

    @Override
    public void append(byte[] bytes, int offset, int length) {
        throw createReadOnlyError();
    }

    @Override
    public void overwrite(long position, byte[] bytes) {
        throw createReadOnlyError();
    }

    @Override
    public void truncate(long size) {
        throw createReadOnlyError();
    }

    @Override
    public void sync(Runnable callback) {
        throw createReadOnlyError();
    }

    @Override
    public void close() {}

    private UnsupportedOperationException createReadOnlyError() {
        return new UnsupportedOperationException(file.path() + " is in a backup");
    }
}

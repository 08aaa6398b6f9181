package org.australis.server.backup;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.server.backup.BackupMethods.Block;
import org.australis.server.backup.BackupMethods.BlockRequest;
import org.australis.server.backup.BackupMethods.SourceFile;
import org.australis.server.backup.Manifest.StoredFile;

/** Stores captured files. It transfers only the blocks that the previous backup and the earlier attempts lack. Thread-safe. */
final class FileDownloader {
    private static final int CONCURRENT_FILE_COUNT = 4;
    private static final int MAX_REQUESTS_PER_NODE = 8;

    /** Bounds the memory of the command. It is fair, so that no session becomes idle. */
    private final Semaphore requestPermits = new Semaphore(128, true);

    private final Map<String, Semaphore> permitsByNode = new ConcurrentHashMap<>();
    private final Map<String, StoredFile> knownFilesByPath = new ConcurrentHashMap<>();
    private final AtomicLong transferredBytes = new AtomicLong();
    private final BlockStore blocks;
    private final List<StoredFile> previousFiles;

    FileDownloader(BlockStore blocks, List<StoredFile> knownFiles) {
        this.blocks = blocks;
        previousFiles = knownFiles;
        knownFiles.forEach(file -> knownFilesByPath.put(file.path(), file));
    }

    /** Returns the files of the previous backup. */
    List<StoredFile> listPreviousFiles() {
        return previousFiles;
    }

    long getTransferredBytes() {
        return transferredBytes.get();
    }

    List<StoredFile> downloadFiles(NodeSessions sessions, String node, List<SourceFile> files) {
        return ConcurrentTasks.mapAll(files, CONCURRENT_FILE_COUNT, file -> downloadFile(sessions, node, file));
    }

    StoredFile downloadFile(NodeSessions sessions, String node, SourceFile file) {
        StoredFile known = knownFilesByPath.getOrDefault(file.path(), new StoredFile(file.path(), 0, "", List.of()));
        int blockCount = Math.toIntExact(Math.ceilDiv(file.size(), BackupMethods.BLOCK_BYTES));
        List<String> hashes = ConcurrentTasks.mapAll(
                IntStream.range(0, blockCount).boxed().toList(),
                MAX_REQUESTS_PER_NODE,
                index -> runWithPermits(node, () -> {
                    String knownHash = index < known.blockHashes().size()
                                    && blocks.hasIntactBlock(known.blockHashes().get(index))
                            ? known.blockHashes().get(index)
                            : "";
                    // The request for the first block keeps the session open while unchanged files are verified.
                    return index > 0 && !knownHash.isEmpty() && known.version().equals(file.version())
                            ? knownHash
                            : storeBlock(
                                    sessions.readBlock(
                                            node,
                                            file.path(),
                                            new BlockRequest(sessions.getId(), file.id(), index, knownHash)),
                                    knownHash);
                }));
        StoredFile stored = new StoredFile(file.path(), file.size(), file.version(), hashes);
        knownFilesByPath.put(file.path(), stored);
        return stored;
    }

    /** Makes later attempts compare each block of {@code files}, whose capture may have changed while it was read, or had a temporary read error. */
    void distrustVersions(List<SourceFile> files) {
        files.forEach(file -> knownFilesByPath.computeIfPresent(
                file.path(), (path, known) -> new StoredFile(path, known.size(), "", known.blockHashes())));
    }

    private String storeBlock(Block block, String knownHash) {
        if (!block.hash().equals(knownHash)) {
            if (!BlockStore.computeHash(block.bytes()).equals(block.hash())) {
                throw BackupMethods.createRetryError("block " + block.hash() + " was damaged in transit");
            }
            blocks.writeBlock(block.hash(), block.bytes());
            transferredBytes.addAndGet(block.bytes().length);
        }
        return block.hash();
    }

    private String runWithPermits(String node, Supplier<String> task) {
        Semaphore nodePermits = permitsByNode.computeIfAbsent(node, _ -> new Semaphore(MAX_REQUESTS_PER_NODE));
        nodePermits.acquireUninterruptibly();
        requestPermits.acquireUninterruptibly();
        try {
            return task.get();
        } finally {
            requestPermits.release();
            nodePermits.release();
        }
    }
}

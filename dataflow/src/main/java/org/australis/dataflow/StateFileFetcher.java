package org.australis.dataflow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.transport.file.FileDownload;
import org.australis.transport.file.FileTransfer;
import org.jspecify.annotations.Nullable;

/** Gets the files of a peer's checkpoint, one at a time. It copies neither those that the replica has, nor those of an attempt that failed later. */
final class StateFileFetcher {
    private final FileTransfer transfer;
    private final ReplicaFiles files;
    private final Map<FileId, ImmutableFile> fetchedFiles = new HashMap<>();
    private @Nullable FileDownload download;

    StateFileFetcher(FileTransfer transfer, ReplicaFiles files) {
        this.transfer = transfer;
        this.files = files;
    }

    /** Completes, possibly at once, with the file of each id. An earlier call must have ended. */
    CompletableFuture<List<ImmutableFile>> fetchFiles(List<FileId> ids, String peerName) {
        fetchedFiles.keySet().retainAll(ids);
        for (FileId id : ids) {
            ImmutableFile saved = files.findSavedFile(id);
            if (saved != null) {
                fetchedFiles.put(id, saved);
            } else if (!fetchedFiles.containsKey(id)) {
                download = transfer.fetchFile(id, List.of(peerName));
                return download.getResult().thenCompose(file -> {
                    download = null;
                    files.getStoreFiles().registerFile(file);
                    fetchedFiles.put(id, file);
                    return fetchFiles(ids, peerName);
                });
            }
        }
        return CompletableFuture.completedFuture(ids.stream()
                .map(id -> Objects.requireNonNull(fetchedFiles.get(id)))
                .toList());
    }

    void cancelFetch() {
        FileDownload cancelled = download;
        download = null;
        if (cancelled != null) {
            cancelled.cancel();
        }
    }

    void releaseFiles() {
        fetchedFiles.clear();
    }
}

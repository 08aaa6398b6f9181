package org.australis.transport.file;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.io.Futures;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies {@link ImmutableFile}s between nodes. A node has one, which is used on its event loop. A {@link FileDownload} requests ranges of a file by
 * its id, so any holder can continue where another has stopped. Workers do all reads and writes.
 */
public final class FileTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(FileTransfer.class);

    /** Finds a file that this node holds. The transfer never closes it. */
    public interface FileSource {
        @Nullable
        ImmutableFile findFile(FileId id);
    }

    /** The answer has {@code position} and the bytes, or no bytes if the node has no intact copy. */
    record RangeRequest(FileId id, long position, int length) {
        void write(WireWriter writer) {
            id.write(writer);
            writer.writeVarLong(position);
            writer.writeVarLong(length);
        }

        static RangeRequest read(WireReader reader) {
            return new RangeRequest(FileId.read(reader), reader.readVarLong(), reader.readCount(MAX_RANGE_BYTES));
        }
    }

    static final int MAX_RANGE_BYTES = 64 * ImmutableFile.PAGE_CONTENT_BYTES;

    private final Endpoint endpoint;
    private final List<FileSource> sources = new ArrayList<>();

    public FileTransfer(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    public void start() {
        endpoint.messenger().listen(Service.FILE_TRANSFER, _ -> new RangeServer());
    }

    public void addSource(FileSource source) {
        sources.add(source);
    }

    public void removeSource(FileSource source) {
        sources.remove(source);
    }

    /** Starts to copy a file from the first of {@code holders} that answers. */
    public FileDownload fetchFile(FileId id, List<String> holders) {
        FileDownload download = new FileDownload(endpoint, id, holders);
        download.start();
        return download;
    }

    /** Answers the requests of one session in order, with one read at a time. */
    private final class RangeServer implements SessionHandler {
        private final ArrayDeque<RangeRequest> requests = new ArrayDeque<>();
        private boolean isReading;

        @Override
        public void onMessage(Session session, WireReader message) {
            requests.add(RangeRequest.read(message));
            onWritable(session);
        }

        @Override
        public void onWritable(Session session) {
            if (isReading || requests.isEmpty() || !session.isWritable()) {
                return;
            }
            RangeRequest request = requests.remove();
            ImmutableFile file = sources.stream()
                    .map(source -> source.findFile(request.id()))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            isReading = true;
            Futures.addCallbacks(
                    endpoint.scheduler()
                            .offloadInBackground(() ->
                                    file == null ? new byte[0] : file.readBytes(request.position(), request.length())),
                    bytes -> sendRange(session, request, bytes),
                    error -> {
                        LOG.warn(
                                "Cannot send file {} to {}: {}",
                                request.id().hash(),
                                session.getPeerName(),
                                error.getMessage());
                        sendRange(session, request, new byte[0]);
                    });
        }

        private void sendRange(Session session, RangeRequest request, byte[] bytes) {
            isReading = false;
            session.send(writer -> {
                writer.writeVarLong(request.position());
                writer.writeBytes(bytes);
            });
            onWritable(session);
        }
    }
}

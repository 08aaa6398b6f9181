package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.australis.core.io.Futures;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.TransferTimeout;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy a peer's state and the output that the local logs lack. Stable output is the same on every replica,
 * so it is appended as it arrives, and stays valid if the attempt fails.
 */
final class ReplicaDownload implements SessionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDownload.class);

    /** How far the attempt has come. */
    enum State {
        RUNNING,
        /** The peer's state was adopted, or it is not ahead. */
        DONE,
        FAILED
    }

    private final StageReplica replica;
    private final List<Feed> outputs;
    private final ReplicaUpload.Request request;
    private final Session session;
    private final TransferTimeout timeout;
    private final Storage storage;
    private final StateCopyQueue stateCopies;
    private final StateFileFetcher fileFetcher;
    private List<FileId> fileIds = List.of();
    private State state = State.RUNNING;
    private @Nullable DownloadBuffer buffer;
    /** The peer's checkpoint without its state, once all of it has arrived. */
    private @Nullable Checkpoint checkpoint;

    private int outputIndex;

    ReplicaDownload(
            Endpoint endpoint,
            StateCopyQueue stateCopies,
            StateFileFetcher fileFetcher,
            StageReplica replica,
            String peerName,
            ReplicaUpload.Request request,
            TransferTimeout timeout) {
        storage = endpoint.storage();
        this.stateCopies = stateCopies;
        this.fileFetcher = fileFetcher;
        this.timeout = timeout;
        timeout.recordActivity();
        this.replica = replica;
        this.request = request;
        outputs = replica.getOutput().getFeeds();
        session = endpoint.messenger().connect(peerName, Service.REPLICA_RECOVERY, TrafficClass.BULK, this);
    }

    State pollState() {
        if (state == State.RUNNING && outputIndex < outputs.size() && timeout.tryExpire(session)) {
            abort();
        }
        return state;
    }

    boolean hasCopiedState() {
        return checkpoint != null;
    }

    void abort() {
        finish(State.FAILED);
    }

    @Override
    public void onOpen(Session opened) {
        opened.send(request::write);
    }

    @Override
    public void onMessage(Session source, WireReader message) {
        timeout.recordActivity();
        try {
            if (checkpoint != null) {
                acceptOutput(checkpoint, FeedMessage.read(message));
            } else {
                acceptCheckpointPart(message.readVarInt(), message.readBytes());
                fileIds = message.remaining() > 0 ? message.readList(FileId::read) : List.of();
            }
        } catch (UncheckedIOException exception) {
            replica.onFailure(exception);
        }
    }

    @Override
    public void onClose(Session closed) {
        abort();
    }

    private void acceptCheckpointPart(int totalByteCount, byte[] part) {
        if (totalByteCount == 0) {
            finish(State.DONE);
            return;
        }
        if (buffer == null) {
            buffer = new DownloadBuffer(storage, stateCopies, request.fragment(), totalByteCount, outputs.size());
        }
        buffer.appendPart(part);
        if (buffer.isComplete()) {
            checkpoint = buffer.readHeader();
            for (int index = 0; index < outputs.size(); index++) {
                outputs.get(index).skipTo(checkpoint.retainedFrom().get(index));
            }
        }
    }

    private void acceptOutput(Checkpoint copy, FeedMessage message) {
        if (message instanceof FeedMessage.Data data) {
            outputs.get(outputIndex).accept(data.segment());
        } else if (message instanceof FeedMessage.Damaged damaged) {
            // This replica may be the only one that can still compute the span.
            if (!replica.tryResumeRedo()) {
                // The next attempt continues after the span, which is then repaired like any other.
                outputs.get(outputIndex).skipDamagedSpan(damaged.end());
            }
            abort();
        } else if (outputs.get(outputIndex).getStableFrontier() < copy.cursor()) {
            abort();
        } else if (++outputIndex == outputs.size()) {
            Futures.addCallbacks(fileFetcher.fetchFiles(fileIds, session.getPeerName()), this::acceptFiles, error -> {
                if (state == State.RUNNING) {
                    LOG.warn(
                            "Cannot copy the files of {} from {}: {}",
                            request.fragment(),
                            session.getPeerName(),
                            error.getMessage());
                    abort();
                }
            });
        }
    }

    private void acceptFiles(List<ImmutableFile> files) {
        session.close();
        DownloadBuffer source = Objects.requireNonNull(buffer);
        source.awaitMemory(() -> adoptState(source, files));
    }

    private void adoptState(DownloadBuffer source, List<ImmutableFile> files) {
        try {
            Checkpoint copy = source.readCheckpoint().withFiles(files);
            finish(State.DONE);
            replica.adoptState(copy);
        } catch (UncheckedIOException exception) {
            abort();
            replica.onFailure(exception);
        } catch (RuntimeException exception) {
            LOG.warn("Cannot load the state of {} from {}", request.fragment(), session.getPeerName(), exception);
            abort();
        }
    }

    private void finish(State finalState) {
        session.close();
        state = finalState;
        fileFetcher.cancelFetch();
        if (finalState == State.DONE) {
            fileFetcher.releaseFiles();
        }
        if (buffer != null) {
            buffer.close();
            buffer = null;
        }
        if (checkpoint != null && !replica.isClosed()) {
            // A stopped replica emits nothing that would announce the copied output, and may need no further attempt.
            replica.getOutput().announceLoggedOutput();
        }
    }
}

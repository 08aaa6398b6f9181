package org.australis.cluster.fragment;

import java.io.UncheckedIOException;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.Futures;
import org.australis.protocol.feed.Feed;
import org.australis.protocol.feed.FeedMessage;
import org.australis.protocol.session.Service;
import org.australis.protocol.session.Session;
import org.australis.protocol.session.SessionHandler;
import org.australis.protocol.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to copy a peer's checkpoint and retained output into a new generation of the local store. */
final class ReplicaDownload implements SessionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDownload.class);
    private static final long CONNECT_TIMEOUT_NANOS = 2 * Timestamps.SECOND;

    /** How far the attempt has come. */
    enum State {
        REQUESTING,
        COPYING,
        SAVING,
        SAVED,
        PEER_NOT_AHEAD,
        FAILED
    }

    private final Endpoint endpoint;
    private final FragmentId id;
    private final long localCursor;
    private final long generation;
    private final long startNanos;
    private final Session session;
    private State state = State.REQUESTING;
    private ReplicaStore.@Nullable Recovered copy;
    private int outputIndex;

    ReplicaDownload(Endpoint endpoint, FragmentId id, String peerName, long localCursor, long generation) {
        this.endpoint = endpoint;
        this.id = id;
        this.localCursor = localCursor;
        this.generation = generation;
        startNanos = endpoint.monotonicNanos();
        session = endpoint.messenger().connect(peerName, Service.REPLICA_RECOVERY, TrafficClass.BULK, this);
    }

    State pollState() {
        if (state == State.REQUESTING
                && !session.isOpen()
                && endpoint.monotonicNanos() - startNanos > CONNECT_TIMEOUT_NANOS) {
            abort();
        }
        return state;
    }

    /** Ends the attempt, and deletes the copy unless it is whole. */
    void abort() {
        session.close();
        if (state != State.SAVED) {
            state = State.FAILED;
            if (copy != null) {
                copy.store().delete();
            }
        }
    }

    @Override
    public void onOpen(Session opened) {
        opened.send(writer -> {
            id.write(writer);
            writer.writeLong(localCursor);
        });
    }

    @Override
    public void onMessage(Session source, WireReader message) {
        try {
            if (copy != null) {
                acceptOutput(copy, FeedMessage.read(message));
            } else if (message.readBoolean()) {
                Checkpoint checkpoint = Checkpoint.decode(message.readBytes());
                copy = new ReplicaStore.Recovered(
                        ReplicaStore.createEmpty(endpoint.storage(), id, generation, checkpoint.retainedFrom()),
                        checkpoint);
                state = State.COPYING;
            } else {
                session.close();
                state = State.PEER_NOT_AHEAD;
            }
        } catch (UncheckedIOException exception) {
            onError(exception);
        }
    }

    @Override
    public void onClose(Session closed) {
        abort();
    }

    private void acceptOutput(ReplicaStore.Recovered target, FeedMessage message) {
        List<Feed> outputs = target.store().getOutputs();
        if (message instanceof FeedMessage.Data data) {
            outputs.get(outputIndex).accept(data.segment(), false);
        } else if (outputs.get(outputIndex).getStableFrontier()
                < target.checkpoint().cursor()) {
            abort();
        } else if (++outputIndex == outputs.size()) {
            session.close();
            state = State.SAVING;
            Futures.addCallbacks(
                    target.store().save(target.checkpoint()),
                    _ -> {
                        target.store().close();
                        state = State.SAVED;
                    },
                    this::onError);
        }
    }

    private void onError(RuntimeException error) {
        LOG.warn("Cannot store a copy of {}: {}", id, error.getMessage());
        abort();
    }
}

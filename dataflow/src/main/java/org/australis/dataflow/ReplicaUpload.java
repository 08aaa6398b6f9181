package org.australis.dataflow;

import java.util.ArrayDeque;
import java.util.List;
import org.australis.core.io.Scheduler;
import org.australis.core.storage.FileId;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.BacklogSender;
import org.australis.transport.file.FileTransfer;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Sends a replica's state to a peer that is behind: a checkpoint, and then what each output log lacks, as in a fetch. The peer can fetch the files of that checkpoint until it closes the session. */
final class ReplicaUpload implements SessionHandler {
    /**
     * The first and only message of the peer.
     *
     * @param needsCheckpointAhead whether only a durable checkpoint beyond {@code cursor} makes a copy worth its cost
     * @param outputEnds the stable frontier of each of the peer's outputs
     */
    record Request(FragmentId fragment, long cursor, boolean needsCheckpointAhead, List<Long> outputEnds) {
        void write(WireWriter writer) {
            fragment.write(writer);
            writer.writeLong(cursor);
            writer.writeBoolean(needsCheckpointAhead);
            writer.writeList(outputEnds, WireWriter::writeLong);
        }

        static Request read(WireReader reader) {
            return new Request(
                    FragmentId.read(reader),
                    reader.readLong(),
                    reader.readBoolean(),
                    reader.readList(WireReader::readLong));
        }
    }

    private final FragmentHost host;
    private final Scheduler scheduler;
    private final int partBytes;
    private final StateCopyQueue.Reservation reservation;
    private final FileTransfer fileTransfer;
    private final FileTransfer.FileSource fileSource = this::findFile;
    private List<ImmutableFile> files = List.of();
    private @Nullable BacklogSender sender;

    ReplicaUpload(
            FragmentHost host,
            Scheduler scheduler,
            StateCopyQueue stateCopies,
            FileTransfer fileTransfer,
            int partBytes) {
        this.fileTransfer = fileTransfer;
        reservation = stateCopies.createReservation(StateCopyQueue.Purpose.UPLOAD);
        this.partBytes = partBytes;
        this.host = host;
        this.scheduler = scheduler;
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        Request request = Request.read(message);
        StageReplica replica = host.findReplica(request.fragment());
        if (replica == null) {
            // The replica may still be starting, so the peer must ask again.
            session.close();
            return;
        }
        if (!replica.getCapturer().isAheadOf(request)) {
            sendState(session, replica, request, null);
            return;
        }
        // The peer abandons a request that waits for too long, and asks again with a longer timeout.
        replica.getCapturer().captureState(reservation, checkpoint -> {
            if (checkpoint == null || !session.isOpen()) {
                reservation.releaseMemory();
                session.close();
            } else {
                sendState(session, replica, request, checkpoint);
            }
        });
    }

    private void sendState(Session session, StageReplica replica, Request request, @Nullable Checkpoint checkpoint) {
        if (checkpoint != null && !checkpoint.files().isEmpty()) {
            files = checkpoint.files();
            fileTransfer.addSource(fileSource);
        }
        ArrayDeque<BacklogSender.Cursor> cursors = new ArrayDeque<>();
        cursors.add(openCheckpointCursor(checkpoint == null ? ChunkedBytes.EMPTY : checkpoint.encode()));
        for (int output = 0;
                checkpoint != null && output < checkpoint.retainedFrom().size();
                output++) {
            long from = Math.max(
                    checkpoint.retainedFrom().get(output), request.outputEnds().get(output));
            cursors.add(replica.openCursor(output, from, replica.getCapturer().findUploadEnd(checkpoint), List::of));
        }
        sender = new BacklogSender(scheduler, session, new CursorSequence(cursors));
        sender.onWritable();
    }

    private @Nullable ImmutableFile findFile(FileId id) {
        return files.stream()
                .filter(file -> file.getId().equals(id))
                .findFirst()
                .orElse(null);
    }

    private static final class CursorSequence implements BacklogSender.Cursor {
        private final ArrayDeque<BacklogSender.Cursor> cursors;

        CursorSequence(ArrayDeque<BacklogSender.Cursor> cursors) {
            this.cursors = cursors;
        }

        @Override
        public void prefetch(Runnable callback) {
            cursors.getFirst().prefetch(callback);
        }

        @Override
        public boolean sendNext(Session session) {
            if (!cursors.getFirst().sendNext(session)) {
                cursors.removeFirst();
            }
            return !cursors.isEmpty();
        }
    }

    /** Each message has the checkpoint's total size and its next part, and the last one also the ids of its files. A size of 0 means that the state is not ahead. */
    private BacklogSender.Cursor openCheckpointCursor(ChunkedBytes bytes) {
        reservation.retainBytes(bytes.getSize());
        WireReader remaining = new WireReader(bytes);
        return session -> {
            byte[] part = remaining.readRaw(Math.min(remaining.remaining(), partBytes));
            session.send(writer -> {
                writer.writeVarLong(bytes.getSize());
                writer.writeBytes(part);
                if (remaining.remaining() == 0 && !files.isEmpty()) {
                    writer.writeList(files, (output, file) -> file.getId().write(output));
                }
            });
            if (remaining.remaining() == 0) {
                reservation.releaseMemory();
            }
            return remaining.remaining() > 0;
        };
    }

    @Override
    public void onWritable(Session session) {
        if (sender != null) {
            sender.onWritable();
        }
    }

    @Override
    public void onClose(Session session) {
        sender = null;
        fileTransfer.removeSource(fileSource);
        reservation.releaseMemory();
    }
}

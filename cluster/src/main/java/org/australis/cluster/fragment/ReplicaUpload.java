package org.australis.cluster.fragment;

import java.util.ArrayDeque;
import org.australis.core.io.Scheduler;
import org.australis.core.wire.WireReader;
import org.australis.protocol.exchange.BacklogSender;
import org.australis.protocol.session.Session;
import org.australis.protocol.session.SessionHandler;
import org.jspecify.annotations.Nullable;

/** Sends a replica's state to a peer that is behind: a flag, a checkpoint, and then each output log as in a fetch. */
final class ReplicaUpload implements SessionHandler {
    private final FragmentHost host;
    private final Scheduler scheduler;
    private @Nullable BacklogSender sender;

    ReplicaUpload(FragmentHost host, Scheduler scheduler) {
        this.host = host;
        this.scheduler = scheduler;
    }

    @Override
    public void onMessage(Session session, WireReader request) {
        StageReplica replica = host.findReplica(FragmentId.read(request));
        if (replica == null) {
            // The replica may still be starting, so the peer must ask again.
            session.close();
            return;
        }
        Checkpoint checkpoint = replica.captureStateAheadOf(request.readLong());
        if (checkpoint == null) {
            session.send(writer -> writer.writeBoolean(false));
            return;
        }
        session.send(writer -> {
            writer.writeBoolean(true);
            writer.writeBytes(checkpoint.encode());
        });
        ArrayDeque<BacklogSender.Cursor> cursors = new ArrayDeque<>();
        for (long retainedFrom : checkpoint.retainedFrom()) {
            cursors.add(replica.openCursor(cursors.size(), retainedFrom, checkpoint.cursor()));
        }
        sender = new BacklogSender(scheduler, session, target -> {
            if (!cursors.getFirst().sendNext(target)) {
                cursors.removeFirst();
            }
            return !cursors.isEmpty();
        });
        sender.onWritable();
    }

    @Override
    public void onWritable(Session session) {
        if (sender != null) {
            sender.onWritable();
        }
    }
}

package org.australis.catalog;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.transport.session.Messenger;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;

/** A session on which a voter or a parent sends the changes of the catalog to this node's copy. */
final class CatalogWatch implements SessionHandler {
    private final CatalogCopy copy;
    private final Session session;
    private final String source;
    private final Runnable leaderListener;
    private final List<byte[]> receivedSlices = new ArrayList<>();
    private String leader = "";

    CatalogWatch(Messenger messenger, String source, CatalogCopy copy, Runnable leaderListener) {
        this.leaderListener = leaderListener;
        this.copy = copy;
        this.source = source;
        this.session = messenger.connect(source, Service.CATALOG_WATCH, TrafficClass.CONTROL, this);
    }

    String getSource() {
        return source;
    }

    /** Returns the leader that the source knows, or empty if it knows none or is unreachable. */
    String getLeader() {
        return leader;
    }

    boolean hasLeader() {
        return !leader.isEmpty();
    }

    void close() {
        session.close();
    }

    @Override
    public void onOpen(Session openedSession) {
        openedSession.send(writer -> writer.writeVarLong(copy.getReceivedVersion()));
    }

    @Override
    public void onMessage(Session sender, WireReader message) {
        boolean isLast = message.readBoolean();
        receivedSlices.add(message.readBytes());
        if (!isLast) {
            sender.send(_ -> {});
            return;
        }
        CatalogProtocol.Update update =
                CatalogProtocol.Update.read(new WireReader(ByteSlices.joinSlices(receivedSlices)));
        receivedSlices.clear();
        // The copy's listeners publish the leader, so it is set first.
        leader = update.leader();
        if (!copy.applyUpdate(source, update)) {
            leader = "";
        }
        leaderListener.run();
    }

    @Override
    public void onClose(Session closedSession) {
        receivedSlices.clear();
        leader = "";
        leaderListener.run();
    }
}

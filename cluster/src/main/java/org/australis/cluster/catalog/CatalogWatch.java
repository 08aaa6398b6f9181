package org.australis.cluster.catalog;

import org.australis.core.wire.WireReader;
import org.australis.protocol.session.Messenger;
import org.australis.protocol.session.Service;
import org.australis.protocol.session.Session;
import org.australis.protocol.session.SessionHandler;
import org.australis.protocol.session.TrafficClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A session on which a voter or a parent sends the changes of the catalog to this node's copy. */
final class CatalogWatch implements SessionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogWatch.class);

    private final CatalogCopy copy;
    private final Session session;
    private final String source;
    private final Runnable leaderListener;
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
        CatalogProtocol.Update update = CatalogProtocol.Update.read(message);
        if (!copy.isCompatible(update.catalogId())) {
            LOG.error(
                    "node {} serves another catalog than this node's copy; restore the voters' disks, or erase this node's",
                    source);
            return;
        }
        leader = update.leader();
        copy.applyDelta(update.catalogId(), update.delta());
        leaderListener.run();
    }

    @Override
    public void onClose(Session closedSession) {
        leader = "";
        leaderListener.run();
    }
}

package org.australis.cluster.catalog;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.australis.core.wire.WireReader;
import org.australis.protocol.session.Messenger;
import org.australis.protocol.session.Service;
import org.australis.protocol.session.Session;
import org.australis.protocol.session.SessionHandler;

/** Serves the watches of other nodes. Versions that are published while a connection is full are sent as one delta. */
public final class CatalogPublisher {
    private final Set<Watcher> watchers = new LinkedHashSet<>();
    private final LongSupplier catalogIdSupplier;
    private CatalogState state = CatalogState.EMPTY;
    private String leader = "";

    public CatalogPublisher(LongSupplier catalogIdSupplier) {
        this.catalogIdSupplier = catalogIdSupplier;
    }

    public void acceptWatches(Messenger messenger) {
        messenger.listen(Service.CATALOG_WATCH, Watcher::new);
    }

    /** Sends a durable state, unless it is older than the last one, and the name of the leader, which may be empty. */
    public void publishState(CatalogState newState, String newLeader) {
        if (newState.getVersion() > state.getVersion()) {
            state = newState;
        }
        leader = newLeader;
        watchers.forEach(Watcher::sendUpdate);
    }

    public long getVersion() {
        return state.getVersion();
    }

    public String getLeader() {
        return leader;
    }

    public CatalogProtocol.Update createUpdate(long knownVersion) {
        return new CatalogProtocol.Update(catalogIdSupplier.getAsLong(), leader, state.createDelta(knownVersion));
    }

    private final class Watcher implements SessionHandler {
        private final Session session;
        private long sentVersion;
        private String sentLeader = "";

        Watcher(Session session) {
            this.session = session;
        }

        @Override
        public void onMessage(Session sender, WireReader message) {
            sentVersion = message.readVarLong();
            watchers.add(this);
            sendUpdate();
        }

        @Override
        public void onWritable(Session writableSession) {
            sendUpdate();
        }

        @Override
        public void onClose(Session closedSession) {
            watchers.remove(this);
        }

        void sendUpdate() {
            boolean changed = state.getVersion() > sentVersion || !leader.equals(sentLeader);
            if (changed && session.isWritable()) {
                session.send(createUpdate(sentVersion)::write);
                sentVersion = Math.max(sentVersion, state.getVersion());
                sentLeader = leader;
            }
        }
    }
}

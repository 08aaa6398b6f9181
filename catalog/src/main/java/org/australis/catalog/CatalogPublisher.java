package org.australis.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.transport.session.Messenger;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;

/**
 * Serves the watches of other nodes. A large update is sent in slices, of which few are unacknowledged, so that other
 * messages on the connection pass it. Versions that are published meanwhile are sent as one delta.
 */
public final class CatalogPublisher {
    private static final int MAX_UNACKNOWLEDGED_SLICE_COUNT = 8;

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

    /** Serves no state until the next one is published. */
    void withdrawState() {
        state = CatalogState.EMPTY;
        publishState(state, "");
    }

    public long getVersion() {
        return state.getVersion();
    }

    public String getLeader() {
        return leader;
    }

    /** Returns the encoded update from {@code knownVersion}. From a later version than the state's, it has only a hash. */
    public byte[] encodeUpdate(long knownVersion) {
        WireWriter writer = new WireWriter();
        new CatalogProtocol.Update(catalogIdSupplier.getAsLong(), leader, state.createDelta(knownVersion))
                .write(writer);
        return writer.toByteArray();
    }

    /** The first message of a watch is the node's version. Each later one acknowledges a slice other than the last. */
    private final class Watcher implements SessionHandler {
        private final Session session;
        private final Deque<byte[]> unsentSlices = new ArrayDeque<>();
        private int unacknowledgedSliceCount;
        private long knownVersion;
        private long sentVersion;
        private String sentLeader = "";

        Watcher(Session session) {
            this.session = session;
        }

        @Override
        public void onMessage(Session sender, WireReader message) {
            if (watchers.add(this)) {
                knownVersion = message.readVarLong();
            } else {
                unacknowledgedSliceCount--;
            }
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
            while (unacknowledgedSliceCount < MAX_UNACKNOWLEDGED_SLICE_COUNT
                    && (!unsentSlices.isEmpty() || state.getVersion() != sentVersion || !leader.equals(sentLeader))
                    && session.isWritable()) {
                if (unsentSlices.isEmpty()) {
                    unsentSlices.addAll(ByteSlices.splitBytes(encodeUpdate(knownVersion), TransactionPart.MAX_BYTES));
                    sentVersion = state.getVersion();
                    sentLeader = leader;
                    knownVersion = Math.max(knownVersion, sentVersion);
                }
                byte[] slice = unsentSlices.remove();
                boolean isLast = unsentSlices.isEmpty();
                unacknowledgedSliceCount += isLast ? 0 : 1;
                session.send(writer -> {
                    writer.writeBoolean(isLast);
                    writer.writeBytes(slice);
                });
            }
        }
    }
}

package org.australis.transport.session;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.australis.core.io.HeapBudget;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;

/**
 * The messages of one link that are sent in parts, as its credit allows. Sessions take turns, so a large message delays only
 * the later ones of its own session. It is not copied before its parts are framed.
 */
final class MessageQueues {
    private record QueuedMessage(WireReader reader, int byteCount) {}

    private final FrameWriter writer;
    private final HeapBudget.Account account;

    /** No queue is empty. The first session has the next turn. */
    private final LinkedHashMap<Long, ArrayDeque<QueuedMessage>> queuesBySession = new LinkedHashMap<>();

    private final Set<Long> closingSessions = new HashSet<>();

    MessageQueues(FrameWriter writer, HeapBudget heap) {
        account = heap.openAccount(HeapBudget.Holder.MESSAGES);
        this.writer = writer;
    }

    boolean isEmpty() {
        return queuesBySession.isEmpty();
    }

    /** Returns whether the large messages of all links take over an eighth of the heap, or what the heap budget leaves them. */
    boolean isNodeOverQuota() {
        return account.isHolderOverQuota(8);
    }

    boolean hasMessages(long sessionId) {
        return !isEmpty() && queuesBySession.containsKey(sessionId);
    }

    void addMessage(long sessionId, ChunkedBytes message) {
        queuesBySession
                .computeIfAbsent(sessionId, _ -> new ArrayDeque<>())
                .add(new QueuedMessage(new WireReader(message), message.getSize()));
        account.addBytes(message.getSize());
    }

    /** Closes a session after its messages. */
    void closeSession(long sessionId) {
        if (hasMessages(sessionId)) {
            closingSessions.add(sessionId);
        } else {
            writer.writeClose(sessionId);
        }
    }

    void discardMessages(long sessionId) {
        ArrayDeque<QueuedMessage> queue = queuesBySession.remove(sessionId);
        if (queue != null) {
            queue.forEach(message -> account.addBytes(-message.byteCount()));
        }
        closingSessions.remove(sessionId);
    }

    void discardAllMessages() {
        queuesBySession.clear();
        account.setBytes(0);
    }

    /** Writes one record of the session whose turn it is. There must be a message. */
    void writeNextPart() {
        Map.Entry<Long, ArrayDeque<QueuedMessage>> entry = queuesBySession.pollFirstEntry();
        long sessionId = entry.getKey();
        ArrayDeque<QueuedMessage> queue = entry.getValue();
        writer.writeNextPart(sessionId, queue.getFirst().reader());
        if (queue.getFirst().reader().remaining() == 0) {
            account.addBytes(-queue.removeFirst().byteCount());
        }
        if (!queue.isEmpty()) {
            queuesBySession.put(sessionId, queue);
        } else if (closingSessions.remove(sessionId)) {
            writer.writeClose(sessionId);
        }
    }
}

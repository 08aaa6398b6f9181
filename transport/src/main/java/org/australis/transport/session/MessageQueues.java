package org.australis.transport.session;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;

/**
 * The messages of one link that are sent in parts, as its credit allows. Sessions take turns, so a large message delays only
 * the later ones of its own session. It is not copied before its parts are framed.
 */
final class MessageQueues {
    private final FrameWriter writer;

    /** No queue is empty. The first session has the next turn. */
    private final LinkedHashMap<Long, ArrayDeque<WireReader>> queuesBySession = new LinkedHashMap<>();

    private final Set<Long> closingSessions = new HashSet<>();

    MessageQueues(FrameWriter writer) {
        this.writer = writer;
    }

    boolean isEmpty() {
        return queuesBySession.isEmpty();
    }

    boolean hasMessages(long sessionId) {
        return !isEmpty() && queuesBySession.containsKey(sessionId);
    }

    void addMessage(long sessionId, ChunkedBytes message) {
        queuesBySession.computeIfAbsent(sessionId, _ -> new ArrayDeque<>()).add(new WireReader(message));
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
        queuesBySession.remove(sessionId);
        closingSessions.remove(sessionId);
    }

    void discardAllMessages() {
        queuesBySession.clear();
    }

    /** Writes one record of the session whose turn it is. There must be a message. */
    void writeNextPart() {
        Map.Entry<Long, ArrayDeque<WireReader>> entry = queuesBySession.pollFirstEntry();
        long sessionId = entry.getKey();
        ArrayDeque<WireReader> queue = entry.getValue();
        writer.writeNextPart(sessionId, queue.getFirst());
        if (queue.getFirst().remaining() == 0) {
            queue.removeFirst();
        }
        if (!queue.isEmpty()) {
            queuesBySession.put(sessionId, queue);
        } else if (closingSessions.remove(sessionId)) {
            writer.writeClose(sessionId);
        }
    }
}

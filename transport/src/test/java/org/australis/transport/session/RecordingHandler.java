package org.australis.transport.session;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.transport.Endpoint;

/** Records the events of a session. */
final class RecordingHandler implements SessionHandler {
    final List<byte[]> messages = new ArrayList<>();
    final List<Session> acceptedSessions = new ArrayList<>();
    int openCount;
    int closeCount;

    static RecordingHandler listen(Endpoint endpoint) {
        RecordingHandler handler = new RecordingHandler();
        endpoint.messenger().listen(Service.FEED, session -> {
            handler.acceptedSessions.add(session);
            return handler;
        });
        return handler;
    }

    static void sendBytes(Session session, byte[] bytes) {
        session.send(writer -> writer.writeRaw(bytes, 0, bytes.length));
    }

    @Override
    public void onOpen(Session session) {
        openCount++;
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        messages.add(message.readRaw(message.remaining()));
    }

    @Override
    public void onClose(Session session) {
        closeCount++;
    }
}

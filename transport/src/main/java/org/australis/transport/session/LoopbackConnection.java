package org.australis.transport.session;

import java.util.function.Consumer;
import java.util.function.Function;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.jspecify.annotations.Nullable;

/** One end of an in-memory connection from a node to itself. */
final class LoopbackConnection implements Transport.Connection {
    private final Scheduler scheduler;
    private Transport.@Nullable Handler handler;
    private @Nullable LoopbackConnection peer;

    private LoopbackConnection(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    static Transport.Connection connect(
            Scheduler scheduler,
            Transport.Handler handler,
            Function<Transport.Connection, Transport.Handler> acceptor) {
        LoopbackConnection dialing = new LoopbackConnection(scheduler);
        LoopbackConnection accepting = new LoopbackConnection(scheduler);
        dialing.peer = accepting;
        dialing.handler = handler;
        accepting.peer = dialing;
        accepting.handler = acceptor.apply(accepting);
        accepting.notifyPeer(Transport.Handler::onConnect);
        return dialing;
    }

    @Override
    public void send(byte[] frame) {
        notifyPeer(target -> target.onFrame(frame));
    }

    @Override
    public void close() {
        handler = null;
        notifyPeer(target -> target.onClose("connection closed by the peer"));
        peer = null;
    }

    private void notifyPeer(Consumer<Transport.Handler> callback) {
        LoopbackConnection receiver = peer;
        if (receiver != null) {
            scheduler.execute(() -> {
                if (receiver.handler != null) {
                    callback.accept(receiver.handler);
                }
            });
        }
    }
}

package org.australis.testkit;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The sockets of one run of a process. */
final class SimulatedTransport implements Transport {
    private final SimulatedProcess process;
    private final SimulatedScheduler scheduler;
    private final SimulatedNetwork network;
    private final EventQueue events;
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private @Nullable Function<Connection, Handler> acceptor;

    SimulatedTransport(
            SimulatedProcess process, SimulatedScheduler scheduler, SimulatedNetwork network, EventQueue events) {
        this.process = process;
        this.scheduler = scheduler;
        this.network = network;
        this.events = events;
    }

    @Override
    public Connection connect(String nodeName, Handler handler) {
        network.recordConnect();
        SimulatedConnection connection = createConnection();
        connection.setHandler(handler);
        SimulatedProcess target = network.findProcess(nodeName);
        if (target == null) {
            scheduler.executeNetworkEvent(() -> connection.notifyClose("unknown host " + nodeName));
        } else {
            sendSyn(connection, target, Timestamps.SECOND);
        }
        return connection;
    }

    @Override
    public void listen(Function<Connection, Handler> acceptor) {
        this.acceptor = acceptor;
    }

    SimulatedProcess getProcess() {
        return process;
    }

    SimulatedScheduler getScheduler() {
        return scheduler;
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    void closeConnections() {
        List.copyOf(connections).forEach(SimulatedConnection::close);
    }

    private SimulatedConnection createConnection() {
        SimulatedConnection connection = new SimulatedConnection(this, network, events);
        connections.add(connection);
        return connection;
    }

    /** A lost SYN is retransmitted after 1 s, 2 s, 4 s and so on, as on Linux. */
    private void sendSyn(SimulatedConnection connection, SimulatedProcess target, long retryNanos) {
        if (connection.isClosed() || scheduler.isStopped()) {
            return;
        }
        if (!target.isPoweredOn() || !network.isConnected(process, target)) {
            events.add(retryNanos, () -> sendSyn(connection, target, 2 * retryNanos));
            return;
        }
        events.add(network.drawDelay(process, target), () -> receiveSyn(connection, target));
    }

    private void receiveSyn(SimulatedConnection connection, SimulatedProcess target) {
        if (connection.isClosed() || !target.isPoweredOn()) {
            sendSyn(connection, target, Timestamps.SECOND);
            return;
        }
        SimulatedTransport remote = target.findTransport();
        Function<Connection, Handler> remoteAcceptor = remote == null ? null : remote.acceptor;
        if (remote == null || remoteAcceptor == null) {
            events.add(network.drawDelay(target, process), scheduler, true, () -> connection.notifyRefusal());
            return;
        }
        SimulatedConnection accepted = remote.createConnection();
        remote.scheduler.executeNetworkEvent(() -> accepted.setHandler(remoteAcceptor.apply(accepted)));
        accepted.accept(connection);
    }
}

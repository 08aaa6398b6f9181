package org.australis.testkit;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.australis.core.io.Transport;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the packets that it has in flight. */
final class SimulatedConnection implements Transport.Connection {
    private static final long MAX_RETRANSMISSION_NANOS = 3 * Timestamps.SECOND;

    /** {@code delivery} runs in the receiving process. */
    private record Packet(long arrivalTime, boolean closing, Runnable delivery) {}

    private final SimulatedTransport transport;
    private final SimulatedNetwork network;
    private final EventQueue events;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();
    private Transport.@Nullable Handler handler;
    private @Nullable SimulatedConnection peer;
    private boolean established;
    private boolean closed;
    private boolean deliversInBackground;
    private long transmissionEndTime;
    private long acceptTime;
    private long stallTime;
    private int backgroundEventCount;

    SimulatedConnection(SimulatedTransport transport, SimulatedNetwork network, EventQueue events) {
        this.transport = transport;
        this.network = network;
        this.events = events;
    }

    @Override
    public void send(byte[] frame) {
        if (frame.length > Transport.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("a frame of " + frame.length + " bytes exceeds MAX_FRAME_BYTES");
        }
        if (closed || transport.getScheduler().isStopped()) {
            return;
        }
        if (!established) {
            throw new IllegalStateException("send was called before onConnect");
        }
        chargeFrame(frame);
        transport.getScheduler().executeFlush(() -> transmitFrame(frame));
    }

    private void transmitFrame(byte[] frame) {
        transmissionEndTime = Math.max(transmissionEndTime, events.getTime())
                + network.recordFrame(
                        transport.getProcess(), getPeer().transport.getProcess(), frame);
        byte[] deliveredFrame = network.interceptFrame(transport.getScheduler().getProcessName(), frame);
        enqueue(false, () -> getPeer().notifyFrame(deliveredFrame));
    }

    @Override
    public void deliverInBackground() {
        deliversInBackground = true;
    }

    @Override
    public void raiseReadLimit(int byteCount) {
        network.recordReadLimit(
                transport.getProcess().getName(),
                getPeer().transport.getProcess().getName(),
                byteCount);
    }

    @Override
    public boolean hasUndeliveredFrames() {
        return backgroundEventCount > 0 || (getReadDelayNanos() > 0 && peer != null && !peer.packets.isEmpty());
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            transport.removeConnection(this);
            if (peer != null) {
                transport.getScheduler().executeFlush(this::enqueueClose);
            }
        }
    }

    void setHandler(Transport.Handler handler) {
        this.handler = handler;
    }

    boolean isClosed() {
        return closed;
    }

    void accept(SimulatedConnection dialer) {
        peer = dialer;
        dialer.peer = this;
        acceptTime =
                events.getTime() + network.getAcceptDelay(transport.getProcess().getName());
        established = true;
        enqueue(false, dialer::notifyConnect);
    }

    void notifyClose(String cause) {
        closeAndNotify(target -> target.onClose(cause));
    }

    void notifyRefusal() {
        closeAndNotify(target -> target.onConnectionRefused("connection refused"));
    }

    private void closeAndNotify(Consumer<Transport.Handler> notification) {
        if (!closed) {
            closed = true;
            transport.removeConnection(this);
            notification.accept(Objects.requireNonNull(handler));
        }
    }

    /** Resumes a stalled connection if its path works. The longer the stall, the longer TCP has backed off. */
    boolean tryRetransmit(RandomGenerator random) {
        if (!closed && transport.getScheduler().isStopped()) {
            // The machine has lost power, and with it the unacknowledged frames.
            packets.clear();
            return true;
        }
        if (!isPathWorking()) {
            return false;
        }
        long backoffNanos = Math.min(events.getTime() - stallTime, MAX_RETRANSMISSION_NANOS);
        events.add(drawDelay() + random.nextLong(backoffNanos + 1), this::deliverPackets);
        return true;
    }

    private void notifyConnect() {
        established = true;
        if (!closed) {
            Objects.requireNonNull(handler).onConnect();
        }
    }

    private void notifyFrame(byte[] frame) {
        if (!closed) {
            chargeFrame(frame);
            Objects.requireNonNull(handler).onFrame(frame);
        }
    }

    private void chargeFrame(byte[] frame) {
        transport.getScheduler().chargeWork(WorkKind.FRAME, 1);
        transport.getScheduler().chargeWork(WorkKind.FRAME_BYTE, frame.length);
    }

    private void receivePacket(Packet packet) {
        if (!deliversInBackground || !transport.getScheduler().isMetered()) {
            packet.delivery().run();
            return;
        }
        backgroundEventCount++;
        transport.getScheduler().executeInBackground(Timestamps.BEGINNING, () -> {
            backgroundEventCount--;
            packet.delivery().run();
        });
    }

    private void enqueueClose() {
        enqueue(true, () -> getPeer().notifyClose("connection closed by the peer"));
    }

    private void enqueue(boolean closing, Runnable delivery) {
        long arrivalTime = Math.max(Math.max(transmissionEndTime, getPeer().acceptTime), events.getTime())
                + drawDelay()
                + getPeer().getReadDelayNanos();
        if (packets.isEmpty()) {
            events.add(arrivalTime - events.getTime(), this::deliverPackets);
        }
        packets.add(new Packet(arrivalTime, closing, delivery));
    }

    private void deliverPackets() {
        if (!isPathWorking()) {
            stallTime = events.getTime();
            network.addStalledConnection(this);
            return;
        }
        SimulatedScheduler receiver = getPeer().transport.getScheduler();
        while (!packets.isEmpty() && packets.element().arrivalTime() <= events.getTime()) {
            Packet packet = packets.remove();
            if (!receiver.isStopped()) {
                receiver.executeNetworkEvent(() -> getPeer().receivePacket(packet));
            } else if (!packet.closing()) {
                // The machine has rebooted and answers with a reset.
                getPeer().close();
            }
        }
        if (!packets.isEmpty()) {
            events.add(packets.element().arrivalTime() - events.getTime(), this::deliverPackets);
        }
    }

    private boolean isPathWorking() {
        SimulatedProcess receiver = getPeer().transport.getProcess();
        return receiver.isPoweredOn() && !network.isBlocked(transport.getProcess(), receiver);
    }

    private long getReadDelayNanos() {
        return deliversInBackground ? transport.getScheduler().getBackgroundDelayNanos() : 0;
    }

    private long drawDelay() {
        return network.drawDelay(transport.getProcess(), getPeer().transport.getProcess());
    }

    private SimulatedConnection getPeer() {
        return Objects.requireNonNull(peer);
    }
}

package org.australis.connectors.listen;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.australis.connectors.input.Input;
import org.australis.connectors.input.InputContext;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Reads all datagrams as one file. Each holds whole lines. A thread of its own empties the kernel's small buffer, and lost
 * datagrams are reported as a bad row where this machine can count them.
 */
final class UdpListener implements SocketListener {
    private static final int MAX_DATAGRAM_BYTES = 65_535;
    private static final int MAX_QUEUED_BYTES = 64 << 20;
    private static final int DATAGRAM_OVERHEAD_BYTES = 48;
    private static final long LOSS_CHECK_INTERVAL_NANOS = 200 * Timestamps.MILLISECOND;

    private final DatagramSocket socket;
    private final String url;
    private final BlockingQueue<byte[]> datagrams = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicLong overflowCount = new AtomicLong();
    private volatile @Nullable IOException failure;

    /** Concatenates the datagrams. A read must have room for the largest. */
    private final class DatagramStream extends InputStream {
        private final InputContext context;
        private long reportedLossCount;
        private long lossCheckNanos = System.nanoTime();

        DatagramStream(InputContext context) {
            this.context = context;
        }

        @Override
        public int available() {
            return datagrams.size();
        }

        @Override
        public int read() {
            throw new UnsupportedOperationException("datagrams are read whole");
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            ByteBuffer target = ByteBuffer.wrap(buffer, offset, length);
            for (byte[] next = takeDatagram();
                    next != null;
                    next = target.remaining() > MAX_DATAGRAM_BYTES && !hasOpenQuote(next) ? datagrams.poll() : null) {
                target.put(next);
                freeBytes.release(next.length + DATAGRAM_OVERHEAD_BYTES);
            }
            return target.position() - offset;
        }

        /** Such a datagram ends a read, so that its quoted field does not extend into the next one. */
        private static boolean hasOpenQuote(byte[] datagram) {
            boolean isOpen = false;
            for (byte value : datagram) {
                isOpen ^= value == '"';
            }
            return isOpen;
        }

        private byte[] takeDatagram() throws IOException {
            try {
                byte[] next = null;
                while (next == null) {
                    if (failure != null) {
                        throw new IOException("cannot receive on " + url, failure);
                    }
                    reportLosses();
                    next = datagrams.poll(LOSS_CHECK_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
                }
                return next;
            } catch (InterruptedException exception) {
                throw new InterruptedIOException("interrupted while listening on " + url);
            }
        }

        private void reportLosses() throws IOException {
            if (System.nanoTime() - lossCheckNanos < LOSS_CHECK_INTERVAL_NANOS) {
                return;
            }
            lossCheckNanos = System.nanoTime();
            long newLossCount = overflowCount.get() + countKernelDrops() - reportedLossCount;
            if (newLossCount > 0) {
                reportedLossCount += newLossCount;
                String cause = newLossCount
                        + " datagrams were lost to a full receive buffer; use TCP, or raise net.core.rmem_max";
                context.tasks()
                        .accept(() -> RowChunk.createRejected(new Rejection(url, Rejection.NO_LINE, null, cause, "")));
            }
        }
    }

    UdpListener(ListenAddress address) throws IOException {
        socket = new DatagramSocket(address.socketAddress());
        socket.setReceiveBufferSize(MAX_QUEUED_BYTES);
        url = address.formatUrl(socket.getLocalPort());
        Thread.ofPlatform().daemon().name("input-datagrams").start(this::receiveDatagrams);
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    public void readChunks(Input input, InputContext context) throws IOException {
        context.readText(input.withFraming(Input.Framing.DATAGRAMS), new DatagramStream(context));
    }

    @Override
    public void close() {
        socket.close();
    }

    private void receiveDatagrams() {
        byte[] buffer = new byte[MAX_DATAGRAM_BYTES];
        DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
        try {
            while (true) {
                socket.receive(packet);
                int length = packet.getLength();
                byte[] lines = Arrays.copyOf(buffer, length > 0 && buffer[length - 1] == '\n' ? length : length + 1);
                lines[lines.length - 1] = '\n';
                if (freeBytes.tryAcquire(lines.length + DATAGRAM_OVERHEAD_BYTES)) {
                    datagrams.add(lines);
                } else {
                    overflowCount.incrementAndGet();
                }
            }
        } catch (IOException exception) {
            failure = exception;
        }
    }

    /** Linux lists each socket with its local address second and its count of dropped datagrams last. */
    private long countKernelDrops() throws IOException {
        String port = String.format(Locale.ROOT, ":%04X", socket.getLocalPort());
        long count = 0;
        for (Path table : List.of(Path.of("/proc/net/udp"), Path.of("/proc/net/udp6"))) {
            for (String line : Files.isReadable(table) ? Files.readAllLines(table) : List.<String>of()) {
                String[] fields = line.strip().split(" +", -1);
                count += fields[1].endsWith(port) ? Long.parseLong(fields[fields.length - 1]) : 0;
            }
        }
        return count;
    }
}

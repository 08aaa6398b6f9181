package org.australis.connectors.listen;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.charset.StandardCharsets;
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
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates all datagrams. Each holds whole lines. A thread of its own empties the kernel's small buffer, and lost
 * datagrams are reported, where this machine can count them, before any that has arrived after them.
 */
final class UdpListener implements SocketListener {
    private static final int MAX_DATAGRAM_BYTES = 65_535;
    private static final int MAX_QUEUED_BYTES = 64 << 20;
    private static final int DATAGRAM_OVERHEAD_BYTES = 48;
    /** Limits how often the kernel is asked for its count of drops. */
    private static final long BATCH_INTERVAL_NANOS = 2 * Timestamps.MILLISECOND;

    private final DatagramChannel channel;
    private final Selector selector;
    private final String url;
    private final BlockingQueue<byte[]> datagrams = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(MAX_QUEUED_BYTES);
    private final AtomicLong overflowCount = new AtomicLong();
    private volatile @Nullable IOException failure;
    private long reportedLossCount;

    /** Every datagram that had arrived by then is queued or counted as lost. */
    private volatile long drainedNanos = System.nanoTime();

    UdpListener(ListenAddress address) throws IOException {
        channel = DatagramChannel.open();
        try {
            channel.setOption(StandardSocketOptions.SO_RCVBUF, MAX_QUEUED_BYTES).bind(address.socketAddress());
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
        selector = Selector.open();
        channel.configureBlocking(false).register(selector, SelectionKey.OP_READ);
        url = address.formatUrl(channel.getLocalAddress());
        Thread.ofPlatform().daemon().name("input-datagrams").start(this::receiveDatagrams);
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    public void receiveBytes(ByteSink sink) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(4 * MAX_DATAGRAM_BYTES);
        try {
            while (failure == null) {
                long pollNanos = drainedNanos;
                for (byte[] next = datagrams.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                        next != null;
                        next = buffer.remaining() > 2 * MAX_DATAGRAM_BYTES ? datagrams.poll() : null) {
                    buffer.put(next);
                    if (hasOpenQuote(next)) {
                        buffer.put(Input.WRITER_END.getBytes(StandardCharsets.UTF_8));
                    }
                    freeBytes.release(next.length + DATAGRAM_OVERHEAD_BYTES);
                }
                boolean isDrained = buffer.remaining() > 2 * MAX_DATAGRAM_BYTES;
                // A drop needs a full buffer, so a datagram is taken after each.
                if (buffer.position() > 0) {
                    reportLosses(sink);
                }
                sink.appendBytes(RowChunk.NO_CONNECTION, buffer.array(), buffer.position());
                buffer.clear();
                if (isDrained) {
                    sink.recordPoll(pollNanos);
                    TimeUnit.NANOSECONDS.sleep(BATCH_INTERVAL_NANOS);
                }
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException("interrupted while listening on " + url);
        }
        throw new IOException("cannot receive on " + url, failure);
    }

    private static boolean hasOpenQuote(byte[] datagram) {
        boolean isOpen = false;
        for (byte value : datagram) {
            isOpen ^= value == '"';
        }
        return isOpen;
    }

    private void reportLosses(ByteSink sink) throws IOException {

        long newLossCount = overflowCount.get() + countKernelDrops() - reportedLossCount;
        if (newLossCount > 0) {
            reportedLossCount += newLossCount;
            sink.reportLoss(
                    RowChunk.NO_CONNECTION,
                    newLossCount
                            + " datagrams were lost to a full receive buffer; use TCP, or raise net.core.rmem_max");
        }
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            selector.close();
        }
    }

    private void receiveDatagrams() {
        byte[] buffer = new byte[MAX_DATAGRAM_BYTES];
        ByteBuffer packet = ByteBuffer.wrap(buffer);
        try {
            while (true) {
                long startNanos = System.nanoTime();
                if (channel.receive(packet.clear()) == null) {
                    drainedNanos = startNanos;
                    selector.select(_ -> {}, POLL_INTERVAL_MILLIS);
                    continue;
                }
                int length = packet.position();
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
        } catch (ClosedSelectorException exception) {
            failure = new IOException("the listener is closed", exception);
        }
    }

    /** Linux lists each socket with its local address second and its count of dropped datagrams last. */
    private long countKernelDrops() throws IOException {
        String port = String.format(Locale.ROOT, ":%04X", channel.socket().getLocalPort());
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

package org.australis.lab.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a tunnel. It holds what {@code input} has sent until its delivery time, and then writes it to
 * {@code output} in order. Both channels are on one event loop, which makes every call.
 */
final class DelayQueue {
    /** The bytes in flight at which reading stops. It corresponds to a TCP window. */
    static final int MAX_QUEUED_BYTES = 4 << 20;

    /** Timers are rounded up to this period, so that one wake-up serves several connections. */
    private static final long TIMER_RESOLUTION_NANOS = 250 * Timestamps.MICROSECOND;
    /** Reading stops while this much transmission time is queued, so that connections share a bottleneck fairly. */
    private static final long MAX_TRANSMISSION_BACKLOG_NANOS = 2 * Timestamps.MILLISECOND;

    /** A null {@code data} is the end of the stream. */
    private record Chunk(@Nullable ByteBuf data, long deliveryTime) {}

    private final Channel input;
    private final Channel output;
    private final Link link;
    private final BooleanSupplier blockedCondition;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private int queuedBytes;
    private long transmissionEndTime = System.nanoTime();
    private long earliestDeliveryTime = transmissionEndTime;
    private long timerTime = Long.MAX_VALUE;
    private boolean blocked;

    DelayQueue(Channel input, Channel output, Link link, BooleanSupplier blockedCondition) {
        this.input = input;
        this.output = output;
        this.link = link;
        this.blockedCondition = blockedCondition;
    }

    /** Takes ownership of {@code data}. */
    void enqueueData(ByteBuf data) {
        if (!output.isActive()) {
            data.release();
            return;
        }
        int byteCount = data.readableBytes();
        transmissionEndTime = link.reserveTransmission(System.nanoTime(), byteCount);
        queuedBytes += data.capacity();
        chunks.add(new Chunk(data, transmissionEndTime + drawDelayNanos(byteCount)));
        deliverDueChunks();
    }

    void enqueueEnd() {
        chunks.add(new Chunk(null, System.nanoTime() + drawDelayNanos(1)));
        deliverDueChunks();
    }

    /** Releases what is queued, after {@code output} has closed. */
    void discardChunks() {
        for (Chunk chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            if (chunk.data() != null) {
                chunk.data().release();
            }
        }
        queuedBytes = 0;
    }

    /** Writes the chunks that are due, applies back-pressure to {@code input}, and sets the timer. */
    void deliverDueChunks() {
        long now = System.nanoTime();
        boolean wasBlocked = blocked;
        blocked = blockedCondition.getAsBoolean();
        if (blocked) {
            input.config().setAutoRead(false);
            return;
        }
        if (wasBlocked) {
            // The withheld data is retransmitted, so it crosses the link again.
            earliestDeliveryTime = now + drawDelayNanos(1);
        }
        long nextTime = writeChunks(now);
        long readTime = transmissionEndTime - MAX_TRANSMISSION_BACKLOG_NANOS;
        input.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES && readTime <= now);
        scheduleTimer(readTime > now ? Math.min(readTime, nextTime) : nextTime, now);
    }

    /** Returns the delivery time of the first remaining chunk, or {@code Long.MAX_VALUE} if no timer is needed. */
    private long writeChunks(long now) {
        boolean needsFlush = false;
        long nextTime = Long.MAX_VALUE;
        while (!chunks.isEmpty() && output.isWritable()) {
            long deliveryTime = Math.max(chunks.element().deliveryTime(), earliestDeliveryTime);
            if (deliveryTime > now) {
                nextTime = deliveryTime;
                break;
            }
            ByteBuf data = chunks.remove().data();
            if (data == null) {
                var _ = output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                queuedBytes -= data.capacity();
                link.recordDelivery(data.readableBytes());
                var _ = output.write(data, output.voidPromise());
                needsFlush = true;
            }
        }
        if (needsFlush) {
            output.flush();
        }
        return nextTime;
    }

    private void scheduleTimer(long time, long now) {
        if (time == Long.MAX_VALUE) {
            return;
        }
        long roundedTime = Math.ceilDiv(time, TIMER_RESOLUTION_NANOS) * TIMER_RESOLUTION_NANOS;
        if (roundedTime < timerTime) {
            timerTime = roundedTime;
            var _ = input.eventLoop().schedule(() -> onTimer(roundedTime), roundedTime - now, TimeUnit.NANOSECONDS);
        }
    }

    private void onTimer(long scheduledTime) {
        if (timerTime == scheduledTime) {
            timerTime = Long.MAX_VALUE;
            deliverDueChunks();
        }
    }

    private long drawDelayNanos(int byteCount) {
        return link.getConditions().drawDelayNanos(byteCount, ThreadLocalRandom.current());
    }
}

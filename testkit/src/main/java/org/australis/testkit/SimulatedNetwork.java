package org.australis.testkit;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Delays and splits between processes. A <em>selector</em> is the name of a process or of a region. Splits are silent
 * and accumulate until {@link #heal()}. As with TCP, frames wait out a split and arrive after a retransmission delay.
 */
public final class SimulatedNetwork {
    /** Blocks what the selected senders send to the selected receivers. */
    public interface Split {
        boolean blocks(SimulatedProcess sender, SimulatedProcess receiver);
    }

    private final EventQueue events;
    private final Map<String, SimulatedProcess> processes;
    private final RandomGenerator random;
    private final Map<List<String>, Long> roundTrips = new HashMap<>();
    private final Map<String, Long> extraDelays = new HashMap<>();
    private final Map<String, Long> acceptDelays = new HashMap<>();
    private final Map<List<String>, Integer> readLimitsByProcessPair = new HashMap<>();
    private final List<Split> splits = new ArrayList<>();
    private final List<SimulatedConnection> stalledConnections = new ArrayList<>();
    private long localRoundTripNanos = Timestamps.MILLISECOND / 2;
    private long remoteRoundTripNanos = 40 * Timestamps.MILLISECOND;
    private double jitterFraction = 0.1;
    private long bytesPerSecond = 125_000_000;
    private long windowBytes = Long.MAX_VALUE;
    private BiFunction<String, byte[], byte[]> interceptor = (_, frame) -> frame;
    private long frameCount;
    private long byteCount;
    private long wanByteCount;
    private long connectCount;
    private long traceHash;

    SimulatedNetwork(EventQueue events, Map<String, SimulatedProcess> processes, RandomGenerator random) {
        this.events = events;
        this.processes = processes;
        this.random = random;
    }

    /** Sets the round trips inside a region (initially 0.5 ms) and between regions (initially 40 ms). */
    public void setDefaultRoundTrips(long localNanos, long remoteNanos) {
        localRoundTripNanos = localNanos;
        remoteRoundTripNanos = remoteNanos;
    }

    public void setRoundTrip(String firstRegion, String secondRegion, long nanos) {
        roundTrips.put(List.of(firstRegion, secondRegion), nanos);
        roundTrips.put(List.of(secondRegion, firstRegion), nanos);
    }

    public long getRoundTrip(String firstRegion, String secondRegion) {
        long defaultNanos = firstRegion.equals(secondRegion) ? localRoundTripNanos : remoteRoundTripNanos;
        return roundTrips.isEmpty()
                ? defaultNanos
                : roundTrips.getOrDefault(List.of(firstRegion, secondRegion), defaultNanos);
    }

    /** Sets the largest random addition to a one-way delay, as a fraction of that delay (initially 0.1). */
    public void setJitter(double fraction) {
        jitterFraction = fraction;
    }

    /** Sets the bandwidth of each direction of each connection (initially 1 Gbit/s). */
    public void setBandwidth(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Also limits each direction of each connection to {@code byteCount} per round trip, as the kernel's socket buffers do. */
    public void setWindow(long byteCount) {
        windowBytes = byteCount;
    }

    /** Adds a delay to all that one process sends. 0 removes it. */
    public void setExtraDelay(String processName, long nanos) {
        extraDelays.put(processName, nanos);
    }

    /** Makes a process read each later connection only {@code nanos} after its kernel has established it. */
    public void setAcceptDelay(String processName, long nanos) {
        acceptDelays.put(processName, nanos);
    }

    long getAcceptDelay(String processName) {
        return acceptDelays.getOrDefault(processName, 0L);
    }

    public long getExtraDelay(String processName) {
        return extraDelays.getOrDefault(processName, 0L);
    }

    /** Separates the selected processes from all others, in both directions. */
    public Split isolate(String... selectors) {
        List<String> side = List.of(selectors);
        return add((sender, receiver) -> matches(side, sender) != matches(side, receiver));
    }

    /** Separates two selectors in both directions. Both still reach third parties. */
    public Split split(String first, String second) {
        return split(List.of(first), List.of(second));
    }

    public Split split(Collection<String> first, Collection<String> second) {
        return add((sender, receiver) -> (matches(first, sender) && matches(second, receiver))
                || (matches(second, sender) && matches(first, receiver)));
    }

    /** Blocks one direction. No new connection can be established in either. */
    public Split splitOneWay(Collection<String> senders, Collection<String> receivers) {
        return add((sender, receiver) -> matches(senders, sender) && matches(receivers, receiver));
    }

    public void heal(Split split) {
        splits.remove(split);
        retransmitStalledFrames();
    }

    public void heal() {
        splits.clear();
        retransmitStalledFrames();
    }

    /** Returns whether no split blocks either direction between two processes. */
    public boolean isConnected(SimulatedProcess first, SimulatedProcess second) {
        return !isBlocked(first, second) && !isBlocked(second, first);
    }

    /** Sets a function from the sender's name and each sent frame to the frame that is delivered. */
    public void setInterceptor(BiFunction<String, byte[], byte[]> interceptor) {
        this.interceptor = interceptor;
    }

    public long getFrameCount() {
        return frameCount;
    }

    /** Returns the bytes of the frames that were sent from one region to another. */
    public long getWanByteCount() {
        return wanByteCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the number of connection attempts. */
    public long getConnectCount() {
        return connectCount;
    }

    /** Returns a hash of the time and content of every frame sent, for tests of determinism. */
    public long getTraceHash() {
        return traceHash;
    }

    public boolean isBlocked(SimulatedProcess sender, SimulatedProcess receiver) {
        for (Split split : splits) {
            if (split.blocks(sender, receiver)) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    SimulatedProcess findProcess(String name) {
        return processes.get(name);
    }

    long drawDelay(SimulatedProcess sender, SimulatedProcess receiver) {
        long delay = getRoundTrip(sender.getRegion(), receiver.getRegion()) / 2;
        long jitter = (long) (delay * jitterFraction * random.nextDouble());
        return delay + jitter + getExtraDelay(sender.getName());
    }

    /** Counts a frame and returns its transmission time. */
    long recordFrame(SimulatedProcess sender, SimulatedProcess receiver, byte[] frame) {
        wanByteCount += sender.getRegion().equals(receiver.getRegion()) ? 0 : frame.length;
        frameCount++;
        byteCount += frame.length;
        traceHash = (traceHash * 31 + events.getTime()) * 31 + Arrays.hashCode(frame);
        long windowNanos = windowBytes == Long.MAX_VALUE
                ? 0
                : frame.length * getRoundTrip(sender.getRegion(), receiver.getRegion()) / windowBytes;
        return Math.max(frame.length * Timestamps.SECOND / bytesPerSecond, windowNanos);
    }

    byte[] interceptFrame(String senderName, byte[] frame) {
        return interceptor.apply(senderName, frame);
    }

    void recordConnect() {
        connectCount++;
    }

    void addStalledConnection(SimulatedConnection connection) {
        stalledConnections.add(connection);
    }

    void retransmitStalledFrames() {
        stalledConnections.removeIf(connection -> connection.tryRetransmit(random));
    }

    private Split add(Split split) {
        splits.add(split);
        return split;
    }

    private static boolean matches(Collection<String> selectors, SimulatedProcess process) {
        return selectors.contains(process.getName()) || selectors.contains(process.getRegion());
    }

    /** Returns the largest limit that {@code readerName} has set for a poll of {@code senderName}, or 0. It has no effect here. */
    public int getReadLimit(String readerName, String senderName) {
        return readLimitsByProcessPair.getOrDefault(List.of(readerName, senderName), 0);
    }

    void recordReadLimit(String readerName, String senderName, int byteCount) {
        readLimitsByProcessPair.merge(List.of(readerName, senderName), byteCount, Math::max);
    }
}

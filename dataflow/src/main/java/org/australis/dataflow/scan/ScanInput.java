package org.australis.dataflow.scan;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Lineage;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.lane.ChannelLineage;
import org.australis.dataflow.lane.FragmentInput;
import org.australis.dataflow.lane.SUnion;
import org.australis.ingest.PartitionView;
import org.australis.protocol.feed.MissingInput;

/** A set of streams of a local ingest partition, with its SUnion. Scans with an equal {@link Key} share one. */
final class ScanInput implements FragmentInput, PartitionView.Listener {
    /**
     * What distinguishes scan inputs.
     *
     * @param outdated whether the consumer may know streams that this member does not. All output is then tentative.
     * @param streamIndexes the streams whose frontiers count
     * @param excludedStreams the streams whose rows are omitted, since the version that is repaired did not read them
     * @param rowsEnd the start of the first matching stream that is excluded for being too new. The streams that count
     *     have no stable row from then on.
     * @param stableLimit the start of the first matching stream that the consumer does not know yet. Earlier releases
     *     created streams without a fence at their start.
     * @param membershipVersion later fences limit stable output
     */
    record Key(
            PartitionId partition,
            boolean outdated,
            BitSet streamIndexes,
            BitSet excludedStreams,
            long rowsEnd,
            long stableLimit,
            long membershipVersion,
            long deadlineNanos,
            TimeGrid boundaryGrid) {}

    private static final long STALL_DESCRIPTION_PERIOD_NANOS = 500 * Timestamps.MILLISECOND;
    private static final long LONG_STALL_NANOS = 3 * Timestamps.SECOND;

    private record StreamChannel(PartitionView.StreamView stream) implements InputProgress {
        @Override
        public long getStableFrontier() {
            return stream.getCommittedFrontier();
        }

        @Override
        public long getLiveFrontier() {
            return Math.max(stream.getLiveFrontier(), stream.getCommittedFrontier());
        }
    }

    private final Clock clock;
    private final Key key;
    private final PartitionView view;
    private final List<StreamChannel> channels;
    private final SUnion union;
    /** Results by span since the last change of the partition. Scans ask for the same spans, and each takes a pass over the streams. */
    private final Map<Span, Long> absenceChanges = new HashMap<>();

    private final Map<Span, List<MissingInput>> missingBySpan = new HashMap<>();
    private List<MissingInput> stalledOn = List.of();
    private long lastResponseNanos;
    /** When the newest input of an active stream was sent, or when backlog last arrived. */
    private long lastInputNanos = Long.MIN_VALUE / 2;

    private long lastBacklogNanos = Long.MIN_VALUE / 2;
    private long nextDescriptionNanos;

    private final Runnable resetListener;

    ScanInput(Environment environment, Key key, PartitionView view, Runnable resetListener) {
        this.key = key;
        this.view = view;
        this.resetListener = resetListener;

        clock = environment.clock();
        lastResponseNanos = clock.monotonicNanos();

        channels = key.streamIndexes().stream()
                .mapToObj(index -> new StreamChannel(view.getStreams().get(index)))
                .toList();
        union = new SUnion(environment, this, key.deadlineNanos(), key.boundaryGrid());
    }

    void start() {
        view.addListener(this);
    }

    void close() {
        view.removeListener(this);
        view.setBacklogPostponed(false);
        union.close();
    }

    Key getKey() {
        return key;
    }

    SUnion getUnion() {
        return union;
    }

    @Override
    public long getRetainedFrom() {
        return view.getRetainedFrom();
    }

    /** Returns the open streams if none of their sources is responsive, as of the last {@link #updateStall}. */
    List<MissingInput> getStalledOn() {
        return stalledOn;
    }

    /** Returns when the newest input of an active stream was sent. */
    long getLastInputNanos() {
        return lastInputNanos;
    }

    void setBacklogPostponed(boolean isPostponed) {
        view.setBacklogPostponed(isPostponed);
    }

    boolean isReceivingBacklog() {
        return clock.monotonicNanos() - lastBacklogNanos < LONG_STALL_NANOS;
    }

    List<MissingInput> describeSilentStreams() {
        return describeStreams(MissingInput.Cause.SILENT, ScanInput::isActive);
    }

    /** Returns whether the unclosed streams are all paused, and no stream has a row at or after {@code time}. */
    boolean isPausedSince(long time) {
        return channels.stream()
                        .map(StreamChannel::stream)
                        .allMatch(stream -> !isActive(stream) && stream.getRowsEnd() <= time)
                && channels.stream().anyMatch(channel -> channel.stream().isPaused());
    }

    private static boolean isActive(PartitionView.StreamView stream) {
        return stream.getCommittedFrontier() != Timestamps.END && !stream.isPaused();
    }

    /** Returns true if a long stall has just ended. */
    boolean updateStall(long now) {
        if (key.outdated()) {
            // This makes the consumer prefer any other member.
            stalledOn = describeUnknownStreams();
            return false;
        }
        boolean wasLongStall = !stalledOn.isEmpty() && now - lastResponseNanos > LONG_STALL_NANOS;

        boolean receivesInput = channels.stream()
                .anyMatch(channel ->
                        isActive(channel.stream()) && channel.stream().isSourceResponsive());
        if (!receivesInput && !stalledOn.isEmpty() && now < nextDescriptionNanos) {
            return false;
        }
        nextDescriptionNanos = now + STALL_DESCRIPTION_PERIOD_NANOS;
        stalledOn = receivesInput ? List.of() : describeStreams(MissingInput.Cause.ABSENT, ScanInput::isActive);
        if (!receivesInput && stalledOn.isEmpty()) {
            stalledOn = describeStreams(MissingInput.Cause.PAUSED, _ -> true);
        }
        lastResponseNanos = receivesInput ? now : lastResponseNanos;
        return wasLongStall && receivesInput;
    }

    MissingInput describeBacklog() {
        return new MissingInput(
                MissingInput.Cause.BACKLOG,
                key.partition().table(),
                key.partition().region(),
                List.of(),
                "",
                Timestamps.BEGINNING);
    }

    @Override
    public List<? extends InputProgress> getChannels() {
        return view.listFrontiers(key.streamIndexes());
    }

    @Override
    public long getStableLimit() {
        return key.outdated()
                ? Timestamps.BEGINNING
                : Math.min(key.stableLimit(), view.getFenceTime(key.membershipVersion()));
    }

    @Override
    public long findStepEnd(long from, long limit, int maxRowCount) {
        return from >= key.rowsEnd() ? limit : view.findStepEnd(from, limit, maxRowCount);
    }

    @Override
    public long findAbsenceChange(long from, long limit) {
        return absenceChanges.computeIfAbsent(new Span(from, limit), _ -> {
            long end = limit;
            for (StreamChannel channel : channels) {
                end = channel.getStableFrontier() >= end
                        ? end
                        : channel.stream().findCoverageChange(from, end);
            }
            return end;
        });
    }

    @Override
    public List<ChannelLineage> listLineages(long from, long to) {
        if (!channels.isEmpty()
                && channels.stream().map(StreamChannel::stream).allMatch(stream -> isAbsent(stream, from, to))) {
            return List.of(new ChannelLineage("", Lineage.ABSENT, false));
        }
        // Beyond a fence, the input depends on which streams are known.
        long hash = to > getStableLimit() ? RowHash.mix(~channels.size()) : 0;
        for (int index = 0; index < channels.size(); index++) {
            hash += isAbsent(channels.get(index).stream(), from, to) ? RowHash.mix(index + 1) : 0;
        }
        return List.of(new ChannelLineage("", Lineage.createConstant(hash), false));
    }

    private static boolean isAbsent(PartitionView.StreamView stream, long from, long to) {
        return stream.getCommittedFrontier() < to
                && !stream.isReceived(Math.max(from, stream.getCommittedFrontier()), to);
    }

    @Override
    public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
        Batch rows = readRows(from, to);
        if (!rows.isEmpty()) {
            sink.accept(rows, 0);
        }
        return to <= union.getStableFrontier()
                ? List.of()
                : missingBySpan.computeIfAbsent(new Span(from, to), this::findMissing);
    }

    /** See {@link PartitionView#findReadableTime}. */
    long findReadableTime(long from) {
        return view.findReadableTime(from);
    }

    /** See {@link PartitionView#prefetchIndexes}. */
    CompletableFuture<Void> prefetchIndexes(long from, long to, int rowCount) {
        return view.prefetchIndexes(from, to, rowCount);
    }

    /** See {@link PartitionView#readBacklog}. */
    CompletableFuture<Supplier<Batch>> readBacklog(long from, long to) {
        return view.readBacklog(from, to, key.excludedStreams());
    }

    private Batch readRows(long from, long to) {
        if (from < findReadableTime(from)) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "this member of " + key.partition() + " has no rows before "
                            + Timestamps.format(findReadableTime(from)));
        }
        return from < key.rowsEnd() ? view.read(from, Math.min(to, key.rowsEnd()), key.excludedStreams()) : Batch.EMPTY;
    }

    @Override
    public void onReceive(int[] streamIndexes, long from, long to, long originNanos) {
        if (readsAnyStream(streamIndexes)) {
            clearCaches();
            boolean isLive = originNanos != PartitionView.NO_ORIGIN;

            if (isLive || !view.getStreams().get(streamIndexes[0]).isPaused()) {
                lastInputNanos = Math.max(lastInputNanos, isLive ? originNanos : clock.monotonicNanos());
                lastBacklogNanos = isLive ? lastBacklogNanos : clock.monotonicNanos();
            }
            long origin = isLive ? originNanos : OriginTimeline.NO_ORIGIN;
            union.recordChange(new Span(from, to), origin);
            union.recordBoundary(from, to, origin);
        }
    }

    @Override
    public void onCommit() {
        clearCaches();
        union.scheduleRefresh();
    }

    @Override
    public void onReset() {
        resetListener.run();
    }

    private boolean readsAnyStream(int[] streamIndexes) {
        for (int index : streamIndexes) {
            if (key.streamIndexes().get(index)) {
                return true;
            }
        }
        return false;
    }

    private void clearCaches() {
        absenceChanges.clear();
        missingBySpan.clear();
    }

    private List<MissingInput> findMissing(Span span) {
        List<MissingInput> absent =
                describeStreams(MissingInput.Cause.ABSENT, stream -> isAbsent(stream, span.from(), span.to()));
        // Beyond a fence there may be streams that the consumer does not know, and that another replica reads.
        if (span.to() > getStableLimit()) {
            return Stream.concat(absent.stream(), describeUnknownStreams().stream())
                    .toList();
        }
        return absent.isEmpty()
                ? describeStreams(MissingInput.Cause.UNCOMMITTED, stream -> stream.getCommittedFrontier() < span.to())
                : absent;
    }

    private List<MissingInput> describeUnknownStreams() {
        return List.of(describeBacklog().withCause(MissingInput.Cause.ABSENT));
    }

    private List<MissingInput> describeStreams(
            MissingInput.Cause cause, Predicate<PartitionView.StreamView> isMissing) {
        Set<String> sites = new LinkedHashSet<>();
        long since = Timestamps.END;
        for (StreamChannel channel : channels) {
            if (isMissing.test(channel.stream())) {
                sites.add(channel.stream().getDefinition().getSiteOrName());
                since = Math.min(since, channel.getStableFrontier());
            }
        }
        return sites.isEmpty()
                ? List.of()
                : List.of(new MissingInput(
                        cause, key.partition().table(), key.partition().region(), List.copyOf(sites), "", since));
    }
}

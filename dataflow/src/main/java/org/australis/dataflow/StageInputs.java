package org.australis.dataflow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.time.InputProgress;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.exchange.OpenWindows;
import org.australis.dataflow.feed.Lineage;
import org.australis.dataflow.feed.LineageReset;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.StopReason;
import org.australis.dataflow.lane.ChannelLineage;
import org.australis.dataflow.lane.FragmentInput;
import org.australis.dataflow.lane.SUnion;
import org.australis.engine.plan.LineageRole;
import org.australis.engine.plan.OutputGrid;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** The channels of a stage replica, with their SUnion. */
final class StageInputs implements FragmentInput {

    private final Endpoint endpoint;
    private final DeployedQuery query;
    private final FragmentId id;
    private final String directory;
    private final long start;
    private final ChannelFactory factory;
    private final Consumer<RuntimeException> failureListener;
    private QueryStreams streams;
    private final QueryProgress progress;
    private final List<InputChannel> channels = new ArrayList<>();
    /** The channels with rows, followed by those of {@link #progress}. */
    private List<InputChannel> allChannels = List.of();

    private List<InputProgress> unionInputs = List.of();

    /** The tables of the scans whose first stream the query awaits. They hold the stable frontier back like a silent channel. */
    private final List<MissingInput> emptyScans = new ArrayList<>();

    private final Map<FeedReceiver, Long> lookbacksByScanReceiver = new LinkedHashMap<>();

    /**
     * Versions produce no output by themselves and can be sent far ahead, so they start no deadline and end no stall. Nor does the
     * progress of a scan whose rows arrive through an earlier stage.
     */
    private final Set<InputChannel> versionChannels = new HashSet<>();

    /** The channels of all scans, by whether they have the versions of a temporal join. */
    private final Map<Boolean, List<InputChannel>> scanChannels = new HashMap<>();

    private @Nullable ClosedEventLimit closedEventLimit;
    private final SUnion union;
    private final InputResets resets;
    private TimeGrid rowGrid = TimeGrid.FINEST;
    private boolean hasBusyProducer;
    private boolean isFetchPostponed;

    /** Creates the channels, to be read from {@code start} on. {@link #updateReplicas} connects them. */
    StageInputs(
            Endpoint endpoint,
            DeployedQuery query,
            FragmentId id,
            long start,
            Consumer<RuntimeException> failureListener) {

        this.endpoint = endpoint;
        this.query = query;
        this.id = id;
        this.start = start;
        streams = query.getStreams();

        directory = id.toDirectory() + "/spool";
        endpoint.storage().delete(directory);
        union = new SUnion(
                endpoint.environment(),
                this,
                query.getEntry().stages().get(id.stage()).deadlineNanos(),
                null);
        resets = new InputResets(channels, union);
        progress = new QueryProgress(union, failureListener);

        this.failureListener = failureListener;
        factory = new ChannelFactory(endpoint, query, directory, start);
        createChannels();
    }

    /**
     * Reconnects at the catalog's version of the streams. The feeds and the union stay, so no lane is interrupted. Returns
     * false, and changes nothing, unless every new stream starts after all stable input that lacks it.
     */
    boolean tryUpdateStreams() {
        QueryStreams newStreams = query.getStreams();
        if (streams.awaitsFirstStream()
                || newStreams.awaitsFirstStream()
                || !IntStream.range(0, streams.scans().size()).allMatch(scan -> canKeepFeeds(scan, newStreams))) {
            return false;
        }

        allChannels.forEach(channel -> channel.getReceiver().close());
        channels.clear();
        progress.clearChannels();
        lookbacksByScanReceiver.clear();
        versionChannels.clear();
        scanChannels.clear();
        closedEventLimit = null;
        streams = newStreams;
        createChannels();
        setFetchPostponed(isFetchPostponed);
        union.scheduleRefresh();
        return true;
    }

    private boolean canKeepFeeds(int scan, QueryStreams newStreams) {
        Set<TableEntry.Stream> known = Set.copyOf(streams.scans().get(scan).streams());
        Set<TableEntry.Stream> listed = Set.copyOf(newStreams.scans().get(scan).streams());
        long stableFrontier =
                unionInputs.stream().mapToLong(InputProgress::getStableFrontier).reduce(Timestamps.END, Math::min);
        return listed.containsAll(known)
                && listed.stream()
                        .allMatch(stream -> known.contains(stream)
                                || (stream.start() >= stableFrontier && !factory.hasStableInputWithout(scan, stream)));
    }

    private void createChannels() {
        List<QueryPlan.StageInput> producers = query.getStage(id.stage()).inputs();
        for (int port = 0; port < producers.size(); port++) {
            addChannels(port, producers.get(port));
        }
        if (readsScan()) {
            addQueryProgress(producers);
        }
        List<TimeGrid> grids =
                channels.stream().map(InputChannel::getRowGrid).distinct().toList();
        rowGrid = grids.size() == 1 ? grids.getFirst() : TimeGrid.FINEST;
        allChannels = Stream.concat(channels.stream(), progress.getChannels().stream())
                .toList();
        unionInputs = Stream.<InputProgress>concat(channels.stream(), Stream.of(progress))
                .toList();
    }

    /** See {@link InputResets#requestReset}. */
    void requestReset(@Nullable LineageReset reset) {
        resets.requestReset(reset);
    }

    @Override
    public @Nullable LineageReset findReset() {
        return resets.findReset();
    }

    SUnion getUnion() {
        return union;
    }

    /** Returns whether the catalog has resolved a fence since the channels were created. */
    boolean isOutdated() {
        return readsScan() && !query.isCurrent(streams);
    }

    void updateReplicas() {
        allChannels.forEach(InputChannel::updateReplicas);
    }

    void poll() {
        boolean hadBusyProducer = hasBusyProducer;
        hasBusyProducer = false;
        long dueFrontier = union.getDueFrontier();
        long recentFrom = union.findRecentInputStart();
        for (InputChannel channel : channels) {
            channel.getReceiver().setDueFrontier(dueFrontier);
            channel.getReceiver().poll();
            channel.getReceiver().fetchRecentGap(recentFrom);
            hasBusyProducer |= channel.isProducerBusy();
        }
        progress.getChannels().forEach(channel -> channel.getReceiver().poll());
        if (hadBusyProducer || hasBusyProducer) {
            union.scheduleRefresh();
        }
        if (hasBusyProducer) {
            replaceSlowScan();
        }
    }

    /** One scan that is behind suggests a slow node, which another ingest member can replace. Several suggest an overload. */
    private void replaceSlowScan() {
        List<FeedReceiver> busyReceivers = lookbacksByScanReceiver.keySet().stream()
                .filter(FeedReceiver::isProducerBusy)
                .toList();
        if (busyReceivers.size() == 1
                && busyReceivers
                        .getFirst()
                        .isBehind(query.getEntry().stages().get(id.stage()).deadlineNanos())) {
            busyReceivers.getFirst().requestReplicaComparison();
        }
    }

    /** Returns the producers whose stable output is behind other input, or behind what they have announced. */
    List<MissingInput> listLateProducers() {
        long liveFrontier = channels.stream()
                .filter(channel -> !versionChannels.contains(channel)
                        && channel.getLiveFrontier() != Timestamps.END
                        && channel.getReceiver().getNewestOriginNanos() != OriginTimeline.NO_ORIGIN)
                .mapToLong(InputChannel::getLiveFrontier)
                .reduce(Timestamps.BEGINNING, Math::max);
        return MissingInputs.merge(channels.stream()
                .filter(channel -> channel.getStableFrontier() < liveFrontier
                        || channel.getReceiver().hasStableBacklog()
                        || channel.getReceiver().isBehind(query.getEntry().maxDelayNanos()))
                .map(channel -> channel.describeAbsence().withCause(MissingInput.Cause.BACKLOG))
                .toList());
    }

    @Override
    public boolean hasBusyProducer() {
        return hasBusyProducer;
    }

    @Override
    public boolean hasUnreachableStage() {
        return channels.stream()
                .anyMatch(channel -> !lookbacksByScanReceiver.containsKey(channel.getReceiver())
                        && channel.getLiveFrontier() < union.findRecentInputStart()
                        && !channel.getReceiver().isAnyReplicaResponsive());
    }

    /** Returns whether some channel has input beyond its stable frontier. */
    boolean hasUnstableInput() {
        for (InputChannel channel : channels) {
            if (channel.getLiveFrontier() > channel.getStableFrontier()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether every channel has stable input after {@code cursor}, or can fetch some. */
    boolean hasStableInputAfter(long cursor) {
        return emptyScans.isEmpty()
                && allChannels.stream()
                        .allMatch(channel -> channel.getStableFrontier() > cursor
                                || channel.getReceiver().hasStableBacklog());
    }

    /** Returns the event-time nanoseconds before {@code end} that are not spooled as stable, summed over the channels. */
    double measureBacklog(long end) {
        return channels.stream()
                .mapToDouble(channel -> Math.max(0, (double) end - channel.getStableFrontier()))
                .sum();
    }

    /** Returns the time before which the quota may have evicted input. */
    long getEvictedEnd() {
        return channels.stream()
                .filter(channel -> channel.getFeed().getEvictedEnd() > channel.getStableFrontier())
                .mapToLong(channel -> channel.getFeed().getEvictedEnd())
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    void recordStableProgress() {
        channels.forEach(channel -> channel.getReceiver().recordConsumerProgress());
    }

    void setFetchPostponed(boolean isPostponed) {
        isFetchPostponed = isPostponed;
        channels.forEach(channel -> channel.getReceiver().setFetchPostponed(isPostponed));
    }

    /** Divides {@code quotaBytes} among the channels. Input from {@code neededFrom} on is kept in any case. */
    void applyQuota(long quotaBytes, long neededFrom) {
        allChannels.forEach(channel ->
                channel.getFeed().applyQuota(Math.ceilDiv(quotaBytes, Math.max(1, channels.size())), neededFrom));
    }

    /** Continues at the cursor of a state that was copied from a peer. */
    void skipTo(long time) {
        channels.forEach(channel -> channel.getFeed().skipTo(time));
        trim(time);
    }

    /** Returns the unreachable input if no input can arrive; otherwise an empty list. Null means not yet known. */
    @Nullable
    List<MissingInput> findStallCause() {
        boolean isKnown = true;
        List<MissingInput> causes = new ArrayList<>(emptyScans);
        for (InputChannel channel : allChannels) {
            if (channel.getStableFrontier() != Timestamps.END && !versionChannels.contains(channel)) {
                List<MissingInput> cause = channel.getReceiver()
                        .findStallCause(query.getEntry().maxDelayNanos(), channel.describeAbsence());
                if (cause == null) {
                    isKnown = false;
                } else if (cause.isEmpty()) {
                    return cause;
                } else {
                    causes.addAll(cause);
                }
            }
        }
        return isKnown ? MissingInputs.merge(causes) : null;
    }

    /** Returns why every replica of a producing scan, or else of a producing stage, has failed; otherwise null. */
    @Nullable
    StopReason findUpstreamFailure(boolean isScan) {
        for (InputChannel channel : channels) {
            StopReason failure = channel.getReceiver().findFailure();
            if (failure != null && lookbacksByScanReceiver.containsKey(channel.getReceiver()) == isScan) {
                return failure;
            }
        }
        return null;
    }

    /** Returns the earliest end of the input from a producer whose replicas have all failed, or {@code END}. */
    long findFailedInputEnd() {
        long end = Timestamps.END;
        for (InputChannel channel : channels) {
            if (channel.getReceiver().findFailure() != null) {
                end = Math.min(end, channel.getStableFrontier());
            }
        }
        return end;
    }

    /** Returns whether no replica of some producer has the input that this replica needs next. */
    boolean isTrimmedEverywhere() {
        return channels.stream().anyMatch(channel -> channel.getReceiver().isTrimmedEverywhere());
    }

    /** Returns the time before which every ingest member of some region has refused input, or {@code BEGINNING}. */
    long findIngestRetainedFrom() {
        // A scan names the start of its output, which is one lookback after that of its input.
        return lookbacksByScanReceiver.entrySet().stream()
                .filter(entry -> entry.getKey().isTrimmedEverywhere())
                .mapToLong(entry -> Timestamps.subtract(entry.getKey().findRetainedFrom(), entry.getValue()))
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns whether a producer no longer has input that this replica needs. */
    boolean isTrimmed() {
        return channels.stream()
                .anyMatch(channel -> channel.getReceiver().findRetainedFrom() > channel.getStableFrontier());
    }

    void reportCheckpoint(long time) {
        channels.forEach(channel -> channel.getReceiver().reportCheckpoint(time));
    }

    void trim(long time) {
        // Of a progress feed, only the frontier is needed.
        progress.getChannels().forEach(channel -> channel.getFeed().trim(channel.getStableFrontier()));
        for (InputChannel channel : allChannels) {
            long previousFrontier = channel.getStableFrontier();
            channel.getFeed().trim(time);
            if (channel.getStableFrontier() > previousFrontier) {
                union.scheduleRefresh();
            }
            channel.getReceiver().resumeFetch();
        }
    }

    void close() {
        union.close();
        allChannels.forEach(InputChannel::close);
        endpoint.storage().delete(directory);
    }

    @Override
    public List<? extends InputProgress> getChannels() {
        return unionInputs;
    }

    @Override
    public long getStableLimit() {
        if (!emptyScans.isEmpty()) {
            return start;
        }
        if (query.findOutputEnd() != Timestamps.END || haveScansEnded(true) || !haveScansEnded(false)) {
            return query.findOutputEnd();
        }
        if (closedEventLimit == null) {
            closedEventLimit = new ClosedEventLimit(
                    new PartitionCaller(endpoint, query.getCatalog()),
                    query.getEntry().plan(),
                    streams,
                    union::scheduleRefresh);
        }
        return Math.max(Math.max(start, union.getStableFrontier()), closedEventLimit.findLimit());
    }

    private boolean haveScansEnded(boolean hasVersions) {
        return scanChannels.getOrDefault(hasVersions, List.of()).stream()
                .allMatch(channel -> channel.getStableFrontier() == Timestamps.END);
    }

    @Override
    public boolean isWaitingForReader() {
        return channels.stream().anyMatch(channel -> !channel.getFeed().hasSpaceForBacklog());
    }

    @Override
    public long findStepEnd(long from, long limit, int maxRowCount) {
        long end = limit;
        for (InputChannel channel : channels) {
            end = channel.findStepEnd(from, end, maxRowCount / channels.size() + 1);
        }
        return end;
    }

    @Override
    public long findAbsenceChange(long from, long limit) {
        long end = limit;
        for (InputChannel channel : channels) {
            end = channel.getFeed().findAbsenceChange(from, end);
        }
        return end;
    }

    @Override
    public TimeGrid getRowGrid() {
        return rowGrid;
    }

    @Override
    public List<ChannelLineage> listLineages(long from, long to) {
        return Stream.concat(
                        channels.stream().map(channel -> channel.findLineage(from, to)),
                        emptyScans.stream().map(scan -> new ChannelLineage(scan.table(), Lineage.ABSENT, false)))
                .toList();
    }

    @Override
    public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
        List<MissingInput> missing = new ArrayList<>(emptyScans);
        channels.forEach(channel -> channel.read(from, to, sink, missing));
        return missing;
    }

    private boolean readsScan() {
        return query.getStage(id.stage()).inputs().stream().anyMatch(QueryPlan.StageInput::scan);
    }

    private void addChannels(int port, QueryPlan.StageInput producer) {
        boolean hasVersions = producer.scan() && query.getEntry().plan().readsVersions(producer);
        boolean mustBeContinuous =
                LineageRole.findRole(query.getEntry().plan(), producer).needsContinuousOutput();
        UnionUpdater listener = new UnionUpdater(
                union,
                !hasVersions,
                mustBeContinuous,
                LineageRole.findRole(query.getEntry().plan(), new QueryPlan.StageInput(false, id.stage()))
                        .resultLookback(),
                failureListener);
        List<InputChannel> added = producer.scan()
                ? factory.createScanChannels(port, producer.index(), id.partition(), listener)
                : factory.createStageChannels(port, producer.index(), id.partition(), listener);
        for (int index = 0; mustBeContinuous && index < added.size(); index++) {
            added.get(index).requireContinuity(directory + "/copies-" + (channels.size() + index));
        }
        channels.addAll(added);
        if (hasVersions) {
            versionChannels.addAll(added);
        }
        if (producer.scan()) {
            scanChannels.computeIfAbsent(hasVersions, _ -> new ArrayList<>()).addAll(added);
            QueryPlan.Scan scan = query.getScan(producer.index());
            OpenWindows windows = new OpenWindows(
                    OutputGrid.findScanGrid(query.getEntry().plan(), scan), scan.lookback(), mustBeContinuous);
            for (InputChannel channel : added) {
                lookbacksByScanReceiver.put(channel.getReceiver(), scan.lookback());
                channel.setOpenWindows(windows);
            }
        }
    }

    /** Makes the stable frontier wait for every scan of the query. */
    private void addQueryProgress(List<QueryPlan.StageInput> producers) {
        for (int scan = 0; scan < streams.scans().size(); scan++) {
            QueryPlan.StageInput step = new QueryPlan.StageInput(true, scan);
            if (streams.scans().get(scan).awaitsFirstStream()) {
                emptyScans.add(new MissingInput(
                        MissingInput.Cause.ABSENT, query.getScan(scan).table(), "", List.of(), "", start));
            } else if (!producers.contains(step)) {
                boolean startsDeadlines = !query.getEntry().plan().readsVersions(step) && !dependsOn(id.stage(), step);
                List<InputChannel> added = factory.createScanChannels(
                        -1, scan, query.countOutputs(step), progress.createListener(startsDeadlines));
                progress.addChannels(added);
                scanChannels
                        .computeIfAbsent(query.getEntry().plan().readsVersions(step), _ -> new ArrayList<>())
                        .addAll(added);
                if (!startsDeadlines) {
                    versionChannels.addAll(added);
                }
            }
        }
    }

    private boolean dependsOn(int stage, QueryPlan.StageInput scan) {
        return query.getStage(stage).inputs().stream()
                .anyMatch(input -> input.scan() ? input.equals(scan) : dependsOn(input.index(), scan));
    }
}

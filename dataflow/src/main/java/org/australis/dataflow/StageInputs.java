package org.australis.dataflow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.lane.FragmentInput;
import org.australis.dataflow.lane.SUnion;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** The channels of a stage replica for one version of its tables' streams, with their SUnion. */
final class StageInputs implements FragmentInput {
    /** The sites that a scan reads in each region, when its table had {@code streamCount} streams. */
    private record ScanSites(int streamCount, Map<String, Set<String>> sitesByRegion) {}

    private final Endpoint endpoint;

    private final DeployedQuery query;
    private final FragmentId id;
    private final String directory;
    private final long start;
    private final Consumer<RuntimeException> failureListener;
    private final List<InputChannel> channels = new ArrayList<>();
    /** The tables of scans that match no stream yet. They hold the stable frontier back like a silent channel. */
    private final List<MissingInput> emptyScans = new ArrayList<>();

    private final Map<Integer, Long> membershipVersionsByScan = new TreeMap<>();
    private final Map<Integer, ScanSites> sitesByScan = new TreeMap<>();
    private final List<FeedReceiver> scanReceivers = new ArrayList<>();

    /** Versions produce no output by themselves and can be sent far ahead, so they start no deadline and end no stall. */
    private final Set<InputChannel> versionChannels = new HashSet<>();

    private final SUnion union;
    private boolean hasBusyProducer;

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
        this.failureListener = failureListener;

        directory = id.toDirectory() + "/spool";
        endpoint.storage().delete(directory);
        union = new SUnion(
                endpoint.environment(),
                this,
                query.getEntry().stages().get(id.stage()).deadlineNanos(),
                null);
        List<QueryPlan.StageInput> producers = query.getStage(id.stage()).inputs();
        for (int port = 0; port < producers.size(); port++) {
            if (producers.get(port).scan()) {
                addScanChannels(port, producers.get(port).index());
            } else {
                addStageChannels(port, producers.get(port).index());
            }
        }
    }

    SUnion getUnion() {
        return union;
    }

    /** Returns whether the catalog has resolved a fence since the channels were created. */
    boolean isOutdated() {
        return membershipVersionsByScan.entrySet().stream()
                .anyMatch(entry -> query.getTable(entry.getKey()).membershipVersion() != entry.getValue());
    }

    void updateReplicas() {
        channels.forEach(InputChannel::updateReplicas);
    }

    void poll() {
        boolean hadBusyProducer = hasBusyProducer;
        hasBusyProducer = false;
        for (InputChannel channel : channels) {
            channel.getReceiver().poll();
            hasBusyProducer |= channel.isProducerBusy();
        }
        if (hadBusyProducer || hasBusyProducer) {
            union.scheduleRefresh();
        }
    }

    @Override
    public boolean hasBusyProducer() {
        return hasBusyProducer;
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
                && channels.stream()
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
        channels.forEach(channel -> channel.getReceiver().setFetchPostponed(isPostponed));
    }

    /** Divides {@code quotaBytes} among the channels. Input from {@code neededFrom} on is kept in any case. */
    void applyQuota(long quotaBytes, long neededFrom) {
        channels.forEach(
                channel -> channel.getFeed().applyQuota(Math.ceilDiv(quotaBytes, channels.size()), neededFrom));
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
        for (InputChannel channel : channels) {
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
    String findUpstreamFailure(boolean isScan) {
        for (InputChannel channel : channels) {
            String failure = channel.getReceiver().findFailure();
            if (failure != null && scanReceivers.contains(channel.getReceiver()) == isScan) {
                return failure;
            }
        }
        return null;
    }

    /** Returns whether no replica of some producer has the input that this replica needs next. */
    boolean isTrimmedEverywhere() {
        return channels.stream().anyMatch(channel -> channel.getReceiver().isTrimmedEverywhere());
    }

    /** Returns the time before which every ingest member of some region has refused input, or {@code BEGINNING}. */
    long findIngestRetainedFrom() {
        return scanReceivers.stream()
                .filter(FeedReceiver::isTrimmedEverywhere)
                .mapToLong(FeedReceiver::findRetainedFrom)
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
        for (InputChannel channel : channels) {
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
        channels.forEach(InputChannel::close);
        endpoint.storage().delete(directory);
    }

    @Override
    public List<? extends InputProgress> getChannels() {
        return channels;
    }

    @Override
    public long getStableLimit() {
        return emptyScans.isEmpty() ? query.findOutputEnd(id.stage()) : start;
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
    public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
        List<MissingInput> missing = new ArrayList<>(emptyScans);
        channels.forEach(channel -> channel.read(from, to, sink, missing));
        return missing;
    }

    private void addStageChannels(int port, int stage) {
        for (int index = 0; index < query.getStage(stage).partitionCount(); index++) {
            int partition = index;
            addChannel(
                    port,
                    new FeedId.Stage(id.queryId(), stage, partition, id.partition()),
                    FeedReceiver.Mode.ALL_REPLICAS,
                    () -> query.describeFragment(MissingInput.Cause.ABSENT, stage, partition),
                    () -> query.getReplicas(stage, partition));
        }
    }

    private void addScanChannels(int port, int scan) {
        TableEntry table = query.getTable(scan);
        String tableName = query.getScan(scan).table();
        membershipVersionsByScan.put(scan, table.membershipVersion());
        Set<String> regions = getSitesByRegion(scan).keySet();
        Map<String, Integer> streamCountsByRegion = new HashMap<>();
        for (TableEntry.Stream stream : table.streams()) {
            streamCountsByRegion.merge(stream.region(), 1, Integer::sum);
        }
        if (regions.isEmpty()) {
            emptyScans.add(new MissingInput(MissingInput.Cause.ABSENT, tableName, "", List.of(), "", start));
        }
        regions.forEach(region -> addChannel(
                port,
                new FeedId.Scan(
                        id.queryId(),
                        scan,
                        region,
                        id.partition(),
                        table.membershipVersion(),
                        streamCountsByRegion.getOrDefault(region, 0)),
                query.allowsFailover() ? FeedReceiver.Mode.FIRST_HEALTHY : FeedReceiver.Mode.ALL_REPLICAS,
                () -> new MissingInput(
                        MissingInput.Cause.ABSENT,
                        tableName,
                        region,
                        List.copyOf(getSitesByRegion(scan).getOrDefault(region, Set.of())),
                        "",
                        start),
                () -> query.listScanMembers(endpoint.config(), scan, region)));
    }

    /** A site can join a region without a fence, and so without new channels. */
    private Map<String, Set<String>> getSitesByRegion(int scan) {
        TableEntry table = query.getTable(scan);
        ScanSites sites = sitesByScan.get(scan);
        if (sites == null || sites.streamCount() != table.streams().size()) {
            sites = new ScanSites(table.streams().size(), new TreeMap<>());
            for (TableEntry.Stream stream : table.streams()) {
                if (query.readsStream(scan, stream, table.membershipVersion())) {
                    sites.sitesByRegion()
                            .computeIfAbsent(stream.region(), _ -> new LinkedHashSet<>())
                            .add(stream.getSiteOrName());
                }
            }
            sitesByScan.put(scan, sites);
        }
        return sites.sitesByRegion();
    }

    private void addChannel(
            int port,
            FeedId feedId,
            FeedReceiver.Mode mode,
            Supplier<MissingInput> producerSupplier,
            Supplier<List<String>> replicaSupplier) {
        QueryPlan.StageInput producer = query.getProducer(feedId);
        long producerStart = query.getEntry().computeInputStart(producer);
        boolean hasVersions = producer.scan() && query.getEntry().plan().readsVersions(producer);
        Feed feed = new Feed(
                endpoint.storage(),
                directory + "/" + channels.size(),
                Math.max(start, producerStart),
                endpoint.capacities());
        channels.add(new InputChannel(
                port,
                producerStart,
                feed,
                new FeedReceiver(endpoint, feedId, feed, mode, new UnionUpdater(union, !hasVersions, failureListener)),
                producerSupplier,
                replicaSupplier));
        if (hasVersions) {
            versionChannels.add(channels.getLast());
        }
        if (feedId instanceof FeedId.Scan) {
            scanReceivers.add(channels.getLast().getReceiver());
        }
    }
}

package org.australis.dataflow;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.exchange.FeedReceiver;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;

/** Creates the input channels of one stage replica, each with its own spool directory. A channel that is created again gets its earlier feed. */
final class ChannelFactory {
    /** {@code source} is the region of a scan, or the partition of a stage. */
    private record FeedKey(int port, QueryPlan.StageInput producer, String source) {}

    private final Endpoint endpoint;
    private final DeployedQuery query;
    private final String directory;
    private final long start;
    private final Map<FeedKey, Feed> feeds = new HashMap<>();

    /** The channels are read from {@code start} on. */
    ChannelFactory(Endpoint endpoint, DeployedQuery query, String directory, long start) {
        this.endpoint = endpoint;
        this.query = query;
        this.directory = directory;
        this.start = start;
    }

    /** Returns a channel to {@code output} of each partition of {@code stage}. */
    List<InputChannel> createStageChannels(int port, int stage, int output, FeedReceiver.Listener listener) {
        return IntStream.range(0, query.getStage(stage).partitionCount())
                .mapToObj(partition -> createChannel(
                        port,
                        new FeedId.Stage(query.getEntry().id(), stage, partition, output),
                        query.getEntry().computeInputStart(new QueryPlan.StageInput(false, stage)),
                        listener,
                        () -> query.describeFragment(MissingInput.Cause.ABSENT, stage, partition),
                        () -> query.getReplicas(stage, partition)))
                .toList();
    }

    /** Returns a channel to {@code output} of {@code scan} in each region. It begins with the region's first stream. */
    List<InputChannel> createScanChannels(int port, int scan, int output, FeedReceiver.Listener listener) {
        QueryStreams.Scan streams = query.getStreams().scans().get(scan);
        long inputStart = query.getEntry().computeInputStart(new QueryPlan.StageInput(true, scan));
        List<InputChannel> channels = new ArrayList<>();
        streams.groupByRegion().forEach((region, regionStreams) -> {
            long scanStart = Math.max(inputStart, streams.findStart(region));
            List<String> sites = regionStreams.stream()
                    .map(TableEntry.Stream::getSiteOrName)
                    .distinct()
                    .toList();
            channels.add(createChannel(
                    port,
                    new FeedId.Scan(
                            query.getEntry().id(), scan, region, output, streams.membershipVersion(), scanStart),
                    scanStart,
                    listener,
                    () -> new MissingInput(
                            MissingInput.Cause.ABSENT, query.getScan(scan).table(), region, sites, "", start),
                    () -> query.listScanProducers(endpoint.config(), scan, region, endpoint.region())));
        });
        return channels;
    }

    /** Returns whether a feed of {@code scan} has stable content that lacks rows of {@code newStream}. */
    boolean hasStableInputWithout(int scan, TableEntry.Stream newStream) {
        return feeds.entrySet().stream()
                .anyMatch(entry -> entry.getKey().producer().equals(new QueryPlan.StageInput(true, scan))
                        && entry.getKey().source().equals(newStream.region())
                        && entry.getValue().hasStableSegmentAfter(newStream.start()));
    }

    private InputChannel createChannel(
            int port,
            FeedId feedId,
            long producerStart,
            FeedReceiver.Listener listener,
            Supplier<MissingInput> producerSupplier,
            Supplier<List<String>> replicaSupplier) {
        FeedKey key = switch (feedId) {
            case FeedId.Scan scan -> new FeedKey(port, new QueryPlan.StageInput(true, scan.scan()), scan.region());
            case FeedId.Stage stage ->
                new FeedKey(port, new QueryPlan.StageInput(false, stage.stage()), String.valueOf(stage.partition()));
        };
        Feed feed = feeds.computeIfAbsent(
                key,
                _ -> new Feed(
                        endpoint.storage(),
                        directory + "/" + feeds.size(),
                        Math.max(start, producerStart),
                        endpoint.capacities()));
        FeedReceiver.Mode mode = feedId instanceof FeedId.Scan && query.allowsFailover()
                ? FeedReceiver.Mode.FIRST_HEALTHY
                : FeedReceiver.Mode.ALL_REPLICAS;
        return new InputChannel(
                port + "/" + key.source(),
                port,
                producerStart,
                feed,
                new FeedReceiver(endpoint, feedId, feed, mode, listener),
                producerSupplier,
                replicaSupplier);
    }
}

package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * Explains why no input reaches a scan. A scan is not stalled while its newest input is younger than its deadline, so a failover
 * that ends within the deadline causes no report.
 */
final class StallClassifier {
    private record Sites(StreamSet streams, List<String> names, long start) {}

    /** The last description of each region. It takes a pass over the streams, and every query asks at every poll. */
    private final Map<PartitionReader, Sites> sitesByReader = new HashMap<>();

    private final Clock clock;
    private final ScanScope scope;
    private final List<PartitionReader> readers;
    private final long creationNanos;

    StallClassifier(Clock clock, ScanScope scope, List<PartitionReader> readers) {
        this.clock = clock;
        this.scope = scope;
        this.readers = readers;
        creationNanos = clock.monotonicNanos();
    }

    /** See {@link ScanReader#findStallCause}. */
    @Nullable
    List<MissingInput> findStallCause() {
        long minNanos = clock.monotonicNanos() - scope.deadlineNanos();
        if (readers.stream().anyMatch(reader -> reader.getNewestOriginNanos() > minNanos)) {
            return List.of();
        }
        List<MissingInput> causes = new ArrayList<>();
        boolean isKnown = true;
        for (PartitionReader reader : readers) {
            StreamSet openStreams = reader.findUncommittedStreams(Timestamps.END);
            if (openStreams.isEmpty()) {
                continue;
            }
            StreamSet activeStreams =
                    StreamSet.subtractSet(openStreams, findStreams(reader, StreamGroup.Activity.PAUSED));
            boolean hasResponsiveSource =
                    activeStreams.intersects(findStreams(reader, StreamGroup.Activity.RESPONSIVE));
            if (hasResponsiveSource && reader.getLastProgressNanos() > minNanos) {
                return List.of();
            }
            isKnown &= creationNanos <= minNanos
                    || reader.getNewestOriginNanos() != Long.MIN_VALUE
                    || !(hasResponsiveSource
                            || reader.getInput()
                                    .getLinks()
                                    .listResponsiveLinks()
                                    .isEmpty());
            causes.add(
                    activeStreams.isEmpty()
                            ? describeStreams(MissingInput.Cause.PAUSED, reader, openStreams)
                            : describeStreams(
                                    hasResponsiveSource ? MissingInput.Cause.SILENT : MissingInput.Cause.ABSENT,
                                    reader,
                                    activeStreams));
        }
        return isKnown ? causes : null;
    }

    private static StreamSet findStreams(PartitionReader reader, StreamGroup.Activity activity) {
        StreamSet streams = new StreamSet();
        reader.getInput()
                .getLinks()
                .listResponsiveLinks()
                .forEach(link -> streams.or(link.getSession().findStreams(group -> group.activity() == activity)));
        return streams;
    }

    private MissingInput describeStreams(MissingInput.Cause cause, PartitionReader reader, StreamSet indexes) {
        Sites sites = sitesByReader.get(reader);
        if (sites == null || !sites.streams().equals(indexes)) {
            List<TableEntry.Stream> streams =
                    indexes.stream().mapToObj(scope.table().streams()::get).toList();
            sites = new Sites(
                    indexes,
                    streams.stream()
                            .map(TableEntry.Stream::getSiteOrName)
                            .distinct()
                            .toList(),
                    streams.stream().mapToLong(TableEntry.Stream::start).reduce(Timestamps.END, Math::min));
            sitesByReader.put(reader, sites);
        }
        PartitionId partition = reader.getInput().getId();
        return new MissingInput(
                cause,
                partition.table(),
                partition.region(),
                sites.names(),
                "",
                Math.max(sites.start(), reader.getStableFrontier()));
    }
}

package org.australis.dataflow.input.committed;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.transport.Endpoint;

/** A node's access to the committed rows of all tables. Only the event loop may call it. */
public final class CommittedInput {
    /** Some streams of one partition, which must all be committed up to the end of {@code span}. */
    public record Source(PartitionId partition, List<TableEntry.Stream> streams, Selection selection, Span span) {}

    private final Endpoint endpoint;
    private final Function<PartitionId, List<String>> memberLister;
    private final Map<String, Long> failureNanosByMember = new HashMap<>();

    /** {@code memberLister} returns the nodes that serve a partition, in order of preference. */
    public CommittedInput(Endpoint endpoint, Function<PartitionId, List<String>> memberLister) {
        this.endpoint = endpoint;
        this.memberLister = memberLister;
    }

    public CommittedReader openReader(List<Source> sources) {
        long windowBytes = endpoint.capacities().heapBytes() / 12 / Math.max(1, sources.size());
        return new CommittedReader(
                endpoint,
                sources,
                (source, listener) -> new SourceReader(
                        endpoint,
                        this,
                        source,
                        Math.min(windowBytes, endpoint.capacities().creditBytes()),
                        listener));
    }

    /** Opens a reader with one source for each region of {@code streams}. */
    public CommittedReader openReader(String table, List<TableEntry.Stream> streams, Selection selection, Span span) {
        return openReader(streams.stream()
                .collect(Collectors.groupingBy(TableEntry.Stream::region, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(region -> new Source(new PartitionId(table, region.getKey()), region.getValue(), selection, span))
                .toList());
    }

    /** Returns the members of {@code partition}, those that were unreachable most recently last.  */
    List<String> listMembers(PartitionId partition) {
        return memberLister.apply(partition).stream()
                .sorted(Comparator.comparingLong(member -> failureNanosByMember.getOrDefault(member, Long.MIN_VALUE)))
                .toList();
    }

    void recordFailure(String member) {
        failureNanosByMember.put(member, endpoint.monotonicNanos());
    }
}

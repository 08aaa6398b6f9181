package org.australis.dataflow.input.committed;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntBiFunction;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.SpillMemory;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** A node's access to the committed rows of all tables. Only the event loop may call it. */
public final class CommittedInput {
    /** Some streams of one partition, which must all be committed up to the end of {@code span}. */
    public record Source(PartitionId partition, List<TableEntry.Stream> streams, Selection selection, Span span) {}

    /** A smaller payload would leave most of its page unused. */
    private static final int MIN_SPILL_BYTES = 512;

    /** The largest window of one source, in multiples of {@code Capacities.creditBytes}. A far link has several connections. */
    private static final long MAX_WINDOW_CREDIT_COUNT = 4;

    private final Endpoint endpoint;
    private final Function<PartitionId, List<String>> memberLister;
    private final Map<String, Long> failureNanosByMember = new HashMap<>();
    private final SpillMemory spillMemory;
    private ToIntBiFunction<PartitionId, String> loadRanker = (_, _) -> 0;
    private long spilledBytes;

    /** {@code memberLister} returns the nodes that serve a partition, in order of preference. */
    public CommittedInput(Endpoint endpoint, Function<PartitionId, List<String>> memberLister) {
        this(endpoint, memberLister, new SpillMemory(0));
    }

    /** Received rows wait in {@code spillMemory}, of which they take at most a quarter of the heap's size. */
    public CommittedInput(
            Endpoint endpoint, Function<PartitionId, List<String>> memberLister, SpillMemory spillMemory) {
        this.spillMemory = spillMemory;
        this.endpoint = endpoint;
        this.memberLister = memberLister;
    }

    /** Readers ask a partition's members in one region in ascending order of {@code newLoadRanker}. */
    public void setLoadRanker(ToIntBiFunction<PartitionId, String> newLoadRanker) {
        loadRanker = newLoadRanker;
    }

    public CommittedReader openReader(List<Source> sources) {
        return openReader(sources, 1);
    }

    /** Opens one of {@code readerCount} readers that share a window of buffered rows. */
    public CommittedReader openReader(List<Source> sources, int readerCount) {
        long windowBytes = endpoint.capacities().heapBytes() / 12 / readerCount / Math.max(1, sources.size());
        return new CommittedReader(
                endpoint,
                sources,
                (source, listener) -> new SourceReader(
                        endpoint,
                        this,
                        source,
                        Math.min(
                                windowBytes,
                                MAX_WINDOW_CREDIT_COUNT * endpoint.capacities().creditBytes()),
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
        return sortByLoad(
                        memberLister.apply(partition),
                        endpoint.config()::findRegion,
                        member -> loadRanker.applyAsInt(partition, member))
                .stream()
                .sorted(Comparator.comparingLong(member -> failureNanosByMember.getOrDefault(member, Long.MIN_VALUE)))
                .toList();
    }

    /** Sorts the members of each region by their load. The order of the regions does not change. */
    static List<String> sortByLoad(
            List<String> members, UnaryOperator<String> regionFinder, ToIntFunction<String> loadFinder) {
        List<String> regions = members.stream().map(regionFinder).toList();
        return members.stream()
                .sorted(Comparator.<String>comparingInt(member -> regions.indexOf(regions.get(members.indexOf(member))))
                        .thenComparingInt(loadFinder))
                .toList();
    }

    /** Returns null if {@code payload} must stay in the heap. */
    SpillMemory.@Nullable Location trySpillPayload(ChunkedBytes payload) {
        SpillMemory.Location location = payload.getSize() < MIN_SPILL_BYTES
                        || spilledBytes + payload.getSize()
                                > endpoint.capacities().heapBytes() / 4
                ? null
                : spillMemory.tryWritePayload(payload);
        spilledBytes += location == null ? 0 : location.length();
        return location;
    }

    void releasePayload(SpillMemory.Location location) {
        spilledBytes -= location.length();
        spillMemory.releasePayload(location);
    }

    void recordFailure(String member) {
        failureNanosByMember.put(member, endpoint.monotonicNanos());
    }
}

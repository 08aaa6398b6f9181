package org.australis.dataflow.input;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one partition that a node holds. It has no I/O and no clock. Blocks of different sessions may overlap in any way,
 * because members cut segments differently; a read takes each stream and instant from one of them.
 */
final class InputBuffer {

    /** What a read takes from one block. */
    record Part(RowBlock block, StreamSpan span) {}

    private record Lookup(StreamSpan span, long minVersion, boolean isCommittedOnly) {}

    private static final int MAX_RESULT_COUNT = 64;

    /** In ascending order of their start. */
    private final List<RowBlock> blocks = new ArrayList<>();

    /** For each block, the largest end among it and its predecessors. */
    private final LongArrayList maxEnds = new LongArrayList();

    /** Committed spans without rows, which need no block. */
    private final StreamSpanSet emptySpans = new StreamSpanSet();

    /** Results since the last change. A node's queries ask for the same spans, and each answer takes a pass over blocks and groups. */
    private final Map<Lookup, Gap> gapsByLookup = new HashMap<>();

    private final Map<Lookup, List<Part>> partsByLookup = new HashMap<>();

    private final TreeMap<Long, Integer> blockCountsByVersion = new TreeMap<>();

    /**
     * The empty spans and the blocks of a selection version or later ones, in any state. A set is built at its first use and then
     * maintained, so a lookup costs one search per group of streams, however many blocks follow.
     */
    private final TreeMap<Long, StreamSpanSet> coverageByVersion = new TreeMap<>();

    /** Contains the removed blocks whose overlaps with other blocks {@link #coverageByVersion} still lacks, or is null. */
    private @Nullable StreamSpan removedExtent;

    /** Must follow each change of a session, which can change the state of its blocks. */
    void clearResults() {
        gapsByLookup.clear();
        partsByLookup.clear();
    }

    void addBlock(RowBlock block) {
        int index = findFirstMatch(position ->
                blocks.get(position).getSpan().from() > block.getSpan().from());
        blocks.add(index, block);
        maxEnds.add(index, Timestamps.BEGINNING);
        blockCountsByVersion.merge(block.getVersion().number(), 1, Integer::sum);
        coverageByVersion
                .headMap(block.getVersion().number(), true)
                .values()
                .forEach(coverage -> coverage.addSpan(block.getSpan()));
        updateSummaries(index, index + 1);
    }

    void removeBlock(RowBlock block) {
        int firstIndex = findFirstMatch(position ->
                blocks.get(position).getSpan().from() >= block.getSpan().from());
        int index = firstIndex + blocks.subList(firstIndex, blocks.size()).indexOf(block);
        blocks.remove(index);
        maxEnds.removeLong(index);
        updateSummaries(index, index);
        removeCoverage(block);
    }

    /** Removes and returns the blocks that end by {@code time}. */
    List<RowBlock> removeBlocksBefore(long time) {
        List<RowBlock> removedBlocks = new ArrayList<>();
        int end = 0;
        for (; end < blocks.size() && blocks.get(end).getSpan().from() < time; end++) {
            if (blocks.get(end).getSpan().to() <= time) {
                removedBlocks.add(blocks.get(end));
            }
        }
        if (!removedBlocks.isEmpty()) {
            blocks.subList(0, end).removeIf(block -> block.getSpan().to() <= time);
            // The removed blocks end before all others, so they were the maximum of no later block.
            maxEnds.removeElements(0, removedBlocks.size());
            updateSummaries(0, end - removedBlocks.size());
            removedBlocks.forEach(this::removeCoverage);
        }
        return removedBlocks;
    }

    /** Records spans that have no rows on any member. */
    void addEmptySpans(List<StreamSpan> spans) {
        boolean hasChanged = false;
        for (StreamSpan span : spans) {
            if (!emptySpans.addSpan(span).isEmpty()) {
                hasChanged = true;
                coverageByVersion.values().forEach(coverage -> coverage.addSpan(span));
            }
        }
        if (hasChanged) {
            emptySpans.mergeGroups();
            clearResults();
        }
    }

    /** Returns which streams of {@code span} are not buffered at its start, and up to when that stays so. */
    Gap findGap(StreamSpan span, BlockFilter filter) {
        restoreOverlaps();
        return filter.isCommittedOnly()
                ? getOrCompute(gapsByLookup, span, filter, this::computeGap)
                : coverageByVersion
                        .computeIfAbsent(findFirstVersion(filter.minVersion()), this::buildCoverage)
                        .findGap(span);
    }

    /** Returns whether all of {@code span} is buffered, with any selection and in any state. */
    boolean containsSpan(StreamSpan span) {
        Gap gap = findGap(span, new BlockFilter(0, false));
        return gap.streams().isEmpty() && gap.to() == span.to();
    }

    /** Joins the groups of streams whose coverage has become equal. Call it periodically. */
    void compactCoverage() {
        coverageByVersion.values().forEach(StreamSpanSet::mergeGroups);
    }

    /** Returns the same value for all filters that accept the same selections of the present blocks. */
    long findFirstVersion(long minVersion) {
        return Objects.requireNonNullElse(blockCountsByVersion.ceilingKey(minVersion), Long.MAX_VALUE);
    }

    private StreamSpanSet buildCoverage(long minVersion) {
        StreamSpanSet coverage = emptySpans.createCopy();
        blocks.stream()
                .filter(new BlockFilter(minVersion, false)::acceptsBlock)
                .forEach(block -> coverage.addSpan(block.getSpan()));
        return coverage;
    }

    /** Subtracts a removed block, except where empty spans overlap it. */
    private void removeCoverage(RowBlock block) {
        long version = block.getVersion().number();
        if (blockCountsByVersion.computeIfPresent(version, (_, count) -> count == 1 ? null : count - 1) == null) {
            coverageByVersion.remove(version);
        }
        StreamSpan span = block.getSpan();
        coverageByVersion.headMap(version, true).values().forEach(coverage -> {
            coverage.removeSpan(span);
            emptySpans.intersectSpan(span).forEach(coverage::addSpan);
        });
        removedExtent = removedExtent == null
                ? span
                : new StreamSpan(
                        StreamSet.uniteSets(removedExtent.streams(), span.streams()),
                        Math.min(removedExtent.from(), span.from()),
                        Math.max(removedExtent.to(), span.to()));
    }

    /** Adds the blocks that overlap removed ones again. One pass serves all removals since the last lookup. */
    private void restoreOverlaps() {
        StreamSpan extent = removedExtent;
        if (extent != null) {
            removedExtent = null;
            coverageByVersion.forEach((minVersion, coverage) -> listBlocks(extent, new BlockFilter(minVersion, false))
                    .forEach(other -> coverage.addSpan(other.getSpan())));
        }
    }

    private <T> T getOrCompute(
            Map<Lookup, T> results,
            StreamSpan span,
            BlockFilter filter,
            BiFunction<StreamSpan, BlockFilter, T> computation) {
        if (results.size() >= MAX_RESULT_COUNT) {
            results.clear();
        }
        return results.computeIfAbsent(
                new Lookup(span, findFirstVersion(filter.minVersion()), filter.isCommittedOnly()),
                _ -> computation.apply(span, filter));
    }

    private Gap computeGap(StreamSpan span, BlockFilter filter) {
        StreamSpanSet gaps = subtractEmptySpans(span);
        int firstIndex = findFirstIndex(span.from());
        int nextCheckIndex = firstIndex;
        for (int index = firstIndex; index < blocks.size() && !gaps.isEmpty(); index++) {
            RowBlock block = blocks.get(index);
            // Blocks after the first change do not affect the result. Finding that change takes a pass over the groups.
            if (index >= nextCheckIndex && block.getSpan().from() > span.from()) {
                nextCheckIndex = index + (index - firstIndex) / 4;
                if (block.getSpan().from() > gaps.findChange(span.from(), span.to())) {
                    break;
                }
            }
            if (filter.acceptsBlock(block)) {
                gaps.removeSpan(filter.findAcceptedSpan(block));
            }
        }
        return new Gap(gaps.findStreams(span.from()), gaps.findChange(span.from(), span.to()));
    }

    List<RowBlock> listBlocks(StreamSpan span, BlockFilter filter) {
        List<RowBlock> result = new ArrayList<>();
        visitBlocks(span, filter, result::add);
        return result;
    }

    /** Visits the blocks that overlap {@code span} by their start. Returns the start of the first that {@code visitor} rejects, or the span's end. */
    long visitBlocks(StreamSpan span, BlockFilter filter, Predicate<RowBlock> visitor) {
        for (int index = findFirstIndex(span.from());
                index < blocks.size() && blocks.get(index).getSpan().from() < span.to();
                index++) {
            RowBlock block = blocks.get(index);
            if (block.getSpan().to() > span.from()
                    && block.getSpan().streams().intersects(span.streams())
                    && filter.acceptsBlock(block)
                    && !visitor.test(block)) {
                return block.getSpan().from();
            }
        }
        return span.to();
    }

    /** Returns disjoint parts of blocks that cover what is buffered of {@code span}. It prefers vouched rows. */
    List<Part> listParts(StreamSpan span, BlockFilter filter) {
        return getOrCompute(partsByLookup, span, filter, this::computeParts);
    }

    private List<Part> computeParts(StreamSpan span, BlockFilter filter) {
        List<Part> parts = new ArrayList<>();
        StreamSpanSet gaps = subtractEmptySpans(span);
        List<RowBlock> candidates = listBlocks(span, filter);
        candidates.sort(Comparator.comparing(RowBlock::updateState));
        candidates.forEach(block ->
                gaps.removeSpan(filter.findAcceptedSpan(block)).forEach(part -> parts.add(new Part(block, part))));
        return parts;
    }

    private StreamSpanSet subtractEmptySpans(StreamSpan span) {
        StreamSpanSet rest = StreamSpanSet.copyOf(span);
        emptySpans.intersectSpan(span).forEach(rest::removeSpan);
        return rest;
    }

    /** Returns the index of the first block that ends after {@code time}. */
    private int findFirstIndex(long time) {
        return findFirstMatch(index -> maxEnds.getLong(index) > time);
    }

    /** Returns the first index that satisfies {@code condition}, which all later ones must too, or the number of blocks. */
    private int findFirstMatch(IntPredicate condition) {
        int low = 0;
        int high = blocks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Recomputes {@link #maxEnds} from {@code firstIndex} on. From {@code endIndex} on, it stops at the first value that is unchanged. */
    private void updateSummaries(int firstIndex, int endIndex) {
        clearResults();

        long maxEnd = firstIndex == 0 ? Timestamps.BEGINNING : maxEnds.getLong(firstIndex - 1);
        for (int index = firstIndex; index < blocks.size(); index++) {
            maxEnd = Math.max(maxEnd, blocks.get(index).getSpan().to());
            if (maxEnds.set(index, maxEnd) == maxEnd && index >= endIndex) {
                return;
            }
        }
    }
}

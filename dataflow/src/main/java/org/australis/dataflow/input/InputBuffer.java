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
import java.util.function.Predicate;
import org.australis.core.time.Timestamps;
import org.australis.ingest.state.StreamSpan;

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

    /** Must follow each change of a session, which can change the state of its blocks. */
    void clearResults() {
        gapsByLookup.clear();
        partsByLookup.clear();
    }

    void addBlock(RowBlock block) {
        int index = blocks.size();
        while (index > 0
                && blocks.get(index - 1).getSpan().from() > block.getSpan().from()) {
            index--;
        }
        blocks.add(index, block);
        blockCountsByVersion.merge(block.getVersion().number(), 1, Integer::sum);
        coverageByVersion
                .headMap(block.getVersion().number(), true)
                .values()
                .forEach(coverage -> coverage.addSpan(block.getSpan()));
        updateSummaries(index, blocks.size());
    }

    void removeBlock(RowBlock block) {
        int index = blocks.indexOf(block);
        blocks.remove(index);
        updateSummaries(index, blocks.size());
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

    /** Subtracts a removed block, except where other blocks or empty spans overlap it. */
    private void removeCoverage(RowBlock block) {
        long version = block.getVersion().number();
        if (blockCountsByVersion.computeIfPresent(version, (_, count) -> count == 1 ? null : count - 1) == null) {
            coverageByVersion.remove(version);
        }
        coverageByVersion.headMap(version, true).forEach((minVersion, coverage) -> {
            coverage.removeSpan(block.getSpan());
            emptySpans.intersectSpan(block.getSpan()).forEach(coverage::addSpan);
            listBlocks(block.getSpan(), new BlockFilter(minVersion, false))
                    .forEach(other -> coverage.addSpan(other.getSpan()));
        });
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
        long change = span.from();
        for (int index = findFirstIndex(span.from()); index < blocks.size() && !gaps.isEmpty(); index++) {
            RowBlock block = blocks.get(index);
            if (block.getSpan().from() > change) {
                change = block.getSpan().from();
                if (change > gaps.findChange(span.from(), span.to())) {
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
        int low = 0;
        int high = blocks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (maxEnds.getLong(middle) > time) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private void updateSummaries(int firstIndex, int endIndex) {
        clearResults();

        maxEnds.size(blocks.size());
        long maxEnd = firstIndex == 0 ? Timestamps.BEGINNING : maxEnds.getLong(firstIndex - 1);
        for (int index = firstIndex; index < endIndex; index++) {
            maxEnd = Math.max(maxEnd, blocks.get(index).getSpan().to());
            maxEnds.set(index, maxEnd);
        }
    }
}

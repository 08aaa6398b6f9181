package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.StreamGroup;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the buffer with a model that tests each stream and instant, after every random change of its blocks and sessions. */
class InputBufferTest {
    private static final int STREAM_COUNT = 60;
    private static final int END_TIME = 40;
    private static final TableEntry TABLE = new TableEntry(
            new TableDefinition("events", InputCluster.SCHEMA, false, 0, 1, -1, Map.of()),
            0,
            IntStream.range(0, STREAM_COUNT)
                    .mapToObj(index -> InputCluster.createStream(index, 0, 0))
                    .toList());

    private final InputBuffer buffer = new InputBuffer();
    private final List<RowBlock> blocks = new ArrayList<>();
    private final List<StreamSpan> emptySpans = new ArrayList<>();
    private final Map<InputSession, Long> frontiers = new HashMap<>();
    private final InputSession[] sessions = {openSession(), openSession()};
    private SplittableRandom random;

    /** Whether most spans have one stream of many, so that lookups use a {@link GroupIndex}. Otherwise they have some of five. */
    private boolean hasManyGroups;

    static LongStream listSeeds() {
        return LongStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void gapsAndPartsEqualThoseOfTheModel(long seed) {
        random = new SplittableRandom(seed);
        StreamSpan repeatedSpan = drawSpan();
        for (int round = 0; round < 500; round++) {
            applyRandomChange();
            BlockFilter filter = new BlockFilter(random.nextInt(3), random.nextBoolean());
            checkLookup(drawSpan(), filter);
            checkLookup(repeatedSpan, filter);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void gapsAndPartsOfManyGroupsEqualThoseOfTheModel(long seed) {
        hasManyGroups = true;
        gapsAndPartsEqualThoseOfTheModel(seed);
    }

    private void applyRandomChange() {
        int sessionIndex = random.nextInt(sessions.length);
        InputSession session = sessions[sessionIndex];
        int percentile = random.nextInt(100);
        if (percentile < 50 || blocks.isEmpty()) {
            blocks.add(new RowBlock(
                    session,
                    new SelectionVersion(random.nextInt(3), Selection.selectAll(InputCluster.SCHEMA)),
                    drawSpan(),
                    EncodedRows.EMPTY,
                    RowBlock.State.UNCOMMITTED));
            buffer.addBlock(blocks.getLast());
        } else if (percentile < 80) {
            buffer.removeBlock(blocks.remove(random.nextInt(blocks.size())));
        } else if (percentile < 92) {
            long frontier = frontiers.merge(session, random.nextLong(15), Long::sum);
            session.applyProgress(new InputMessage.Progress(List.of(new StreamGroup(
                    InputCluster.createSet(IntStream.range(0, STREAM_COUNT).toArray()),
                    frontier,
                    frontier,
                    StreamGroup.Activity.RESPONSIVE,
                    List.of()))));
            buffer.clearResults();
        } else if (percentile < 95) {
            session.close();
            sessions[sessionIndex] = openSession();
            buffer.clearResults();
        } else if (percentile < 99) {
            long time = random.nextInt(END_TIME);
            blocks.removeIf(block -> block.getSpan().to() <= time);
            buffer.removeBlocksBefore(time);
            buffer.compactCoverage();
        } else {
            emptySpans.add(drawSpan());
            buffer.addEmptySpans(emptySpans);
        }
    }

    private void checkLookup(StreamSpan span, BlockFilter filter) {
        Map<RowBlock, StreamSpan> acceptedSpans = new HashMap<>();
        for (RowBlock block : blocks) {
            StreamSpan blockSpan = block.getSpan();
            long to = filter.isCommittedOnly()
                    ? Math.min(blockSpan.to(), frontiers.getOrDefault(block.getSession(), 0L))
                    : blockSpan.to();
            if (block.getVersion().number() >= filter.minVersion() && to > blockSpan.from()) {
                acceptedSpans.put(block, new StreamSpan(blockSpan.streams(), blockSpan.from(), to));
            }
        }
        Gap gap = buffer.findGap(span, filter);
        List<InputBuffer.Part> parts = buffer.listParts(span, filter);
        assertThat(parts)
                .allMatch(part -> acceptedSpans.containsKey(part.block())
                        && part.span().to() <= acceptedSpans.get(part.block()).to());
        assertThat(gap.to()).isBetween(span.from() + 1, span.to());
        for (long time = span.from(); time < span.to(); time++) {
            StreamSet neededStreams = StreamSet.subtractSet(
                    span.streams(), InputCluster.createSet(listStreams(emptySpans.stream(), time)));
            StreamSet bufferedStreams = InputCluster.createSet(listStreams(acceptedSpans.values().stream(), time));
            assertThat(listStreams(parts.stream().map(InputBuffer.Part::span), time))
                    .isEqualTo(StreamSet.intersectSets(neededStreams, bufferedStreams).stream()
                            .toArray());
            if (time <= gap.to()) {
                assertThat(StreamSet.subtractSet(neededStreams, bufferedStreams).equals(gap.streams()))
                        .isEqualTo(time < gap.to());
            }
        }
    }

    /** Returns each stream once per span that has it at {@code time}, in ascending order. */
    private static int[] listStreams(Stream<StreamSpan> spans, long time) {
        return spans.filter(span -> span.from() <= time && time < span.to())
                .flatMapToInt(span -> span.streams().stream())
                .sorted()
                .toArray();
    }

    private StreamSpan drawSpan() {
        long from = random.nextInt(END_TIME);
        StreamSet streams = hasManyGroups
                ? InputCluster.createSet(random.ints(random.nextInt(4) == 0 ? 40 : 1, 0, STREAM_COUNT)
                        .toArray())
                : StreamSet.fromBitSet(BitSet.valueOf(new long[] {random.nextInt(1, 1 << 5)}));
        return new StreamSpan(streams, from, from + random.nextInt(1, 15));
    }

    private static InputSession openSession() {
        InputSession session = new InputSession(new TableStreams(TABLE));
        session.applyMembership(new InputMessage.Membership(TABLE.streams(), List.of(), List.of()));
        return session;
    }
}

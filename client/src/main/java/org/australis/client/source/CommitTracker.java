package org.australis.client.source;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.io.Scheduler;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.Term;

/** Holds the segments that a primary has logged, until an announcement shows whether their positions are committed. */
final class CommitTracker {
    /** An announcement after a split can settle very many segments, and live ones must not wait for that. */
    private static final int MAX_SETTLED_COUNT_PER_TASK = 1024;

    private record Key(LogPosition position, long segmentId) {}

    private record Verdict(PendingSegment segment, MemberMessage.Receipt receipt) {}

    private final NavigableMap<Key, Verdict> verdicts =
            new TreeMap<>(Comparator.comparing(Key::position).thenComparingLong(Key::segmentId));
    private final Consumer<PendingSegment> resender;
    private final BiConsumer<PendingSegment, MemberMessage.Receipt> finisher;
    private final Scheduler scheduler;
    private boolean isSettlementScheduled;
    private LogOutline committed = LogOutline.EMPTY;

    /** {@code resender} gets each segment that a later primary has not adopted, and {@code finisher} the others. */
    CommitTracker(
            Scheduler scheduler,
            Consumer<PendingSegment> resender,
            BiConsumer<PendingSegment, MemberMessage.Receipt> finisher) {
        this.scheduler = scheduler;
        this.finisher = finisher;
        this.resender = resender;
    }

    boolean isEmpty() {
        return verdicts.isEmpty();
    }

    void addSegment(PendingSegment segment, LogPosition position, MemberMessage.Receipt receipt) {
        verdicts.put(new Key(position, segment.id), new Verdict(segment, receipt));
        segment.receiptPositions = segment.receiptPositions.isEmpty()
                ? List.of(position)
                : Stream.concat(segment.receiptPositions.stream(), Stream.of(position))
                        .toList();
        settleSegments();
    }

    /** Forgets a segment that is complete or cancelled. */
    void removeSegment(PendingSegment segment) {
        segment.receiptPositions.forEach(position -> verdicts.remove(new Key(position, segment.id)));
    }

    void handleAnnouncement(LogOutline outline) {
        if (outline.getLastPosition().compareTo(committed.getLastPosition()) > 0) {
            committed = outline;
            settleSegments();
        }
    }

    /** A later term whose primary has lost its disk may never be superseded, so its segments go to this one too. */
    void handleNewPrimary(Term term) {
        if (committed.getLastPosition().term().isAfter(term)) {
            // The members may have been restored from a copy, so that no announcement will exceed this one.
            committed = LogOutline.EMPTY;
        }
        Map<Key, Verdict> laterVerdicts = verdicts.tailMap(new Key(new LogPosition(term, Long.MAX_VALUE), 0), false);
        laterVerdicts.values().forEach(verdict -> resender.accept(verdict.segment()));
        laterVerdicts.clear();
    }

    private void settleSegments() {
        for (int count = 0;
                !isSettlementScheduled
                        && !verdicts.isEmpty()
                        && verdicts.firstKey().position().compareTo(committed.getLastPosition()) <= 0;
                count++) {
            if (count == MAX_SETTLED_COUNT_PER_TASK) {
                isSettlementScheduled = true;
                scheduler.execute(() -> {
                    isSettlementScheduled = false;
                    settleSegments();
                });
                return;
            }
            Map.Entry<Key, Verdict> entry = verdicts.pollFirstEntry();
            if (committed.contains(entry.getKey().position())) {
                finisher.accept(entry.getValue().segment(), entry.getValue().receipt());
            } else {
                PendingSegment segment = entry.getValue().segment();
                segment.receiptPositions = segment.receiptPositions.stream()
                        .filter(position -> !position.equals(entry.getKey().position()))
                        .toList();
                resender.accept(segment);
            }
        }
    }
}

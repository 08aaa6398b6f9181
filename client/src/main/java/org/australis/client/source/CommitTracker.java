package org.australis.client.source;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;

/** Holds the segments that a primary has logged, until an announcement shows whether their positions are committed. */
final class CommitTracker {
    private record Key(LogPosition position, long segmentId) {}

    private record Verdict(PendingSegment segment, @Nullable AustralisException refusal) {}

    private final NavigableMap<Key, Verdict> verdicts =
            new TreeMap<>(Comparator.comparing(Key::position).thenComparingLong(Key::segmentId));
    private final Consumer<PendingSegment> resender;
    private LogOutline committed = LogOutline.EMPTY;

    /** {@code resender} gets each segment that a later primary has not adopted. */
    CommitTracker(Consumer<PendingSegment> resender) {
        this.resender = resender;
    }

    boolean isEmpty() {
        return verdicts.isEmpty();
    }

    void addSegment(PendingSegment segment, LogPosition position, @Nullable AustralisException refusal) {
        verdicts.put(new Key(position, segment.id), new Verdict(segment, refusal));
        settleSegments();
    }

    void handleAnnouncement(LogOutline outline) {
        if (outline.getLastPosition().compareTo(committed.getLastPosition()) > 0) {
            committed = outline;
            settleSegments();
        }
    }

    /** A later term whose primary has lost its disk may never be superseded, so its segments go to this one too. */
    void handleNewPrimary(Term term) {
        Map<Key, Verdict> laterVerdicts = verdicts.tailMap(new Key(new LogPosition(term, Long.MAX_VALUE), 0), false);
        laterVerdicts.values().forEach(verdict -> resender.accept(verdict.segment()));
        laterVerdicts.clear();
    }

    private void settleSegments() {
        while (!verdicts.isEmpty() && verdicts.firstKey().position().compareTo(committed.getLastPosition()) <= 0) {
            Map.Entry<Key, Verdict> entry = verdicts.pollFirstEntry();
            if (committed.contains(entry.getKey().position())) {
                entry.getValue().segment().complete(entry.getValue().refusal());
            } else {
                resender.accept(entry.getValue().segment());
            }
        }
    }
}

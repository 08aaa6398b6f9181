package org.australis.dataflow.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the input over which a segment was computed. For each result time it has a hash of all table input that was absent
 * within the lookback of the producer and of the steps before it, and 0 if none was. Equal hashes at one time imply equal
 * state in all of those steps, whichever replica or lane has computed them.
 *
 * <p>The lineage of a segment {@code [from, to)} is defined from {@code from - 1} to {@code to}, so it remains valid for a slice.
 */
public final class Lineage {
    /** The lineage of output over complete input. */
    public static final Lineage COMPLETE = createConstant(0);

    /** The lineage of no output, which is the result over no input. */
    public static final Lineage ABSENT = createConstant(1);

    /** {@code hash} applies from {@code time} on. */
    public record Change(long time, long hash) {}

    private final long initialHash;
    private final List<Change> changes;

    private final long resetTime;

    private Lineage(long initialHash, List<Change> changes, long resetTime) {
        this.initialHash = initialHash;
        this.changes = changes;
        this.resetTime = resetTime;
    }

    public static Lineage createConstant(long hash) {
        return new Lineage(hash, List.of(), Timestamps.END);
    }

    /** {@code changes} are in time order. */
    public static Lineage createFromChanges(long initialHash, List<Change> changes) {
        List<Change> effectiveChanges = new ArrayList<>();
        long hash = initialHash;
        for (Change change : changes) {
            if (change.hash() != hash) {
                effectiveChanges.add(change);
                hash = change.hash();
            }
        }
        return new Lineage(initialHash, List.copyOf(effectiveChanges), Timestamps.END);
    }

    /** Returns the lineage of one or more consecutive {@code segments}. */
    public static Lineage concatenateLineages(List<Segment> segments) {
        List<Change> changes = new ArrayList<>();
        for (Segment segment : segments) {
            for (long time = segment.from();
                    time < segment.to();
                    time = segment.getLineage().findNextChange(time)) {
                changes.add(new Change(time, segment.getLineage().getHash(time)));
            }
        }
        Segment last = segments.getLast();
        changes.add(new Change(last.to(), last.getLineage().getHash(last.to())));
        return createFromChanges(
                        segments.getFirst()
                                .getLineage()
                                .getHashBefore(segments.getFirst().from()),
                        changes)
                .withResetTime(segments.getFirst().getLineage().resetTime);
    }

    /** Marks the output of the step that begins with a {@link LineageReset} at {@code time}. */
    public Lineage withResetTime(long time) {
        return new Lineage(initialHash, changes, time);
    }

    public boolean isResetAt(long time) {
        return resetTime == time;
    }

    public long getHash(long time) {
        int changeCount = countChangesUpTo(time);
        return changeCount == 0 ? initialHash : changes.get(changeCount - 1).hash();
    }

    public long getHashBefore(long time) {
        return getHash(Timestamps.subtract(time, 1));
    }

    /** Returns the first time after {@code time} with another hash, or {@code Timestamps.END}. */
    public long findNextChange(long time) {
        int changeCount = countChangesUpTo(time);
        return changeCount == changes.size()
                ? Timestamps.END
                : changes.get(changeCount).time();
    }

    /** Returns whether output of this lineage before {@code time} and of {@code next} from it on is the result over one input. */
    public boolean isContinuedBy(Lineage next, long time) {
        return getHashBefore(time) == next.getHashBefore(time) || getHash(time) == next.getHash(time);
    }

    /** Returns whether the hashes are equal in {@code [from, to)}. */
    boolean equalsInSpan(Lineage other, long from, long to) {
        for (long time = from; time < to; time = Math.min(findNextChange(time), other.findNextChange(time))) {
            if (getHash(time) != other.getHash(time)) {
                return false;
            }
        }
        return true;
    }

    void write(WireWriter writer) {
        writer.writeLong(initialHash);
        writer.writeList(changes, (target, change) -> {
            target.writeLong(change.time());
            target.writeLong(change.hash());
        });
        writer.writeBoolean(resetTime != Timestamps.END);
        if (resetTime != Timestamps.END) {
            writer.writeLong(resetTime);
        }
    }

    static Lineage read(WireReader reader) {
        long initialHash = reader.readLong();
        List<Change> changes = reader.readList(source -> new Change(source.readLong(), source.readLong()));
        for (int index = 1; index < changes.size(); index++) {
            if (changes.get(index).time() <= changes.get(index - 1).time()) {
                throw reader.createError("the changes of a lineage are not in time order");
            }
        }
        return createFromChanges(initialHash, changes)
                .withResetTime(reader.readBoolean() ? reader.readLong() : Timestamps.END);
    }

    private int countChangesUpTo(long time) {
        int index = Collections.binarySearch(changes, new Change(time, 0), Comparator.comparingLong(Change::time));
        return index < 0 ? -index - 1 : index + 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Lineage lineage
                && initialHash == lineage.initialHash
                && resetTime == lineage.resetTime
                && changes.equals(lineage.changes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(initialHash, changes, resetTime);
    }
}

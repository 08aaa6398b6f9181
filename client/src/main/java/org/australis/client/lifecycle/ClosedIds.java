package org.australis.client.lifecycle;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** The confirmed and withdrawn ids, least recently closed first. */
final class ClosedIds {
    /** This many ids outlast their retention, since a later version of the query can need a longer one. */
    static final int MIN_RETAINED_COUNT = 1_000_000;

    private static final int CONFIRMED_FLAG = 1;
    /** The closure's frontier follows. Otherwise it is that of the previous id, or for the first id that of the snapshot. */
    private static final int FRONTIER_FLAG = 2;

    /** @param frontier the stable frontier after the event that closed the id */
    private record Closure(long frontier, boolean isConfirmed) {}

    private final Long2ObjectLinkedOpenHashMap<Closure> closures = new Long2ObjectLinkedOpenHashMap<>();

    /** Consecutive ids share one instance. */
    private Closure lastClosure = new Closure(0, false);

    void readState(WireReader reader, long snapshotFrontier) {
        long frontier = snapshotFrontier;
        for (int count = reader.readCount(Integer.MAX_VALUE); count > 0; count--) {
            long id = reader.readLong();
            int flags = reader.readByte();
            frontier = (flags & FRONTIER_FLAG) != 0 ? reader.readLong() : frontier;
            addId(id, frontier, (flags & CONFIRMED_FLAG) != 0);
        }
    }

    void writeState(WireWriter writer, long snapshotFrontier) {
        long frontier = snapshotFrontier;
        writer.writeVarLong(closures.size());
        for (Long2ObjectMap.Entry<Closure> entry : closures.long2ObjectEntrySet()) {
            Closure closure = entry.getValue();
            writer.writeLong(entry.getLongKey());
            writer.writeByte((closure.isConfirmed() ? CONFIRMED_FLAG : 0)
                    | (closure.frontier() != frontier ? FRONTIER_FLAG : 0));
            if (closure.frontier() != frontier) {
                frontier = closure.frontier();
                writer.writeLong(frontier);
            }
        }
    }

    void addId(long id, long frontier, boolean isConfirmed) {
        Closure closure = new Closure(frontier, isConfirmed);
        lastClosure = closure.equals(lastClosure) ? lastClosure : closure;
        closures.putAndMoveToLast(id, lastClosure);
    }

    /** Forgets the surplus ids that were closed at or before {@code frontier}. */
    void expireIds(long frontier) {
        while (closures.size() > MIN_RETAINED_COUNT
                && closures.get(closures.firstLongKey()).frontier() <= frontier) {
            closures.removeFirst();
        }
    }

    boolean containsId(long id) {
        return closures.containsKey(id);
    }

    boolean isConfirmed(long id) {
        Closure closure = closures.get(id);
        return closure != null && closure.isConfirmed();
    }

    int getIdCount() {
        return closures.size();
    }
}

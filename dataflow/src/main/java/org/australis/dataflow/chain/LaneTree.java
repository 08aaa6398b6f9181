package org.australis.dataflow.chain;

import java.util.List;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Identifies the lanes of one head that descend from one state, the root. Their history is one sequence of {@link LaneEvent}s.
 *
 * @param id random, so that a restarted head repeats none
 * @param hasStableRoot whether the root is each stage's stable state at {@code rootTime}. Otherwise it is empty.
 * @param generation 0 for a tree that serves the live input at once. A successor has one more than its predecessor, which serves the live
 *     input while the successor reads the whole history in order.
 */
record LaneTree(long id, Route route, boolean hasStableRoot, long rootTime, int generation) {
    /** Returns whether a replica that follows this tree has no use for {@code other}. */
    boolean supersedesTree(LaneTree other) {
        if (!route.coversRoute(other.route) || !other.route.coversRoute(route)) {
            return route.coversRoute(other.route);
        }
        if (hasStableRoot != other.hasStableRoot) {
            return hasStableRoot;
        }
        if (hasStableRoot) {
            return route.hasSameHead(other.route)
                    && (rootTime == other.rootTime ? generation > other.generation : rootTime > other.rootTime);
        }
        // Routes return one by one, so one need can cause requests to several heads.
        return rootTime == other.rootTime ? id < other.id : rootTime < other.rootTime;
    }

    /** Returns whether one of {@code routes} begins at its head, which otherwise has no input or has left the role to an earlier fragment. */
    boolean hasActiveHead(List<Route> routes) {
        return routes.stream().anyMatch(route::hasSameHead);
    }

    void write(WireWriter writer) {
        writer.writeLong(id);
        route.write(writer);
        writer.writeVarLong(2L * generation + (hasStableRoot ? 1 : 0));
        writer.writeLong(rootTime);
    }

    static LaneTree read(WireReader reader) {
        long id = reader.readLong();
        Route route = Route.read(reader);
        int generationAndRoot = reader.readVarInt();
        return new LaneTree(id, route, generationAndRoot % 2 == 1, reader.readLong(), generationAndRoot / 2);
    }
}

package org.australis.dataflow.chain;

import java.util.List;
import java.util.stream.Stream;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * A head, and the fragments that its lanes do not pass on their way to some replica.
 *
 * @param omittedFragments sorted and distinct
 */
record Route(PlanFragment headFragment, String headNode, List<PlanFragment> omittedFragments) {
    Route omitFragments(List<PlanFragment> fragments) {
        return new Route(
                headFragment,
                headNode,
                Stream.concat(omittedFragments.stream(), fragments.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    boolean isComplete() {
        return omittedFragments.isEmpty();
    }

    Route clearOmissions() {
        return new Route(headFragment, headNode, List.of());
    }

    boolean hasSameHead(Route other) {
        return headFragment.equals(other.headFragment) && headNode.equals(other.headNode);
    }

    /** Returns whether this route omits no fragment that {@code other} passes. */
    boolean coversRoute(Route other) {
        return other.omittedFragments.containsAll(omittedFragments);
    }

    /** Returns whether none of {@code routes} omits only a proper subset of this route's omissions. */
    boolean isMinimalAmong(List<Route> routes) {
        return routes.stream().noneMatch(other -> other.coversRoute(this) && !coversRoute(other));
    }

    void write(WireWriter writer) {
        headFragment.write(writer);
        writer.writeString(headNode);
        writer.writeList(omittedFragments, (_, fragment) -> fragment.write(writer));
    }

    static Route read(WireReader reader) {
        return new Route(PlanFragment.read(reader), reader.readString(), reader.readList(PlanFragment::read));
    }
}

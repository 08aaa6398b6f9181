package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.simulation.history.History;

/** One promise. */
public interface Invariant {
    List<Invariant> ALL = List.of(new StableOutput(), new NoLoss(), new Correction(), new Stall(), new Freshness());

    /** Reports each violation in {@code history}, but at most one per client. */
    void check(History history, Consumer<String> violations);

    /** Returns the violations of all invariants, each prefixed with the invariant's name. */
    static List<String> checkAll(History history) {
        List<String> violations = new ArrayList<>();
        for (Invariant invariant : ALL) {
            invariant.check(
                    history, violation -> violations.add(invariant.getClass().getSimpleName() + ": " + violation));
        }
        return violations;
    }
}

package org.australis.simulation.invariant;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.australis.simulation.history.History;
import org.australis.simulation.invariant.Violation.Severity;

/** One promise. */
public interface Invariant {
    List<Invariant> ALL = List.of(
            new StableOutput(),
            new NoLoss(),
            new Progress(),
            new LongStall(),
            new ClockSkew(),
            new Correction(),
            new Isolation(),
            new TentativeRows(),
            new ExactLabels(),
            new TentativeReplacement(),
            new Stall(),
            new Status(),
            new Freshness(),
            new FallbackHeads());

    /** Receives the violations of one invariant. */
    interface Reporter {
        void report(Severity severity, String description);
    }

    /** Reports the violations in {@code history}, at most one per client and severity. */
    void check(History history, Reporter reporter);

    /** Returns the violations of all invariants, worst first. */
    static List<Violation> checkAll(History history) {
        List<Violation> violations = new ArrayList<>();
        for (Invariant invariant : ALL) {
            String name = invariant.getClass().getSimpleName();
            invariant.check(
                    history, (severity, description) -> violations.add(new Violation(severity, name, description)));
        }
        violations.sort(Comparator.comparing(Violation::severity));
        return violations;
    }
}

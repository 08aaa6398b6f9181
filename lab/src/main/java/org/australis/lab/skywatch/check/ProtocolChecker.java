package org.australis.lab.skywatch.check;

import java.util.List;
import java.util.Optional;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Checks that a complete sequence of events follows the subscription protocol. */
public final class ProtocolChecker {
    private final SpanSet tentativeSpans = new SpanSet();
    private long stableFrontier = Timestamps.BEGINNING;
    private boolean hasStableSpan;

    private ProtocolChecker() {}

    /** Returns a description of the first breach, if there is one. */
    public static Optional<String> findBreach(List<SubscriptionHistory.Receipt> receipts) {
        return findBreach(receipts, false);
    }

    /** Like {@link #findBreach(List)} for a dropped query, whose record may end anywhere. */
    public static Optional<String> findBreachBeforeDrop(List<SubscriptionHistory.Receipt> receipts) {
        return findBreach(receipts, true);
    }

    private static Optional<String> findBreach(List<SubscriptionHistory.Receipt> receipts, boolean isDropped) {
        ProtocolChecker checker = new ProtocolChecker();
        for (int index = 0; index < receipts.size(); index++) {
            String breach = checker.checkEvent(receipts.get(index).event());
            if (breach != null) {
                return Optional.of("event " + index + ", received at "
                        + Timestamps.format(receipts.get(index).time()) + ": " + breach);
            }
        }
        // Stable spans overlap no tentative span, so a record that has ended has no tentative row left.
        return checker.stableFrontier == Timestamps.END || isDropped
                ? Optional.empty()
                : Optional.of("the stable output stops at " + Timestamps.format(checker.stableFrontier));
    }

    private @Nullable String checkEvent(QueryEvent event) {
        return switch (event) {
            case QueryEvent.Stable stable -> checkStable(stable);
            case QueryEvent.Tentative tentative -> checkTentative(tentative);
            case QueryEvent.Undo undo -> checkUndo(undo);
            case QueryEvent.Status _ -> null;
        };
    }

    private @Nullable String checkStable(QueryEvent.Stable stable) {
        if (hasStableSpan && stable.from() != stableFrontier) {
            return "stable " + new Span(stable.from(), stable.to()) + " does not start at the stable frontier "
                    + Timestamps.format(stableFrontier);
        }
        hasStableSpan = true;
        stableFrontier = stable.to();
        return checkSegment("stable", stable.from(), stable.to(), stable.rows());
    }

    private @Nullable String checkTentative(QueryEvent.Tentative tentative) {
        if (tentative.from() < stableFrontier) {
            return "tentative " + new Span(tentative.from(), tentative.to()) + " overlaps stable output";
        }
        String breach = checkSegment("tentative", tentative.from(), tentative.to(), tentative.rows());
        tentativeSpans.add(tentative.from(), tentative.to());
        return breach;
    }

    private @Nullable String checkUndo(QueryEvent.Undo undo) {
        if (undo.from() < stableFrontier) {
            return "undo " + new Span(undo.from(), undo.to()) + " retracts stable output";
        }
        tentativeSpans.remove(undo.from(), undo.to());
        return null;
    }

    private @Nullable String checkSegment(String type, long from, long to, Batch rows) {
        if (from > to) {
            return type + " " + new Span(from, to) + " ends before it starts";
        }
        if (!tentativeSpans.intersect(from, to).isEmpty()) {
            return type + " " + new Span(from, to) + " replaces a tentative span that has not been undone";
        }
        for (int row = 0; row < rows.rowCount(); row++) {
            if (rows.times()[row] < from || rows.times()[row] >= to) {
                return type + " " + new Span(from, to) + " has a row at " + Timestamps.format(rows.times()[row]);
            }
        }
        return null;
    }
}

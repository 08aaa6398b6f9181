package org.australis.dataflow.feed;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;

/**
 * What keeps a version of some output from being stable. Labels are partially ordered by the input that they lack.
 *
 * @param missing what users see. It names every absent site and fragment.
 * @param absentSpans exactly which input of the known streams is absent
 * @param membershipVersion the sum of the scans' membership versions. Tentative output may lack any stream that was added later.
 */
public record Label(List<MissingInput> missing, List<AbsentSpan> absentSpans, long membershipVersion) {
    public static final Label STABLE = new Label(List.of(), List.of(), 0);

    /** Returns a label that lacks no stream. */
    public static Label of(List<MissingInput> missing) {
        return missing.isEmpty() ? STABLE : new Label(missing, List.of(), 0);
    }

    /** Returns this label with further {@code entries}, such as absent fragments. */
    public Label withEntries(List<MissingInput> entries) {
        return entries.isEmpty()
                ? this
                : new Label(
                        MissingInputs.merge(Stream.concat(missing.stream(), entries.stream())
                                .toList()),
                        absentSpans,
                        membershipVersion);
    }

    public boolean isStable() {
        return missing.isEmpty();
    }

    /** Returns whether no input is absent, although some may be uncommitted. */
    public boolean isComplete() {
        return !MissingInputs.hasAbsentInput(missing);
    }

    /** Returns whether a version with this label may lack input that one with {@code other} has, for the result times {@code [from, to)}. */
    public boolean lacksInputOf(Label other, long from, long to) {
        if (isComplete() || equals(other)) {
            return false;
        }
        if (other.isComplete() || membershipVersion < other.membershipVersion) {
            return true;
        }
        for (AbsentSpan span : absentSpans) {
            if (!span.isCoveredBy(other.absentSpans, from, to)) {
                return true;
            }
        }
        return !namesOnlyInputOf(other);
    }

    /** Returns whether {@code other} names every site and fragment that this label names as absent. */
    public boolean namesOnlyInputOf(Label other) {
        return missing.stream()
                .filter(entry -> entry.cause() == MissingInput.Cause.ABSENT)
                .allMatch(other::namesInput);
    }

    /** Fragments and unknown streams have no spans, so they are compared by name. */
    private boolean namesInput(MissingInput input) {
        return missing.stream()
                .anyMatch(entry -> MissingInputs.BY_SUBJECT.compare(entry, input) == 0
                        && (entry.sites().equals(input.sites())
                                || Set.copyOf(entry.sites()).containsAll(input.sites())));
    }
}

package org.australis.dataflow.input.committed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The order in which a reader of committed rows asks the members of a partition. */
class MemberOrderTest {
    @Test
    void loadedMemberFollowsTheOthersOfItsRegion() {
        assertThat(sortMembers(Set.of("r2-n1"))).containsExactly("r2-n2", "r2-n1", "r1-n1");
    }

    @Test
    void loadDoesNotChangeTheOrderOfRegions() {
        assertThat(sortMembers(Set.of("r2-n1", "r2-n2"))).containsExactly("r2-n1", "r2-n2", "r1-n1");
    }

    private static List<String> sortMembers(Set<String> loadedNodes) {
        return CommittedInput.sortByLoad(
                List.of("r2-n1", "r2-n2", "r1-n1"),
                member -> member.substring(0, 2),
                member -> loadedNodes.contains(member) ? 1 : 0);
    }
}

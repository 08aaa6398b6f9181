package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.protocol.feed.MissingInputs.compareAbsentInput;

import java.util.List;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInput.Cause;
import org.australis.protocol.feed.MissingInputs.SetRelation;
import org.junit.jupiter.api.Test;

class AbsentInputComparisonTest {
    @Test
    void sitesAreComparedByInclusionAndNotByCount() {
        List<MissingInput> twoSites = List.of(createEntry("r01", "1", "2"));
        assertThat(compareAbsentInput(List.of(createEntry("r01", "1")), twoSites))
                .isEqualTo(SetRelation.SUBSET);
        assertThat(compareAbsentInput(twoSites, List.of())).isEqualTo(SetRelation.SUPERSET);
        assertThat(compareAbsentInput(List.of(createEntry("r01", "3")), twoSites))
                .isEqualTo(SetRelation.INCOMPARABLE);
        assertThat(compareAbsentInput(List.of(createEntry("r02", "1")), twoSites))
                .isEqualTo(SetRelation.INCOMPARABLE);
    }

    @Test
    void otherCausesAndStartTimesAreIgnored() {
        MissingInput absent = createEntry("r01", "1");
        List<MissingInput> other =
                List.of(absent.withSince(7), createEntry("r02", "2").withCause(Cause.UNCOMMITTED));
        assertThat(compareAbsentInput(List.of(absent), other)).isEqualTo(SetRelation.EQUAL);
    }

    @Test
    void returnedSiteIsASubsetOfTheAbsentSite() {
        MissingInput absent = createEntry("r01", "1");
        assertThat(compareAbsentInput(List.of(absent.withReturned(true)), List.of(absent)))
                .isEqualTo(SetRelation.SUBSET);
    }

    @Test
    void fragmentIsIncomparableWithASite() {
        List<MissingInput> fragment = List.of(MissingInput.ofFragment(Cause.ABSENT, "q", 0, 1, 0));
        assertThat(compareAbsentInput(fragment, List.of(createEntry("r01", "1"))))
                .isEqualTo(SetRelation.INCOMPARABLE);
    }

    private static MissingInput createEntry(String region, String... sites) {
        return new MissingInput(Cause.ABSENT, "t", region, List.of(sites), "", 0);
    }
}

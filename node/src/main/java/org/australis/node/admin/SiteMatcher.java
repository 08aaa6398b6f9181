package org.australis.node.admin;

import java.util.HashSet;
import java.util.Set;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.protocol.feed.MissingInput;

/** Tests streams against the sites of a {@link MissingInput}, in constant time each. Both can number tens of thousands. */
final class SiteMatcher {
    private final Set<String> sites;

    SiteMatcher(MissingInput input) {
        sites = new HashSet<>(input.sites());
    }

    /** A stream without a site is its own. */
    static String getSite(StreamStatus stream) {
        return stream.site().isEmpty() ? stream.name() : stream.site();
    }

    boolean namesStream(StreamStatus stream) {
        return sites.contains(getSite(stream));
    }

    /** An input without sites covers all streams. */
    boolean coversStream(StreamStatus stream) {
        return sites.isEmpty() || namesStream(stream);
    }
}

package org.australis.dataflow.scan;

import java.util.ArrayList;
import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;

/** Names, in a scan's output, the sites of any region that the consumer does not read because its catalog is older than this node's. */
final class AddedSiteLabeler {
    private final DeployedQuery query;
    private final FeedId.Scan feed;

    AddedSiteLabeler(DeployedQuery query, FeedId.Scan feed) {
        this.query = query;
        this.feed = feed;
    }

    /** Returns {@code segment} itself unless it has an absent entry without sites, which marks output beyond a fence. */
    Segment labelSegment(Segment segment) {
        if (segment.missing().stream()
                .noneMatch(entry -> entry.cause() == MissingInput.Cause.ABSENT
                        && entry.sites().isEmpty())) {
            return segment;
        }
        List<MissingInput> missing = new ArrayList<>(segment.missing());
        for (TableEntry.Stream stream :
                query.getStreams().scans().get(feed.scan()).streams()) {
            if (stream.membershipVersion() > feed.membershipVersion() && stream.start() < segment.to()) {
                missing.add(new MissingInput(
                        MissingInput.Cause.ABSENT,
                        query.getScan(feed.scan()).table(),
                        stream.region(),
                        List.of(stream.getSiteOrName()),
                        "",
                        stream.start()));
            }
        }
        return missing.size() == segment.missing().size() ? segment : segment.withMissing(MissingInputs.merge(missing));
    }
}

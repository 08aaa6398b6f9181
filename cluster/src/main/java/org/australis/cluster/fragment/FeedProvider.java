package org.australis.cluster.fragment;

import org.australis.protocol.exchange.BacklogSender;
import org.australis.protocol.exchange.LiveBroadcaster;

/** A running scan or stage replica, as its consumers' sessions see it. Output i goes to consumer partition i. */
interface FeedProvider {
    LiveBroadcaster getBroadcaster(int output);

    BacklogSender.Cursor openCursor(int output, long from, long to);
}

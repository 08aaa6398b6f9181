package org.australis.transport.session;

import java.util.Map;

/**
 * The current state of a process's links.
 *
 * @param relayedLinkCount the links whose active path leads through a relay
 * @param unacknowledgedBytes the records that have been sent and not acknowledged, per traffic class
 * @param wanSentBytes all frames so far whose destination is a node of another region
 */
public record LinkStatistics(int relayedLinkCount, Map<TrafficClass, Long> unacknowledgedBytes, long wanSentBytes) {}

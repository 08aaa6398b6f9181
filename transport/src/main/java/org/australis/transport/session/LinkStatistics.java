package org.australis.transport.session;

import java.util.Map;

/**
 * The current state of a process's links.
 *
 * @param relayedLinkCount the links whose active path leads through a relay
 * @param unacknowledgedBytes the records that have been sent and not acknowledged, per traffic class
 */
public record LinkStatistics(int relayedLinkCount, Map<TrafficClass, Long> unacknowledgedBytes) {}

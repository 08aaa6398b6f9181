package org.australis.dataflow.lane;

import org.australis.dataflow.feed.Lineage;

/**
 * The lineage of one channel in the span of a step.
 *
 * @param channelName equal on all replicas. Unlike the index, it does not change when a region is added.
 * @param mustBeContinuous whether one table row can affect several result times of the channel, which this or a later stage combines
 */
public record ChannelLineage(String channelName, Lineage lineage, boolean mustBeContinuous) {}

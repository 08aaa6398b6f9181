package org.australis.dataflow.lane;

import org.australis.dataflow.feed.Lineage;

/**
 * The lineage of one channel in the span of a step.
 *
 * @param mustBeContinuous whether one table row can affect several result times of the channel, which this or a later stage combines
 */
public record ChannelLineage(Lineage lineage, boolean mustBeContinuous) {}

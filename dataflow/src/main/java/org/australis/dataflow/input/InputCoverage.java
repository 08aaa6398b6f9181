package org.australis.dataflow.input;

import org.australis.ingest.log.StreamSet;

/**
 * Which streams of a scan can be read throughout a span that ends at {@code to}. The others are absent there.
 *
 * @param buffered readable without the network. That includes the times before a stream's start, and its committed empty spans.
 * @param fetchable not buffered, but held by a responsive member, committed or not
 */
public record InputCoverage(long to, StreamSet buffered, StreamSet fetchable) {}

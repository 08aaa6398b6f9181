package org.australis.dataflow.head;

import org.australis.ingest.log.StreamSet;

/**
 * How a new lane continues its parent.
 *
 * @param start the start of its first step. It lacks all input from the parent's cursor until then.
 * @param outputFrom the start of its output
 * @param dueEnd it waits for no input before this time
 * @param omittedStreams its first step waits for none of these
 * @param omissionEnd before this time, it omits them even where they are available
 * @param startsEmpty whether the parent's state cannot affect its output
 */
record Fork(
        long start, long outputFrom, long dueEnd, StreamSet omittedStreams, long omissionEnd, boolean startsEmpty) {}

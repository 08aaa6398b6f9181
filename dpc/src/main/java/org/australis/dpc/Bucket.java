package org.australis.dpc;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.protocol.feed.MissingInput;

/** The output of one step of a lane: the rows of {@code [from, to)}, and the input that they lack. */
public record Bucket(long from, long to, Batch rows, List<MissingInput> missing) {}

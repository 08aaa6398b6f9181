package org.australis.dataflow.input;

import org.australis.dataflow.deployment.DeployedQuery;

/** A node's access to the rows of all tables. Its readers share sessions, buffered rows and decoding. */
public interface InputProvider {
    /**
     * Opens a reader of the streams that {@code query.getStreams()} now lists for {@code scan}. A later membership version
     * needs another reader. The sessions and the buffered rows outlast a closed reader by a few seconds.
     */
    ScanReader openReader(DeployedQuery query, int scan, ScanReader.Listener listener);
}

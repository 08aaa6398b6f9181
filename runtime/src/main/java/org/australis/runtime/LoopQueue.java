package org.australis.runtime;

/** The queues of an event loop, in order of priority. Urgent timers precede them all. */
public enum LoopQueue {
    /** Frames that have been read. The sockets are not polled again until it is empty. */
    NETWORK,

    /** Control work, including the catalog and ingest commits. */
    TASK,

    /** Steps of queries on live input. */
    COMPUTATION,

    /** Replay, revisions and copies. */
    BACKGROUND
}

package org.australis.dataflow.step;

/** Why a lane is not computing a step. */
public enum WaitReason {
    /** It is computing one. */
    NONE,
    /** Its next input has not reached a member or a producer, or is not yet due. */
    INPUT,
    /** All of its next input has reached the members and is past its deadline, but has not committed. */
    COMMIT,
    /** It waits for rows that a member has. */
    FETCH,
    /** Replay jobs or a peer compute its backlog. */
    REPLAY,
    /** It has its input, and waits for a thread or yields to another lane. */
    CPU,
    /** The node lacks the memory for its next step. */
    MEMORY
}

package org.australis.engine.plan;

/** How a query's operators are divided into stages. */
public enum Placement {
    /** Operators share a stage wherever partitioning allows. */
    FUSED,
    /** Each stateful operator is a stage on its own node. */
    STAGED,
    /** As STAGED, and consecutive stages are in different regions. */
    SCATTERED
}

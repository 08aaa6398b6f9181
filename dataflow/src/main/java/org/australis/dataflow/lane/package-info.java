/** Delay-process-correct within one fragment: SUnion, the stable and tentative lanes, and revision. */
package org.australis.dataflow.lane;

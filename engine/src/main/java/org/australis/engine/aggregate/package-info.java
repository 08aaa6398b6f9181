/** Aggregation over windows, groups and time ranges, with results that do not depend on the order of the input. */
package org.australis.engine.aggregate;

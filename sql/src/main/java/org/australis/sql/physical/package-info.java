/**
 * Translates a logical plan into one tree of physical operators. One top-down pass pushes filters and projections toward
 * the tables; on the way back up it checks that each operator's state is bounded and fixes its result times.
 */
package org.australis.sql.physical;

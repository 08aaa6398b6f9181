/** SQL front end and planner. */
package org.australis.sql;

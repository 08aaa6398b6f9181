/**
 * Runs a SELECT once, in the calling thread. Each largest part that could be a continuous query is planned and run as one. Every other
 * operator reads the finished rows of its inputs as a table whose rows all have one time, so that the engine's operators compute it too.
 */
package org.australis.sql.oneshot;

/**
 * Transfers feeds. A producer pushes live segments on a best-effort basis and announces its stable frontier; a consumer
 * fetches whatever it lacks below that frontier on a separate connection. Correctness rests on the fetch alone.
 */
package org.australis.dataflow.exchange;

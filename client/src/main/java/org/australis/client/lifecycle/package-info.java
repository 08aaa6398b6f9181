/** Turns a query's events into the lifecycle of its alerts, and keeps that state across restarts. See docs/alerts.md. */
package org.australis.client.lifecycle;

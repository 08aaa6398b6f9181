/** The JSON form of events and status, which the HTTP API and the command line share. */
package org.australis.client.json;

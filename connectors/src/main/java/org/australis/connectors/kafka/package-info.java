/** Kafka topics of JSON records as input to a table and as output of a query. */
package org.australis.connectors.kafka;

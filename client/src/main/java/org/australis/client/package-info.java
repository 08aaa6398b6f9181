/** Source and subscriber clients. */
package org.australis.client;

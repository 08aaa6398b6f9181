/** The client of the administrative calls: SQL, descriptions and status. */
package org.australis.client.admin;

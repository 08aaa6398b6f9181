/** The administrative calls that every node serves: SQL statements, descriptions, reference tables and status. */
package org.australis.node.admin;

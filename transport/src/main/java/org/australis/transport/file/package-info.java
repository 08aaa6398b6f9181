package org.australis.transport.file;

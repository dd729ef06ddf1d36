package org.geoquilt.rpc;

/** The request or answer of a method that has nothing to say. */
public record EmptyMessage() {}

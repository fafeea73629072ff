package io.rivenhall;

/** Identifies a message in a look-up. */
public sealed interface MessageKey permits MessageId, Requirement {}

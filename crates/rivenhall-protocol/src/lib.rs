//! Rivenhall's types, encodings, certificates and state machine, without I/O.

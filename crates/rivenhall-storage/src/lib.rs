//! Rivenhall's segmented log, checkpoints and readers.

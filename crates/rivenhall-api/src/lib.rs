//! What Rivenhall's nodes and clients share: the gRPC schema and the committee file.

//! Rivenhall's producer and subscriber, with retry and failover.

//! D3: reading the copies that releases without tokens have certified (U1). A committee without such
//! history has none. The archive links its own in `archive/divergence.rs`.

pub(super) mod bounded_order;
pub(super) mod copy_horizon;

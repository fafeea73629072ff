//! Who the members are in each epoch, and the limits that they enforce.

pub(crate) mod committee;
pub(crate) mod history;
pub(crate) mod limits;

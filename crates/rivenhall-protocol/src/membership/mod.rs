//! Who the members are in each epoch, the limits that they enforce, and how the firms change both.

pub(crate) mod ballot;
pub(crate) mod change;
pub(crate) mod committee;
pub(crate) mod error;
pub(crate) mod limits;
pub(crate) mod report;
pub(crate) mod shared;
pub(crate) mod succession;

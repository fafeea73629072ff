//! Named consumers: their names, their committed positions and what keeps a node from releasing.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::types::cursor::Cursor;
use crate::types::error::InvalidInput;
use crate::types::names::validate_name;

/// Each consumer adds a cursor to every checkpoint.
pub const MAX_CONSUMERS: usize = 256;

/// A consumer's name, unique in its firm.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ConsumerName(String);

/// The consumer of a node that declares none.
impl Default for ConsumerName {
    fn default() -> Self {
        Self("default".to_owned())
    }
}

impl FromStr for ConsumerName {
    type Err = InvalidInput;

    fn from_str(name: &str) -> Result<Self, InvalidInput> {
        name.to_owned().try_into()
    }
}

impl TryFrom<String> for ConsumerName {
    type Error = InvalidInput;

    fn try_from(name: String) -> Result<Self, InvalidInput> {
        validate_name("consumer name", &name).map(|()| Self(name))
    }
}

impl From<ConsumerName> for String {
    fn from(name: ConsumerName) -> Self {
        name.0
    }
}

impl fmt::Display for ConsumerName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

pub type ConsumerCursors = BTreeMap<ConsumerName, Cursor>;

/// What one node knows of a declared consumer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerState {
    /// The union of its commits. It may be ahead of this node.
    pub cursor: Cursor,
    /// What the node had delivered when an operator gave up on the consumer. The consumer holds
    /// retention again once `cursor` includes it.
    pub abandoned_at: Option<Cursor>,
}

/// What keeps a node from releasing the oldest of its delivered batches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReleaseBlocker {
    Consumer(ConsumerName),
    Archive,
}

/// Names one call of [`Replica::commit_cursor`](crate::Replica::commit_cursor). The driver
/// chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CommitId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConsumerError {
    #[error(
        "consumer \"{0}\" is not declared; add it to `consumers` in the node's node.toml, and send \
         the node SIGHUP"
    )]
    Undeclared(ConsumerName),
    #[error("the node's file system is full or its log is behind; commit again later")]
    Deferred,
}

//! The objects that Java refers to by number. No number is reused and each call holds a reference,
//! so a close from another thread cannot free an object that is in use.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use parking_lot::RwLock;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::call::{Call, Response};
use crate::error::{Error, Result};

static ENTRIES: RwLock<BTreeMap<i64, Entry>> = RwLock::new(BTreeMap::new());
static NEXT_HANDLE: AtomicI64 = AtomicI64::new(1);

struct Entry {
    resource: Arc<dyn Any + Send + Sync>,
    _release_guard: DropGuard,
}

pub(crate) struct Resource<T> {
    value: T,
    pub(crate) released: CancellationToken,
}

impl<T> Resource<T> {
    pub(crate) fn new(value: T) -> Self {
        Self { value, released: CancellationToken::new() }
    }
}

impl<T> Deref for Resource<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

pub(crate) fn create_handle(value: impl Any + Send + Sync) -> u64 {
    let (handle, resource) = (NEXT_HANDLE.fetch_add(1, Ordering::Relaxed), Resource::new(value));
    let _release_guard = resource.released.clone().drop_guard();
    ENTRIES.write().insert(handle, Entry { resource: Arc::new(resource), _release_guard });
    handle as u64
}

pub(crate) fn get_resource<T: Send + Sync + 'static>(handle: i64) -> Result<Arc<Resource<T>>> {
    let resource = ENTRIES.read().get(&handle).ok_or(Error::Closed)?.resource.clone();
    Ok(resource.downcast().expect("each Java class passes only its own handle"))
}

/// Ends the waits on the resource. It is dropped when its last call returns.
pub(crate) fn release_handle(call: &mut Call, _: Vec<u8>) -> Result<Response> {
    // Dropped after the lock is released.
    let _entry = ENTRIES.write().remove(&call.handle);
    Response::encode(())
}

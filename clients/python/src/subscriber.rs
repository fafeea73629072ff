//! A subscription that threads and tasks can share, and its messages.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, ready};
use std::time::SystemTime;

use parking_lot::{Mutex, MutexGuard};
use pyo3::prelude::*;
use rivenhall_client::{self as client, Committee, DeliveredMessage, SubscribeOptions};

use crate::client::Client;
use crate::cursor::Cursor;
use crate::error::convert_error;
use crate::ids::{MessageId, Requirement};
use crate::operation::Operation;
use crate::runtime::Runtime;

#[pyclass(frozen, module = "rivenhall._native")]
pub(crate) struct Subscriber {
    shared: Arc<Shared>,
    runtime: Runtime,
}

struct Shared {
    /// Locked for one poll at a time, so `cursor` and `close` work while a read waits.
    inner: Mutex<client::Subscriber>,
    /// Held for a whole read, since `inner` wakes only its latest reader.
    read_lock: tokio::sync::Mutex<()>,
    read_count: AtomicU64,
    committee: Arc<Committee>,
}

impl Subscriber {
    pub(crate) fn start(client: &Client, options: SubscribeOptions) -> PyResult<Self> {
        let (committee, runtime) = (client.inner.committee().clone(), client.runtime);
        let _guard = runtime.enter()?;
        let inner = client.inner.subscribe(options).map_err(convert_error)?.into();
        Ok(Self {
            shared: Arc::new(Shared {
                inner,
                read_lock: ().into(),
                read_count: 0.into(),
                committee,
            }),
            runtime,
        })
    }

    fn lock_inner(&self) -> PyResult<MutexGuard<'_, client::Subscriber>> {
        self.runtime.enter().map(|_| self.shared.inner.lock())
    }

    /// Waits for a message. Then `collect` takes it, and any of those that arrived with it.
    fn read_messages<T: for<'py> IntoPyObject<'py>>(
        &self,
        collect: impl Fn(&mut dyn Iterator<Item = Message>) -> T + Copy + Send + Sync + 'static,
    ) -> Operation {
        let shared = self.shared.clone();
        Operation::new_restartable(self.runtime, move || {
            let shared = shared.clone();
            async move {
                let _guard = shared.read_lock.lock().await;
                poll_fn(|context| {
                    let mut subscriber = shared.inner.lock();
                    ready!(subscriber.poll_ready(context)).map_err(convert_error)?;
                    Poll::Ready(Ok(collect(&mut std::iter::from_fn(|| {
                        let inner = subscriber.try_read_message()?;
                        shared.read_count.fetch_add(1, Ordering::Relaxed);
                        let cursor = Cursor::new(subscriber.cursor().clone(), &shared.committee);
                        Some(Message { inner, cursor })
                    }))))
                })
                .await
            }
        })
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.runtime.leak_if_inherited(&self.shared);
    }
}

#[pymethods]
impl Subscriber {
    fn read_message(&self) -> Operation {
        self.read_messages(|messages| messages.next())
    }

    fn read_batch(&self, max_count: NonZeroUsize) -> Operation {
        self.read_messages(move |messages| Vec::from_iter(messages.take(max_count.get())))
    }

    fn close(&self) {
        if !self.runtime.is_inherited() {
            self.shared.inner.lock().close();
        }
    }

    #[getter]
    fn cursor(&self) -> PyResult<Cursor> {
        Ok(Cursor::new(self.lock_inner()?.cursor().clone(), &self.shared.committee))
    }

    #[getter]
    fn read_count(&self) -> u64 {
        self.shared.read_count.load(Ordering::Relaxed)
    }

    #[getter]
    fn node_id(&self) -> PyResult<Option<u16>> {
        Ok(self.lock_inner()?.node_id().map(|node| node.0))
    }

    #[getter]
    fn failover_count(&self) -> PyResult<u64> {
        Ok(self.lock_inner()?.failover_count())
    }
}

/// A delivered message. It keeps the buffer of the whole response alive; its `payload` does not.
#[pyclass(frozen, module = "rivenhall")]
pub(crate) struct Message {
    pub(crate) inner: DeliveredMessage,
    /// Resumes after this message. Store it in the same transaction as the message's effects.
    #[pyo3(get)]
    pub(crate) cursor: Cursor,
}

#[pymethods]
impl Message {
    /// The ID of this copy. Another subscriber may get a retried message under another ID.
    #[getter]
    fn id(&self) -> MessageId {
        MessageId(self.inner.id())
    }

    /// The firm that published the message. No other firm can forge it.
    #[getter]
    fn firm(&self) -> &str {
        self.inner.firm()
    }

    #[getter]
    fn producer(&self) -> &str {
        self.inner.producer()
    }

    #[getter]
    fn producer_sequence(&self) -> u64 {
        self.inner.producer_sequence()
    }

    /// The hash of everything except `id` and `cursor`, in hex. It is the same at every subscriber.
    #[getter]
    fn fingerprint(&self) -> String {
        self.inner.fingerprint().to_string()
    }

    #[getter]
    fn subject(&self) -> &str {
        self.inner.subject()
    }

    #[getter]
    fn requires(&self) -> Vec<Requirement> {
        Requirement::wrap_all(self.inner.requires())
    }

    #[getter]
    fn headers(&self) -> BTreeMap<&str, &str> {
        self.inner.headers().iter().collect()
    }

    /// When the sending node claims to have signed it. `None` if it was sent before version 0.2.0.
    #[getter]
    fn timestamp(&self) -> Option<SystemTime> {
        self.inner.timestamp()
    }

    /// The sorted firms that can read a private message, with its sender. `None` if it is public.
    #[getter]
    fn readers(&self) -> Option<Vec<String>> {
        self.inner.readers().map(<[_]>::to_vec)
    }

    /// `public`, `decrypted`, `not_reader`, `missing_key` or `rejected`.
    #[getter]
    fn access(&self) -> &'static str {
        self.inner.access().code()
    }

    /// Why `access` is `rejected`.
    #[getter]
    fn rejection(&self) -> Option<String> {
        self.inner.access().get_rejection().map(ToString::to_string)
    }

    /// What the fingerprint and the certificate cover: for a private message, its envelope.
    #[getter]
    fn certified_payload(&self) -> &[u8] {
        self.inner.certified_payload()
    }

    /// The plaintext, if `access` is `public` or `decrypted`. Each access returns a copy.
    #[getter]
    fn payload(&self) -> &[u8] {
        self.inner.payload()
    }

    fn __repr__(&self) -> String {
        let origin = format!("{}/{}/{}", self.firm(), self.producer(), self.producer_sequence());
        let (id, subject, size_bytes) = (self.inner.id(), self.subject(), self.payload().len());
        format!("<Message {id} {origin} {subject} ({size_bytes} bytes)>")
    }
}

//! One call from Java: its request, its waits, and the conversion of a panic into an error.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::FutureExt;
use jni::errors::ThrowRuntimeExAndDefault;
use jni::objects::JByteArray;
use jni::{Env, EnvUnowned, jni_sig, jni_str};
use serde::{Deserialize, Serialize};
use tokio::runtime::{Builder, Runtime};
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

use crate::error::{Error, Result};
use crate::handles::{self, Resource};

/// `Thread.interrupt` cannot wake native code, so a wait checks the thread's status this often.
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A producer or a subscriber keeps two tasks busy: its own, and that of its connection.
const MAX_WORKER_THREADS: usize = 8;

pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::WARN.into());
    let logger = tracing_subscriber::fmt().with_writer(std::io::stderr).with_ansi(false);
    let _ =
        logger.with_env_filter(filter.with_env_var("RIVENHALL_LOG").from_env_lossy()).try_init();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (Builder::new_multi_thread().worker_threads(core_count.min(MAX_WORKER_THREADS)))
        .thread_name("rivenhall")
        .enable_all()
        .build()
        .expect("cannot start the Tokio runtime")
});

/// The encoding of an `Ok`.
pub(crate) struct Response(Vec<u8>);

impl Response {
    pub(crate) fn encode(value: impl Serialize) -> Result<Self> {
        let mut response = Self::with_capacity(0);
        response.append(value)?;
        Ok(response)
    }

    pub(crate) fn with_capacity(size_bytes: usize) -> Self {
        let mut encoding = Vec::with_capacity(1 + size_bytes);
        // The index of the variant.
        encoding.push(0);
        Self(encoding)
    }

    pub(crate) fn append(&mut self, value: impl Serialize) -> Result<()> {
        Ok(postcard::to_io(&value, &mut self.0).map(drop)?)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

pub(crate) struct Call<'a, 'local> {
    env: &'a mut Env<'local>,
    pub(crate) handle: i64,
}

impl Call<'_, '_> {
    pub(crate) fn get_resource<T: Send + Sync + 'static>(&self) -> Result<Arc<Resource<T>>> {
        handles::get_resource(self.handle)
    }

    /// Runs `future` on this thread. An interrupt or the release of `resource` drops it, so a
    /// cancel-safe future has then had no effect.
    pub(crate) fn wait_for<T, F: Future>(
        &mut self,
        resource: &Resource<T>,
        future: F,
    ) -> Result<F::Output> {
        let mut future = pin!(future);
        if let Some(output) = future.as_mut().now_or_never() {
            return Ok(output);
        }
        let mut future = pin!(resource.released.run_until_cancelled(future));
        loop {
            match RUNTIME.block_on(tokio::time::timeout(INTERRUPT_POLL_INTERVAL, &mut future)) {
                Ok(output) => return output.ok_or(Error::Closed),
                Err(_) if self.take_interrupt()? => return Err(Error::Interrupted),
                Err(_) => {}
            }
        }
    }

    fn take_interrupt(&mut self) -> Result<bool> {
        // Without a frame, each call would leave a reference to the class until the method returns.
        self.env.with_local_frame(1, |env| {
            let (class, method) = (jni_str!("java/lang/Thread"), jni_str!("interrupted"));
            Ok(env.call_static_method(class, method, jni_sig!("()Z"), &[])?.z()?)
        })
    }
}

pub(crate) fn decode_request<'a, T: Deserialize<'a>>(request: &'a [u8]) -> Result<T> {
    Ok(postcard::from_bytes(request)?)
}

pub(crate) fn run_method<'local>(
    mut env: EnvUnowned<'local>,
    name: &str,
    handle: i64,
    buffer: JByteArray<'local>,
    length: i32,
    method: fn(&mut Call, Vec<u8>) -> Result<Response>,
) -> JByteArray<'local> {
    let outcome = env.with_env(|env| {
        let mut request = vec![0; length as usize];
        buffer.get_region(env, 0, bytemuck::cast_slice_mut(&mut request))?;
        let result = catch_unwind(AssertUnwindSafe(|| {
            let _guard = RUNTIME.enter();
            let response = method(&mut Call { env, handle }, request);
            #[cfg(feature = "testing")]
            testing::panic_if_injected(name);
            response
        }));
        let result = result.unwrap_or_else(|panic| Err(Error::from_panic(name, &*panic)));
        let encoding = result.map_or_else(Error::encode, |response| response.0);
        if encoding.len() > buffer.len(env)? {
            return env.byte_array_from_slice(&encoding);
        }
        buffer.set_region(env, 0, bytemuck::cast_slice(&encoding)).map(|()| buffer)
    });
    outcome.resolve::<ThrowRuntimeExAndDefault>()
}

#[cfg(feature = "testing")]
pub(crate) mod testing {
    use parking_lot::Mutex;

    use super::{Call, Response, Result, decode_request};

    static METHOD_NAME: Mutex<Option<String>> = Mutex::new(None);

    /// Makes one call of the named method panic, after it has taken effect.
    pub(crate) fn inject_panic(_: &mut Call, request: Vec<u8>) -> Result<Response> {
        *METHOD_NAME.lock() = Some(decode_request(&request)?);
        Response::encode(())
    }

    pub(super) fn panic_if_injected(name: &str) {
        assert!(METHOD_NAME.lock().take_if(|it| it == name).is_none(), "injected panic");
    }
}

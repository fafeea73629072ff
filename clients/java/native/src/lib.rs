//! The native methods of `io.rivenhall.Native`.
//!
//! Each one takes a handle and a request, and returns a `Result`; both are in the postcard format.
//! A method that waits blocks its Java thread, and no Rust thread ever calls Java.

mod call;
mod certificate;
mod client;
mod consumer;
mod error;
mod handles;
mod message;
mod producer;
mod subscriber;
mod values;

use jni::objects::{JByteArray, JClass};
use jni::sys::{jint, jlong};
use jni::{EnvUnowned, jni_mangle};

/// Three threads allocate and free the parts of each publish, which is slow with glibc's allocator
/// (`journal/decisions/java-client.md`). The JVM keeps its own.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

macro_rules! export_methods {
    ($($name:ident => $function:path,)*) => {$(
        #[jni_mangle("io.rivenhall.Native")]
        pub extern "system" fn $name<'local>(
            env: EnvUnowned<'local>,
            _: JClass<'local>,
            handle: jlong,
            buffer: JByteArray<'local>,
            length: jint,
        ) -> JByteArray<'local> {
            call::run_method(env, stringify!($name), handle, buffer, length, $function)
        }
    )*};
}

export_methods! {
    release => handles::release_handle,
    connect => client::connect,
    parse_message_id => values::parse_message_id,
    parse_requirement => values::parse_requirement,
    parse_cursor => client::parse_cursor,
    get_observed_cursor => client::get_observed_cursor,
    get_current_cursor => client::get_current_cursor,
    find_cursor => client::find_cursor,
    get_message => client::get_message,
    get_status => client::get_status,
    get_producer => client::get_producer,
    get_evidence => client::get_evidence,
    get_certificate => certificate::get_certificate,
    parse_certificate => certificate::parse_certificate,
    verify_payload => certificate::verify_payload,
    compute_fingerprint => message::compute_fingerprint,
    create_producer => producer::create_producer,
    validate_details => producer::validate_details,
    publish => producer::publish_batch,
    read_outcomes => producer::read_outcomes,
    get_stop_failure => producer::get_stop_failure,
    resume => producer::resume,
    get_counters => producer::get_counters,
    subscribe => subscriber::subscribe,
    poll => subscriber::poll_messages,
    open_consumer => consumer::open_consumer,
    list_consumers => consumer::list_consumers,
    get_committed_cursor => consumer::get_committed_cursor,
    commit => consumer::commit_cursor,
    flush_commits => consumer::flush_commits,
}

#[cfg(feature = "testing")]
export_methods! {
    inject_panic => call::testing::inject_panic,
}

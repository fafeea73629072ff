//! The subcommands. Each module owns its arguments and its output.

mod capacity;
mod certificate;
mod client;
mod committee;
mod completions;
mod consumer;
mod cursor;
mod demo;
mod dev;
mod digest;
mod encryption_keys;
mod evidence;
mod governance;
mod keygen;
mod message;
mod node;
mod producer;
mod publish;
mod retention;
mod settle;
mod status;
mod subscribe;
mod subscribe_exec;
mod tls;

use anyhow::Result;
use clap::Subcommand;
use tracing_subscriber::filter::LevelFilter;

use crate::exit_status::mark_incomplete;

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Run settlement traffic through a node crash, and prove that all ledgers are equal
    ///
    /// Starts real node processes in a temporary directory on free loopback ports, and removes
    /// everything afterwards. Exits with a non-zero status if a check fails.
    Demo,
    Dev(dev::Arguments),
    #[command(subcommand)]
    Node(node::Command),
    Publish(publish::Arguments),
    Subscribe(subscribe::Arguments),
    #[command(subcommand)]
    Message(message::Command),
    Status(status::Arguments),
    Digest(digest::Arguments),
    #[command(subcommand)]
    Producer(producer::Command),
    #[command(subcommand)]
    Retention(retention::Command),
    Settle(settle::Arguments),
    #[command(subcommand)]
    Consumer(consumer::Command),
    #[command(subcommand)]
    Cursor(cursor::Command),
    #[command(subcommand)]
    Certificate(certificate::Command),
    #[command(subcommand)]
    Evidence(evidence::Command),
    #[command(subcommand)]
    Keygen(keygen::Command),
    #[command(subcommand)]
    Committee(committee::Command),
    #[command(subcommand)]
    Client(client::Command),
    #[command(subcommand)]
    Tls(tls::Command),
    Capacity(capacity::Arguments),
    Completions(completions::Arguments),
}

impl Command {
    pub(crate) async fn run(self) -> Result<()> {
        match self {
            Self::Demo => demo::run().await.map_err(mark_incomplete),
            Self::Dev(arguments) => dev::run(arguments).await,
            Self::Node(command) => node::run(command).await,
            Self::Publish(arguments) => publish::run(arguments).await.map_err(mark_incomplete),
            Self::Subscribe(arguments) => subscribe::run(arguments).await,
            Self::Message(command) => message::run(command).await,
            Self::Settle(arguments) => settle::run(arguments).await,
            Self::Status(arguments) => status::run(arguments).await,
            Self::Digest(arguments) => digest::run(arguments).await,
            Self::Producer(command) => producer::run(command).await,
            Self::Consumer(command) => consumer::run(command).await,
            Self::Cursor(command) => cursor::run(command).await,
            Self::Retention(command) => retention::run(command).await,
            Self::Certificate(command) => certificate::run(command).await,
            Self::Evidence(command) => evidence::run(command).await,
            Self::Committee(command) => committee::run(command).await,
            Self::Keygen(command) => keygen::run(command),
            Self::Client(command) => client::run(command),
            Self::Tls(command) => tls::run(command),
            Self::Capacity(arguments) => capacity::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }

    /// The level that applies unless `RUST_LOG` is set.
    pub(crate) fn get_default_log_level(&self) -> LevelFilter {
        match self {
            Self::Node(_) => LevelFilter::INFO,
            // The demo causes connection failures on purpose.
            Self::Demo => LevelFilter::ERROR,
            _ => LevelFilter::WARN,
        }
    }
}

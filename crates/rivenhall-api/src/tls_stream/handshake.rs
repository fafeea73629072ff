//! Runs rustls's handshake on a socket, and takes over its traffic secrets.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::crypto::tls13::OkmBlock;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, KeyLog, ServerConfig, ServerConnection};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::key::TrafficKey;
use super::reader::{RecordReader, get_body_bytes};
use super::writer::RecordWriter;
use super::{HEADER_BYTES, TlsStream, to_io_error};

/// The client's and the server's. rustls otherwise reveals only the keys that it derives from them,
/// which allow no key update.
#[derive(Default)]
struct TrafficSecrets(Mutex<[Option<OkmBlock>; 2]>);

impl KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        let labels = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];
        if let Some(index) = labels.iter().position(|&it| it == label) {
            self.0.lock()[index] = Some(OkmBlock::new(secret));
        }
    }
}

impl std::fmt::Debug for TrafficSecrets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TrafficSecrets").finish_non_exhaustive()
    }
}

/// A complete handshake. Its configuration must come from [`crate::tls::create_config_builder`].
pub struct TlsHandshake {
    connection: Box<Connection>,
    secrets: Arc<TrafficSecrets>,
}

impl TlsHandshake {
    pub async fn connect(
        mut config: ClientConfig,
        name: ServerName<'static>,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Self> {
        let secrets = Arc::<TrafficSecrets>::default();
        (config.key_log, config.enable_secret_extraction) = (secrets.clone(), true);
        let connection = ClientConnection::new(config.into(), name).map_err(to_io_error)?;
        Self { connection: Box::new(connection.into()), secrets }.run(socket).await
    }

    pub async fn accept(
        mut config: ServerConfig,
        socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Self> {
        let secrets = Arc::<TrafficSecrets>::default();
        (config.key_log, config.enable_secret_extraction) = (secrets.clone(), true);
        let connection = ServerConnection::new(config.into()).map_err(to_io_error)?;
        Self { connection: Box::new(connection.into()), secrets }.run(socket).await
    }

    /// Has the peer's certificates, the application protocol and the key exporter.
    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// `socket` is that of the handshake.
    pub fn into_stream<S>(self, socket: S) -> io::Result<TlsStream<S>> {
        let suite = self.connection.negotiated_cipher_suite().and_then(|suite| suite.tls13());
        let suite = suite.expect("the configuration allows only TLS 1.3");
        let mut secrets = std::mem::take(&mut *self.secrets.0.lock());
        if matches!(*self.connection, Connection::Server(_)) {
            secrets.reverse();
        }
        let [own_secret, peer_secret] = secrets.map(|it| it.expect("the handshake is complete"));
        let state = self.connection.dangerous_extract_secrets().map_err(to_io_error)?;
        let reader = RecordReader::new(TrafficKey::new(suite, peer_secret, state.rx.0));
        let writer = RecordWriter::new(TrafficKey::new(suite, own_secret, state.tx.0));
        Ok(TlsStream { socket, reader, writer })
    }

    /// Reads one record at a time, so that rustls gets no byte that follows the handshake.
    async fn run(mut self, socket: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Self> {
        loop {
            self.write_records(socket).await?;
            if !self.connection.is_handshaking() {
                return Ok(self);
            }
            let mut header = [0; HEADER_BYTES];
            socket.read_exact(&mut header).await?;
            // rustls rejects another protocol here, before this waits for a body.
            self.handle_input(&header, socket).await?;
            let mut body = vec![0; get_body_bytes(&header)];
            socket.read_exact(&mut body).await?;
            self.handle_input(&body, socket).await?;
        }
    }

    async fn handle_input(
        &mut self,
        mut input: &[u8],
        socket: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        while !input.is_empty() {
            if self.connection.read_tls(&mut input)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            if let Err(error) = self.connection.process_new_packets() {
                // The alert tells the peer the cause.
                let _ = self.write_records(socket).await;
                return Err(to_io_error(error));
            }
        }
        Ok(())
    }

    async fn write_records(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let mut records = Vec::new();
        while self.connection.wants_write() {
            self.connection.write_tls(&mut records)?;
        }
        socket.write_all(&records).await
    }
}

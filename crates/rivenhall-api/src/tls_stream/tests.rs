//! The other end is rustls's own record layer, except where a test needs a record that it never sends.

use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::cipher_suite::*;
use rustls::pki_types::PrivateKeyDer;
use rustls::{
    AlertDescription, ClientConfig, ContentType, Error, InvalidMessage, PeerMisbehaved,
    RootCertStore, ServerConfig, SupportedCipherSuite,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::tls::create_crypto_provider;

type LibraryStream = tokio_rustls::TlsStream<DuplexStream>;

fn create_configs(suite: SupportedCipherSuite) -> (ClientConfig, ServerConfig) {
    let provider =
        || CryptoProvider { cipher_suites: vec![suite], ..(*create_crypto_provider()).clone() };
    let identity = rcgen::generate_simple_self_signed(["node".into()]).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(identity.cert.der().clone()).unwrap();
    let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
    let client = ClientConfig::builder_with_provider(provider().into());
    let server = ServerConfig::builder_with_provider(provider().into());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let client = client.with_safe_default_protocol_versions().unwrap();
    let server = server.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
    (client.with_root_certificates(roots).with_no_client_auth(), server)
}

/// Either server sends session tickets, so no sequence number starts at zero.
async fn connect_to_library(
    suite: SupportedCipherSuite,
    is_client: bool,
    pipe_bytes: usize,
) -> (TlsStream<DuplexStream>, LibraryStream) {
    let ((client, server), name) = (create_configs(suite), "node".try_into().unwrap());
    let (mut socket, other_socket) = duplex(pipe_bytes);
    let (handshake, library) = if is_client {
        let accept = TlsAcceptor::from(std::sync::Arc::new(server)).accept(other_socket);
        let result = tokio::try_join!(TlsHandshake::connect(client, name, &mut socket), accept);
        result.map(|(handshake, library)| (handshake, library.into())).unwrap()
    } else {
        let connect = TlsConnector::from(std::sync::Arc::new(client)).connect(name, other_socket);
        let result = tokio::try_join!(TlsHandshake::accept(server, &mut socket), connect);
        result.map(|(handshake, library)| (handshake, library.into())).unwrap()
    };
    (handshake.into_stream(socket).unwrap(), library)
}

async fn connect_pair() -> [TlsStream<DuplexStream>; 2] {
    let (client, server) = create_configs(TLS13_AES_256_GCM_SHA384);
    let (mut client_socket, mut server_socket) = duplex(1 << 20);
    let connect = TlsHandshake::connect(client, "node".try_into().unwrap(), &mut client_socket);
    let handshakes = tokio::try_join!(connect, TlsHandshake::accept(server, &mut server_socket));
    let (client, server) = handshakes.unwrap();
    [client.into_stream(client_socket).unwrap(), server.into_stream(server_socket).unwrap()]
}

fn create_data(size_bytes: usize) -> Vec<u8> {
    (0..size_bytes).map(|index| (index % 251) as u8).collect()
}

fn request_key_update(library: &mut LibraryStream) {
    match library {
        LibraryStream::Client(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
        LibraryStream::Server(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
    }
}

/// Sends `records` and then application data. Returns what the other end reads first.
async fn read_after(records: &[(ContentType, &[u8])]) -> Result<u8, Error> {
    let [mut sender, mut receiver] = connect_pair().await;
    let mut bytes = Vec::new();
    for &(kind, content) in records.iter().chain([&(ContentType::ApplicationData, &[7][..])]) {
        sender.writer.key.seal_record(kind, content, &mut bytes);
    }
    sender.get_mut().write_all(&bytes).await.unwrap();
    receiver.read_u8().await.map_err(|error| error.downcast().unwrap())
}

#[tokio::test]
async fn slices_of_all_sizes_cross_key_updates_in_both_directions() {
    let sizes = [0, 1, 4095, 4096, 5, 3000, 4000, 4000, 4000, 4000, 16_384, 16_385, 200_000, 9];
    let data = create_data(sizes.iter().sum());
    let suites =
        [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    let offered = &create_crypto_provider().cipher_suites;
    assert!(offered.iter().all(|suite| suite.tls13().is_none() || suites.contains(suite)));
    let links = [(true, 999), (false, 4999), (true, 1 << 20)];
    for (suite, (is_client, pipe_bytes)) in
        suites.iter().flat_map(|&it| links.map(|link| (it, link)))
    {
        let (mut stream, mut library) = connect_to_library(suite, is_client, pipe_bytes).await;
        for read_bytes in [data.len(), 1000, 20_000] {
            let mut remainder = &data[..];
            let mut slices = sizes.map(|size| IoSlice::new(remainder.split_off(..size).unwrap()));
            let exchange = async {
                let mut slices = &mut slices[..];
                while !slices.is_empty() {
                    let size_bytes = stream.write_vectored(slices).await.unwrap();
                    IoSlice::advance_slices(&mut slices, size_bytes);
                }
                stream.flush().await.unwrap();
                let mut echoed = vec![0; data.len()];
                for part in echoed.chunks_mut(read_bytes) {
                    stream.read_exact(part).await.unwrap();
                }
                assert!(echoed == data);
            };
            let echo = async {
                let mut received = vec![0; data.len()];
                library.read_exact(&mut received).await.unwrap();
                request_key_update(&mut library);
                library.write_all(&received).await.unwrap();
                library.flush().await.unwrap();
            };
            tokio::join!(exchange, echo);
        }
        // The peer has asked for an update, which precedes the next data.
        stream.write_u8(1).await.unwrap();
        assert_eq!(stream.writer.key.sequence_number, 1);
        stream.shutdown().await.unwrap();
        let mut remainder = Vec::new();
        library.read_to_end(&mut remainder).await.unwrap();
        library.shutdown().await.unwrap();
        assert_eq!((remainder, stream.read(&mut [0]).await.unwrap()), (vec![1], 0));
    }
}

#[tokio::test]
async fn key_is_updated_at_the_confidentiality_limit() {
    static SUITE: std::sync::LazyLock<rustls::Tls13CipherSuite> = std::sync::LazyLock::new(|| {
        let suite = TLS13_AES_256_GCM_SHA384.tls13().unwrap();
        let common = rustls::CipherSuiteCommon { confidentiality_limit: 8, ..suite.common };
        rustls::Tls13CipherSuite { common, ..*suite }
    });
    let (mut stream, mut library) = connect_to_library((&*SUITE).into(), true, 4096).await;
    for value in 0..30 {
        stream.write_u8(value).await.unwrap();
        assert_eq!(stream.writer.key.sequence_number, u64::from(value) % 7 + 1);
        assert_eq!(library.read_u8().await.unwrap(), value);
    }
}

#[tokio::test]
async fn changed_repeated_or_truncated_record_gives_an_error_and_no_data() {
    const RECORD_BYTES: usize = HEADER_BYTES + 3 + key::TRAILER_BYTES;
    let read_all = async |change_record: &dyn Fn(&mut Vec<u8>)| {
        let [mut sender, mut receiver] = connect_pair().await;
        let (mut bytes, mut data) = (Vec::new(), Vec::new());
        sender.writer.key.seal_record(ContentType::ApplicationData, b"pay", &mut bytes);
        change_record(&mut bytes);
        sender.get_mut().write_all(&bytes).await.unwrap();
        sender.shutdown().await.unwrap();
        let is_complete = receiver.read_to_end(&mut data).await.is_ok();
        assert_eq!(receiver.read(&mut [0]).await.ok(), is_complete.then_some(0));
        (data, is_complete)
    };
    assert_eq!(read_all(&|_| {}).await, (b"pay".to_vec(), true));
    assert_eq!(read_all(&|bytes| bytes.extend_from_within(..)).await, (b"pay".to_vec(), false));
    for index in 0..RECORD_BYTES {
        assert_eq!(read_all(&|bytes| bytes[index] ^= 1).await, (vec![], false));
        assert_eq!(read_all(&|bytes| bytes.truncate(index)).await, (vec![], false));
    }
}

#[tokio::test]
async fn end_of_input_without_close_notify_is_an_error() {
    let [sender, mut receiver] = connect_pair().await;
    drop(sender);
    assert_eq!(receiver.read(&mut [0]).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn only_valid_control_records_may_precede_data() {
    use ContentType::{Alert, ApplicationData, ChangeCipherSpec, Handshake, Unknown};
    let unexpected = Err(InvalidMessage::UnexpectedMessage("after the handshake").into());
    let oversized = vec![1; MAX_CONTENT_BYTES + 1];
    let cases: [(&[(_, &[u8])], _); _] = [
        (&[(Handshake, &[4, 0]), (Handshake, &[0, 2, 9, 9, 4, 0, 0, 0])], Ok(7)),
        (&[(Alert, &[1, 90])], Ok(7)),
        // The content is 5, and the content type is followed by padding.
        (&[(Unknown(0), &[5, 23, 0, 0])], Ok(5)),
        (&[(ApplicationData, &[][..]); 32], Ok(7)),
        (&[(ApplicationData, &[][..]); 33], Err(PeerMisbehaved::TooManyEmptyFragments.into())),
        (&[(Unknown(0), &[0, 0])], Err(PeerMisbehaved::IllegalTlsInnerPlaintext.into())),
        (&[(ApplicationData, &oversized)], Err(Error::PeerSentOversizedRecord)),
        (&[(Alert, &[2, 48])], Err(Error::AlertReceived(AlertDescription::UnknownCA))),
        (&[(ChangeCipherSpec, &[1])], Err(InvalidMessage::InvalidContentType.into())),
        (&[(Handshake, &[])], Err(InvalidMessage::InvalidContentType.into())),
        (
            &[(Handshake, &[4, 0, 0, 1])],
            Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into()),
        ),
        (&[(Handshake, &[24, 0, 0, 1, 2])], unexpected.clone()),
        (&[(Handshake, &[24, 0, 0, 1, 0, 4, 0, 0, 0])], unexpected.clone()),
        (&[(Handshake, &[13, 0, 0, 0])], unexpected),
        // The data still has the previous key.
        (&[(Handshake, &[24, 0, 0, 1, 0])], Err(Error::DecryptError)),
    ];
    for (index, (records, expected)) in cases.into_iter().enumerate() {
        assert_eq!(read_after(records).await, expected, "case {index}");
    }
}

#[tokio::test]
async fn interleaved_connections_keep_their_bytes() {
    let mut receivers = Vec::new();
    for data in [b"ace", b"bdf"] {
        let [mut sender, receiver] = connect_pair().await;
        sender.write_all(data).await.unwrap();
        receivers.push((receiver, sender));
    }
    for (index, &expected) in b"abcdef".iter().enumerate() {
        assert_eq!(receivers[index % 2].0.read_u8().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn handshake_rejects_another_protocol_at_its_first_bytes() {
    let (mut socket, mut other_socket) = duplex(4096);
    other_socket.write_all(b"GET /").await.unwrap();
    let config = create_configs(TLS13_AES_256_GCM_SHA384).1;
    let error = TlsHandshake::accept(config, &mut socket).await.err().unwrap();
    assert_eq!(error.downcast::<Error>().unwrap(), InvalidMessage::InvalidContentType.into());
}

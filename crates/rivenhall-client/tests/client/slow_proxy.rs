//! Loopback proxies with a bandwidth limit, in front of the nodes of a client profile.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

const CHUNK_BYTES: usize = 8 << 10;

/// With this delay, 1 MiB takes over 6 s.
pub(crate) const CHUNK_DELAY: Duration = Duration::from_millis(50);

async fn copy_with_delay(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    chunk_delay: Duration,
) -> std::io::Result<()> {
    let mut buffer = vec![0; CHUNK_BYTES];
    while let size_bytes @ 1.. = reader.read(&mut buffer).await? {
        writer.write_all(&buffer[..size_bytes]).await?;
        tokio::time::sleep(chunk_delay * size_bytes as u32 / CHUNK_BYTES as u32).await;
    }
    Ok(())
}

/// Rewrites the profile at `path`. `delays` are per chunk, to the node and to the client.
pub(crate) async fn start_slow_proxies(path: &Path, delays: [Duration; 2]) {
    let mut fields =
        Vec::from_iter(std::fs::read_to_string(path).unwrap().split('"').map(str::to_owned));
    let mut proxy_count = 0;
    for field in &mut fields {
        let Ok(node_address) = field.parse::<SocketAddr>() else { continue };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        *field = listener.local_addr().unwrap().to_string();
        proxy_count += 1;
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let (client_reader, client_writer) = client.into_split();
                let Ok(node) = TcpStream::connect(node_address).await else { continue };
                let (node_reader, node_writer) = node.into_split();
                tokio::spawn(copy_with_delay(client_reader, node_writer, delays[0]));
                tokio::spawn(copy_with_delay(node_reader, client_writer, delays[1]));
            }
        });
    }
    assert!(proxy_count > 0, "{} has no socket address", path.display());
    std::fs::write(path, fields.join("\"")).unwrap();
}

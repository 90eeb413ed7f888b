//! The HTTP/1 server of nodes and relays, with limits on connections and on slow clients.

use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tower::Layer;

/// Further connections are closed at once.
pub(crate) const MAX_HTTP_CONNECTION_COUNT: usize = 256;
/// Limit on each of: a request header, the rest of a request, and a response that is not being read.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves until it is cancelled. Each request has the client's `IpAddr` as an extension.
pub async fn serve_http(listener: TcpListener, router: Router) {
    accept_connections(listener, router, MAX_HTTP_CONNECTION_COUNT, CLIENT_TIMEOUT).await
}

async fn accept_connections(
    mut listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    timeout: Duration,
) {
    let router = router.layer(from_fn(move |request: Request, next: Next| async move {
        let response = tokio::time::timeout(timeout, next.run(request)).await;
        response.map_err(|_| StatusCode::REQUEST_TIMEOUT)
    }));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(timeout);
    let mut connections = JoinSet::new();
    loop {
        let (stream, peer_address) = axum::serve::Listener::accept(&mut listener).await;
        while connections.try_join_next().is_some() {}
        if connections.len() < max_connection_count
            && stream.set_nodelay(true).is_ok()
            && SockRef::from(&stream)
                .set_tcp_user_timeout(Some(timeout))
                .is_ok()
        {
            let service = Extension(peer_address.ip().to_canonical()).layer(router.clone());
            let service = TowerToHyperService::new(service);
            connections.spawn(builder.serve_connection(TokioIo::new(stream), service));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpStream;

    use super::*;

    /// Starts a server that takes one connection.
    async fn start_server(timeout: Duration) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let handlers = get(async || vec![0_u8; 64 << 20]).put(async |body: String| body);
        tokio::spawn(accept_connections(
            listener,
            Router::new().route("/", handlers),
            1,
            timeout,
        ));
        address
    }

    async fn send_request(address: SocketAddr, request: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.ok();
        stream
    }

    async fn is_served(address: SocketAddr) -> bool {
        let mut stream = send_request(address, "PUT / HTTP/1.0\r\n\r\n").await;
        stream.read_u8().await.is_ok()
    }

    #[tokio::test]
    async fn close_connection_above_limit() {
        let address = start_server(Duration::from_secs(3600)).await;
        let _stream = send_request(address, "").await;
        assert!(!is_served(address).await);
    }

    #[tokio::test]
    async fn disconnect_client_that_stalls_in_header_body_or_response() {
        for request in [
            "GET / HT",
            "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n",
            "GET / HTTP/1.1\r\n\r\n",
        ] {
            let address = start_server(Duration::from_millis(300)).await;
            let _stream = send_request(address, request).await;
            let retries = async {
                while !is_served(address).await {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), retries)
                .await
                .expect(request);
        }
    }
}

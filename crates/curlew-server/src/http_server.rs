//! The HTTP/1 server of nodes and relays, with limits on connections and on slow clients.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn, map_request};
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde_json::{Value, json};
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tower::Layer;

use crate::limits::{Budget, ConnectionLimits, Listener, Overflow, Peer};

/// Bounds a request header.
const MAX_BUFFER_BYTES: usize = 32 << 10;
/// Limit on each of: a request header, the rest of a request, and a response that is not being read.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves until it is cancelled. Each request has the client's `IpAddr` as an extension.
pub async fn serve_http(listener: TcpListener, mut router: Router) -> io::Result<()> {
    if (listener.local_addr()).is_ok_and(|address| address.ip().to_canonical().is_loopback()) {
        router = router.layer(map_request(check_host));
    }
    let limits = ConnectionLimits::from_descriptor_limit()?;
    accept_connections(listener, router, limits.http_count, CLIENT_TIMEOUT).await
}

/// Prevents DNS rebinding, in which a web page's own host name resolves to a loopback address.
async fn check_host(request: Request) -> Result<Request, (StatusCode, Json<Value>)> {
    match request.headers().get(header::HOST) {
        Some(host) if !is_address_or_localhost(host) => {
            let host = String::from_utf8_lossy(host.as_bytes());
            let message = format!("Host is \"{host:.64}\", expected localhost or an IP address");
            let body = json!({ "error": "unauthorized", "message": message });
            Err((StatusCode::FORBIDDEN, Json(body)))
        }
        _ => Ok(request),
    }
}

fn is_address_or_localhost(host: &HeaderValue) -> bool {
    Authority::try_from(host.as_bytes()).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost") || name.parse::<IpAddr>().is_ok()
    })
}

async fn accept_connections(
    listener: TcpListener,
    router: Router,
    max_connection_count: usize,
    timeout: Duration,
) -> io::Result<()> {
    let router = router.layer(from_fn(move |request: Request, next: Next| async move {
        let response = tokio::time::timeout(timeout, next.run(request)).await;
        response.map_err(|_| StatusCode::REQUEST_TIMEOUT)
    }));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .max_buf_size(MAX_BUFFER_BYTES)
        .header_read_timeout(timeout);
    let mut listener = Listener::new(listener, max_connection_count)?;
    let budget = Budget::new(
        "max_connection_count",
        max_connection_count,
        &Default::default(),
    );
    let budget = Arc::new(budget.with_overflow(Overflow::EvictLeastRecentlyActive));
    let shutdown = CancellationToken::new();
    let _guard = shutdown.clone().drop_guard();
    loop {
        let (stream, address, descriptor) = listener.accept_connection().await;
        let peer = Peer::new(0, address, &shutdown);
        if let Ok(()) = SockRef::from(&stream).set_tcp_user_timeout(Some(timeout))
            && let Ok(charge) = budget.charge_unit(&peer)
        {
            let closure = peer.closure.clone();
            let service = TowerToHyperService::new(Extension(address).layer(router.clone()));
            let service = service_fn(move |request| {
                peer.record_activity();
                service.call(request)
            });
            let connection = builder.serve_connection(TokioIo::new(stream), service);
            tokio::spawn(async move {
                let _permits = (charge, descriptor);
                closure.run_until_cancelled_owned(connection).await
            });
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

    /// Starts a server that takes two connections.
    async fn start_server(timeout: Duration) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let handlers = get(async || vec![0_u8; 64 << 20]).put(async |body: String| body);
        tokio::spawn(accept_connections(
            listener,
            Router::new().route("/", handlers),
            2,
            timeout,
        ));
        address
    }

    async fn send_request(address: SocketAddr, request: &str) -> TcpStream {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.ok();
        stream
    }

    /// Sends a request on a persistent connection, and reads the header of its empty response.
    async fn is_served(stream: &mut TcpStream) -> bool {
        stream.write_all(b"PUT / HTTP/1.1\r\n\r\n").await.ok();
        let mut response = Vec::new();
        while !response.ends_with(b"\r\n\r\n") {
            match stream.read_u8().await {
                Ok(byte) => response.push(byte),
                Err(_) => return false,
            }
        }
        true
    }

    /// Returns whether the server's socket is in state `ESTABLISHED`, without any I/O on `stream`.
    fn is_open_at_server(stream: &TcpStream, address: SocketAddr) -> bool {
        let ports =
            [address, stream.local_addr().unwrap()].map(|end| format!(":{:04X}", end.port()));
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        sockets.lines().any(|line| {
            let fields: Vec<_> = line.split_whitespace().collect();
            fields[1].ends_with(&ports[0]) && fields[2].ends_with(&ports[1]) && fields[3] == "01"
        })
    }

    #[tokio::test]
    async fn refuse_dns_name_as_host_only_on_loopback_listener() {
        for (listen_address, host, expected) in [
            ("127.0.0.1:0", "127.0.0.1:80", 200),
            ("127.0.0.1:0", "[::1]:80", 200),
            ("127.0.0.1:0", "LOCALHOST", 200),
            ("127.0.0.1:0", "page.example:80", 403),
            ("127.0.0.1:0", "localhost.example", 403),
            ("127.0.0.1:0", "127.0.0.1.example", 403),
            ("0.0.0.0:0", "node.example:80", 200),
        ] {
            let listener = TcpListener::bind(listen_address).await.unwrap();
            let address = ([127, 0, 0, 1], listener.local_addr().unwrap().port()).into();
            let router = Router::new().route("/", get(async || ()));
            tokio::spawn(serve_http(listener, router));
            let request = format!("GET / HTTP/1.0\r\nHost: {host}\r\n\r\n");
            let (mut stream, mut response) = (send_request(address, &request).await, String::new());
            stream.read_to_string(&mut response).await.unwrap();
            assert!(
                response.starts_with(&format!("HTTP/1.0 {expected} ")),
                "{host}: {response}"
            );
        }
    }

    #[tokio::test]
    async fn close_least_recently_active_connection_at_limit() {
        let address = start_server(Duration::from_secs(3600)).await;
        let mut active = send_request(address, "").await;
        let mut idle = send_request(address, "").await;
        assert!(is_served(&mut idle).await && is_served(&mut active).await);
        assert!(is_served(&mut send_request(address, "").await).await);
        assert!(is_served(&mut active).await && !is_served(&mut idle).await);
    }

    #[tokio::test]
    async fn disconnect_client_that_stalls_in_header_body_or_response() {
        for request in [
            "GET / HT",
            "PUT / HTTP/1.1\r\nContent-Length: 9\r\n\r\n",
            "GET / HTTP/1.1\r\n\r\n",
        ] {
            let address = start_server(Duration::from_millis(300)).await;
            let stream = send_request(address, request).await;
            let retries = async {
                while is_open_at_server(&stream, address) {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), retries)
                .await
                .expect(request);
        }
    }
}

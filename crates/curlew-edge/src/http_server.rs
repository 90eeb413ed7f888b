//! The HTTP/1 server of nodes and relays, with limits on connections and on slow clients.

use std::net::IpAddr;
use std::time::Duration;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{Next, from_fn, map_request};
use axum::{Extension, Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde_json::{Value, json};
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tower::Layer;

/// Further connections are closed at once.
pub(crate) const MAX_HTTP_CONNECTION_COUNT: usize = 256;
/// Limit on each of: a request header, the rest of a request, and a response that is not being read.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

/// Serves until it is cancelled. Each request has the client's `IpAddr` as an extension.
pub async fn serve_http(listener: TcpListener, mut router: Router) {
    if (listener.local_addr()).is_ok_and(|address| address.ip().to_canonical().is_loopback()) {
        router = router.layer(map_request(check_host));
    }
    accept_connections(listener, router, MAX_HTTP_CONNECTION_COUNT, CLIENT_TIMEOUT).await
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

//! Message streams that hold no buffer between two messages.
//!
//! A generated service keeps the allocations of its largest request and response until the call ends.

use std::future::ready;

use curlew_rpc::transport::SmallBufferCodec;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http_body_util::{BodyExt, BodyStream, Full, StreamBody};
use hyper::Response;
use hyper::header::CONTENT_TYPE;
use prost::Message;
use tonic::body::Body;
use tonic::codec::{Codec, EncodeBody};
use tonic::metadata::GRPC_CONTENT_TYPE;
use tonic::{Status, Streaming};

/// `body` must be a request of a [`super::GrpcServer`], in which each frame is one message.
pub fn decode_messages<T: Message + Default + 'static>(
    body: Body,
    max_message_bytes: usize,
) -> BoxStream<'static, Result<T, Status>> {
    let decode_frame = move |frame| {
        let decoder = SmallBufferCodec::<(), T>::default().decoder();
        Streaming::new_request(decoder, Full::new(frame), None, Some(max_message_bytes))
    };
    body.into_data_stream()
        .map_ok(decode_frame)
        .try_flatten()
        .boxed()
}

/// The response ends with the first error of `messages`, or else with the status `OK`.
pub fn encode_messages<T: Message + 'static>(
    messages: impl Stream<Item = Result<T, Status>> + Send + 'static,
) -> Response<Body> {
    let encode_item = |item: Result<T, Status>| {
        let encoder = SmallBufferCodec::<T, ()>::default().encoder();
        let (is_last, source) = (item.is_err(), stream::once(ready(item)));
        // Only a server's body has trailers, after which HTTP/2 polls no further frame.
        BodyStream::new(match is_last {
            true => EncodeBody::new_server(encoder, source, None, Default::default(), None),
            false => EncodeBody::new_client(encoder, source, None, None),
        })
    };
    let items = messages.chain(stream::once(ready(Err(Status::ok("")))));
    let mut response = Response::new(Body::new(StreamBody::new(items.flat_map(encode_item))));
    response
        .headers_mut()
        .insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

//! Message streams that hold no buffer between two messages.
//!
//! A generated service keeps the allocations of its largest request and response until the call ends.

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::Response;
use hyper::body::Frame;
use hyper::header::{CONTENT_TYPE, HeaderMap};
use prost::Message;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;

use super::request_body::{MESSAGE_HEADER_BYTES, check_message_length};

/// `body` must be a request of a [`super::GrpcServer`], in which each frame is one message.
pub fn decode_messages<T: Message + Default>(
    body: Body,
    max_message_bytes: usize,
) -> impl Stream<Item = Result<T, Status>> + Unpin {
    (body.into_data_stream()).map(move |frame| decode_message(&frame?, max_message_bytes))
}

fn decode_message<T: Message + Default>(
    frame: &[u8],
    max_message_bytes: usize,
) -> Result<T, Status> {
    if let flag @ 1.. = frame[0] {
        let message = format!("the compression flag of a message is {flag}, expected 0");
        return Err(Status::internal(message));
    }
    check_message_length(frame.len() - MESSAGE_HEADER_BYTES, max_message_bytes)?;
    // Decoding a slice copies the fields. They would otherwise keep the whole frame allocated.
    T::decode(&frame[MESSAGE_HEADER_BYTES..]).map_err(|error| Status::internal(error.to_string()))
}

/// The response ends with the first error of `messages`, or else with the status `OK`.
pub fn encode_messages<T: Message + 'static>(
    messages: impl Stream<Item = Result<T, Status>> + Send + 'static,
) -> Response<Body> {
    send_frames(messages.map(|message| Ok(encode_frame(&message?))))
}

/// Like [`encode_messages`], for results of [`encode_frame`].
pub(super) fn send_frames(
    frames: impl Stream<Item = Result<Bytes, Status>> + Send + 'static,
) -> Response<Body> {
    let items = frames.chain(stream::once(async { Err(Status::ok("")) }));
    let mut response = Response::new(Body::new(StreamBody::new(items.map(encode_item))));
    response
        .headers_mut()
        .insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

/// Returns `message` with its gRPC header.
pub(super) fn encode_frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(MESSAGE_HEADER_BYTES + length);
    bytes.push(0);
    bytes.extend((length as u32).to_be_bytes());
    message.encode(&mut bytes).expect("a Vec has no limit");
    bytes.into()
}

/// HTTP/2 polls no further frame after the trailers of a status.
fn encode_item(item: Result<Bytes, Status>) -> Result<Frame<Bytes>, Status> {
    match item {
        Ok(bytes) => Ok(Frame::data(bytes)),
        Err(status) => {
            let mut trailers = HeaderMap::new();
            status.add_header(&mut trailers)?;
            Ok(Frame::trailers(trailers))
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_rpc::proto::TaggedBytes;
    use curlew_rpc::transport::SmallBufferCodec;
    use futures::TryStreamExt;
    use hyper::StatusCode;
    use tonic::codec::Codec;
    use tonic::{Code, Streaming};

    use super::*;

    fn build_message(length: usize) -> TaggedBytes {
        TaggedBytes {
            bytes: vec![7; length].into(),
            ..Default::default()
        }
    }

    #[tokio::test]
    async fn encode_messages_and_status_for_tonic() {
        let messages = [0, 300].map(build_message);
        for code in [None, Some(Code::Unavailable)] {
            let error = code.map(|code| Err(Status::new(code, "reason")));
            let items = messages.clone().map(Ok).into_iter().chain(error);
            let body = encode_messages(stream::iter(items)).into_body();
            let decoder = SmallBufferCodec::<(), TaggedBytes>::default().decoder();
            let mut response = Streaming::new_response(decoder, body, StatusCode::OK, None, None);
            for message in &messages {
                assert_eq!(response.try_next().await.unwrap().as_ref(), Some(message));
            }
            let result = response.try_next().await.map_err(|status| status.code());
            assert_eq!(result, code.map_or(Ok(None), Err));
        }
    }

    #[test]
    fn refuse_compressed_oversized_and_malformed_messages() {
        let frame = encode_frame(&build_message(8));
        let decode_frame = |bytes: &[u8], max_message_bytes| {
            decode_message::<TaggedBytes>(bytes, max_message_bytes).map_err(|status| status.code())
        };
        assert_eq!(decode_frame(&frame, 10), Ok(build_message(8)));
        assert_eq!(decode_frame(&frame, 9), Err(Code::OutOfRange));
        assert_eq!(decode_frame(&frame[..10], 10), Err(Code::Internal));
        let compressed = [&[1], &frame[1..]].concat();
        assert_eq!(decode_frame(&compressed, 10), Err(Code::Internal));
    }
}

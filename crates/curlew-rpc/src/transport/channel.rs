//! Channels to servers that may be faulty.

use http_body_util::BodyExt;
use hyper::Response;
use tonic::Status;
use tonic::body::Body;
use tower::util::MapResponse;

/// A channel whose responses have no `grpc-status-details-bin`. tonic panics if that field is not
/// base64, and Curlew does not use it.
pub type Channel = MapResponse<tonic::transport::Channel, fn(Response<Body>) -> Response<Body>>;

pub fn wrap_channel(channel: tonic::transport::Channel) -> Channel {
    MapResponse::new(channel, remove_status_details)
}

fn remove_status_details(mut response: Response<Body>) -> Response<Body> {
    response.headers_mut().remove(Status::GRPC_STATUS_DETAILS);
    response.map(|body| {
        Body::new(body.map_frame(|mut frame| {
            if let Some(trailers) = frame.trailers_mut() {
                trailers.remove(Status::GRPC_STATUS_DETAILS);
            }
            frame
        }))
    })
}

//! What nodes and edge relays both serve: reads, subscriptions, table transfers and HTTP, within
//! limits that are fair between clients.

/// An experiment's parameter, from the environment.
#[macro_export]
macro_rules! read_switch {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default, |text| text.parse().unwrap())
        });
        *VALUE
    }};
}

/// Sets the calling thread's policy and time slice. A slice of 0 is the default.
#[expect(unsafe_code)]
pub fn set_scheduling(policy: u64, slice_us: u64) {
    let size = size_of::<libc::sched_attr>();
    // SAFETY: all zeros are a valid `sched_attr`, and both calls access only its `size` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        assert!(libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0);
        attributes.sched_policy = policy as u32;
        attributes.sched_runtime = slice_us * 1000;
        assert!(libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0);
    }
}

mod exposition;
mod http_server;
mod limits;
mod log_queue;
mod metrics;
mod publisher;
mod relay_reports;
mod server;
mod shutdown;

pub use exposition::{VERSION, build_metrics_response};
pub use http_server::serve_http;
pub use limits::{Charge, ConnectionLimits, raise_descriptor_limit};
pub use log_queue::LogQueue;
pub use metrics::ServerMetrics;
pub use publisher::{ViewPublisher, build_initial_adoption};
pub use server::{
    Caller, ConnectionId, GrpcServer, SERVER_NICE_INCREMENT, ServerOptions, add_health_service,
    decode_messages, encode_messages, lower_thread_priority,
};
pub use shutdown::listen_for_shutdown;

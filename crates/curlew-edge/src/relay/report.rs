//! The relay's delivery report (`docs/delivery.md`).

use curlew_fleet::{MAX_ERROR_BYTES, RelayReport};

use super::State;

pub(super) fn read_host_name() -> String {
    rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned()
}

/// Leaves the fields that the reporter sets at their defaults.
pub(super) fn build_report(state: &State) -> RelayReport {
    let installed = state.get_installed_certificate();
    let age =
        (installed.as_ref()).map(|certificate| state.freshness.get_certificate_age(certificate));
    RelayReport {
        name: state.name.clone(),
        labels: state.reader.labels.clone(),
        installed_height: installed.map(|certificate| certificate.get_height()),
        // A faulty upstream can claim any time until the second view.
        installed_age_ms: age.map_or(0, |age| age.as_millis().min(1 << 40) as u64),
        error: find_error(state).map(|error| {
            error[..error.floor_char_boundary(MAX_ERROR_BYTES)].replace(char::is_control, " ")
        }),
        ..RelayReport::default()
    }
}

/// Returns why the data plane may lack a route. A change of upstream is no such reason.
fn find_error(state: &State) -> Option<String> {
    let storage_error = state.storage_errors.lock().values().next_back().cloned();
    let kernel = state.kernel_status.lock();
    storage_error.or(kernel.last_error.clone()).or_else(|| {
        let route_count = kernel.unresolved_route_count;
        (route_count > 0).then(|| format!("{route_count} routes have no next hop that resolves"))
    })
}

use serde_json::{Value, json};

use super::*;

/// The view holds the first two updates, and a higher version than the third.
fn create_receipt(generated: &Generated) -> (Receipt, View) {
    let sign_updates = |updates: &[Update]| {
        sign_request(&generated.cluster, &generated.operator_keys[0], updates).unwrap()
    };
    let request = sign_updates(&[
        create_update("192.0.2.0/24", 5, &["10.0.0.1", "2001:db8::1"]),
        create_update("2001:db8::/32", 5, &[]),
        create_update("198.51.100.0/24", 5, &["10.0.0.1"]),
    ]);
    let later = sign_updates(&[create_update("198.51.100.0/24", 6, &[])]);
    let view = certify_table(
        generated,
        1,
        Table::default().join_records(request.iter_records().chain(later.iter_records())),
    );
    (Receipt::build(&request, &view), view)
}

#[test]
fn refuse_modified_receipt_file() {
    let generated = create_cluster(4);
    let valid: Value =
        serde_json::from_str(&create_receipt(&generated).0.to_json().unwrap()).unwrap();
    let verify_file =
        |file: &Value| Receipt::from_json(&file.to_string())?.verify(&generated.cluster);
    assert_eq!(
        verify_file(&valid).unwrap().outcomes,
        [Outcome::Applied, Outcome::Applied, Outcome::Superseded]
    );
    let mut extended = valid.clone();
    extended["comment"] = json!("unsigned text");
    for (pointer, value) in [
        ("", extended),
        ("/format_version", json!(2)),
        ("/request/epoch", json!(0)),
        ("/request/operator_id", json!(1)),
        ("/request/signature", json!("00".repeat(64))),
        ("/request/updates/0/prefix", json!("192.0.3.0/24")),
        ("/request/updates/0/next_hops/0", json!("10.0.0.2")),
        ("/request/updates/1/metric", json!(0)),
        ("/request/updates/1/next_hops", json!(["10.0.0.2"])),
        // Only the operator's signature covers a superseded update.
        ("/request/updates/2/metric", json!(7)),
        ("/request/updates/2/version", json!(4)),
        ("/certificate/header/height/2", json!(2)),
        ("/certificate/header/timestamp_us", json!(0)),
        ("/certificate/signers", json!([0, 1])),
        ("/certificate/signers", json!([0, 1, 3])),
        ("/certificate/signers", json!([0, 1, 2, 2])),
        ("/certificate/signers", json!([0, 1, 2, 256])),
        ("/certificate/signature", json!("00".repeat(96))),
        ("/proof", json!("")),
    ] {
        let mut file = valid.clone();
        *file.pointer_mut(pointer).unwrap() = value.clone();
        assert!(verify_file(&file).is_err(), "accepted {pointer} = {value}");
    }
}

#[test]
fn refuse_receipt_of_undecided_request() {
    let generated = create_cluster(4);
    let (_, view) = create_receipt(&generated);
    for update in [
        create_update("192.0.2.0/24", 6, &[]),
        create_update("203.0.113.0/24", 1, &[]),
    ] {
        let request =
            sign_request(&generated.cluster, &generated.operator_keys[0], &[update]).unwrap();
        assert_error(
            Receipt::build(&request, &view).verify(&generated.cluster),
            "does not dominate",
        );
    }
    assert_error(
        View::new(view.get_certificate().clone(), Table::default()),
        "table root is",
    );
}

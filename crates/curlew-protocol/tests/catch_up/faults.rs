//! Behaviors of faulty upstreams.

use curlew_protocol::catch_up::{Answer, Refusal, Reply};
use curlew_table::Delta;

use crate::network::{Fault, create_record};

pub const FAULTS: [(&str, Fault); 10] = [
    ("silent", |_| None),
    ("pending", |_| Some(Reply::Pending)),
    ("refusing", |_| Some(Reply::Refused(Refusal::NotRetained))),
    ("stale", |reply| {
        edit_answer(reply, |answer| {
            answer.certificate.header.height.sequence = 0
        })
    }),
    ("bad_signature", |reply| {
        edit_answer(reply, |answer| answer.certificate.header.timestamp_us += 1)
    }),
    ("truncated", |reply| {
        edit_answer(reply, |answer| {
            answer.payload.truncate(answer.payload.len() / 2)
        })
    }),
    ("accusing", |reply| {
        edit_answer(reply, |answer| {
            answer.payload.clear();
            answer.relayed_from = Some(2);
        })
    }),
    ("forged_record", |reply| {
        edit_delta(reply, |delta| {
            delta
                .iter()
                .chain([create_record(1, u64::MAX, 0)])
                .collect()
        })
    }),
    ("dominated_record", |reply| {
        edit_delta(reply, |delta| {
            delta.iter().chain([create_record(1, 0, 0)]).collect()
        })
    }),
    ("omitted_records", |reply| {
        edit_delta(reply, |delta| delta.iter().step_by(2).collect())
    }),
];

fn edit_answer(mut reply: Reply, edit: impl FnOnce(&mut Answer)) -> Option<Reply> {
    if let Reply::Answer(answer) = &mut reply {
        edit(answer);
    }
    Some(reply)
}

/// Leaves plans and chunks intact.
fn edit_delta(reply: Reply, edit: fn(Delta) -> Delta) -> Option<Reply> {
    edit_answer(reply, |answer| {
        if let Ok(delta) = Delta::decode(&answer.payload, 1_000_000) {
            answer.payload = edit(delta).encode().into();
        }
    })
}

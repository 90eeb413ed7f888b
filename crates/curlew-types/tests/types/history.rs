use std::time::Duration;

use super::*;

/// `steps` are pairs of base sequence and view sequence.
fn push_steps(history: &mut ViewHistory, steps: impl IntoIterator<Item = (u64, u64)>) {
    let generated = create_cluster(4);
    for (base, sequence) in steps {
        let updates = [
            create_update("10.0.0.0/8", sequence, &[]),
            create_update("::/0", sequence, &[]),
        ];
        let request =
            sign_request(&generated.cluster, &generated.operator_keys[0], &updates).unwrap();
        let view = certify_table(&generated, sequence, request.iter_records().collect());
        history.push(&Adoption {
            view,
            base: create_height(base),
            change: Change::Requests(vec![verify_request(request, &generated.cluster).unwrap()]),
        });
    }
}

fn count_changes(history: &ViewHistory, sequence: u64) -> Option<usize> {
    let change_count = history
        .iter_since(create_height(sequence))
        .map(Iterator::count);
    assert_eq!(
        history.count_records_since(create_height(sequence)),
        change_count.map(|count| 2 * count)
    );
    change_count
}

#[test]
fn serve_only_gapless_changes() {
    let mut history = ViewHistory::default();
    assert_eq!(count_changes(&history, 0), None);
    push_steps(&mut history, [(2, 5), (4, 8), (5, 7), (8, 9)]);
    assert_eq!(
        [1, 2, 4, 5, 8, 9].map(|sequence| count_changes(&history, sequence)),
        [None, Some(3), Some(3), Some(2), Some(1), Some(0)]
    );
    push_steps(&mut history, [(10, 11)]);
    assert_eq!(
        [8, 9, 10].map(|sequence| count_changes(&history, sequence)),
        [None, None, Some(1)]
    );
}

#[test]
fn evict_by_age_and_size() {
    let steps = (0..30).map(|base| (base, base + 1));
    let mut history = ViewHistory::new(Duration::from_secs(10), usize::MAX);
    push_steps(&mut history, steps.clone());
    assert_eq!(history.get_oldest_base(), Some(create_height(19)));

    let mut history = ViewHistory::new(Duration::MAX, history.get_memory_bytes() / 2);
    push_steps(&mut history, steps);
    assert_eq!(history.get_oldest_base(), Some(create_height(25)));
}

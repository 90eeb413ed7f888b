use super::*;
thread_local!(static NEXT: std::cell::RefCell<[u128; 192]> = const { std::cell::RefCell::new([0; 192]) });
impl Mempool {
    pub(super) fn debug(&self, context: &Context, safety: &Safety) {
        let slot = context.now.as_millis() / 250;
        if crate::knob!("DBG", 0) == 0.0 || slot < 56 || NEXT.with_borrow_mut(|n| std::mem::replace(&mut n[context.node as usize], slot)) == slot { return; }
        let age = |us: u64| (context.unix_us as i64 - us as i64) / 1000;
        let chain = safety.get_chain();
        eprintln!("D {:5} n{:<2}{} t{} view {:4} tip {:4} ent {:2} ingress {:5} oldest {:4} fw {:4} {} {} jobs {:?} intake {:?} d{}",
            (slot - 56) * 250, context.node, if self.is_proposing {'P'} else {' '}, context.get_term(),
            safety.get_decided().get_view().map_or(0, |v| age(v.get_certificate().get_header().timestamp_us)),
            chain.get_tip().map_or(-1, |t| age(t.header.timestamp_us)), chain.get_entry_count(),
            self.ingress.tracker.get_request_count(),
            self.ingress.tracker.iter().next().map_or(0, |e| (context.now - e.added_at).as_millis()),
            self.forwarder.window.get_byte_count() / 1000, self.writer.debug(), self.lanes.debug(context), self.verifier.job_counts,
            (self.intake.tracker.get_request_count(), self.intake.undecided_bytes / 1000), self.writer.is_delayed(context) as u8);
    }
}

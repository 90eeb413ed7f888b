import re
p='crates/curlew-client/src/client/submit/dispatcher.rs'
s=open(p).read()
s=s.replace('''fn build_timeout_failure()''','''pub static ZZ_COUNTS: parking_lot::Mutex<std::collections::BTreeMap<String, u64>> = parking_lot::Mutex::new(std::collections::BTreeMap::new()); //ZZ
pub fn zz(bit: u32) -> bool { static V: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("ZZ").map_or(0, |v| v.parse().unwrap())); *V & bit != 0 } //ZZ
fn zc(name: &str, n: usize) { *ZZ_COUNTS.lock().entry(name.into()).or_default() += n as u64; } //ZZ
fn build_timeout_failure()''',1)
s=s.replace('''        // A refusal does not restart the timer''','''        if pending.hedge_at.is_some() { zc(&format!("{}{}", if pending.holders != 0 {"copy"} else {"resend"}, if pending.is_retry {"-overloaded"} else if pending.failures.is_some() {"-failed"} else {""}), 1); } //ZZ
        // A refusal does not restart the timer''',1)
s=s.replace('''        self.set.record_delay(index, true, now);
        self.set.record_failure(index, build_timeout''','''        if zz(2) { return; } zc("abandon", 1); //ZZ
        self.set.record_delay(index, true, now);
        self.set.record_failure(index, build_timeout''',1)
s=s.replace('''        let (pending, started_at) = (&self.requests''','''        if zz(1) { return None; } //ZZ
        let (pending, started_at) = (&self.requests''',1)
s=s.replace('''        if now >= self.next_probe_at
''','''        if zz(4) { return None; } //ZZ
        if now >= self.next_probe_at
''',1)
s=s.replace('''                self.send_probe(index, tag, now);
''','''                zc("probe", 1); //ZZ
                self.send_probe(index, tag, now);
''',1)
s=s.replace('''        self.commands.push(Command::Fail(tag, error));
        Some(())''','''        zc("fail", 1); //ZZ
        self.commands.push(Command::Fail(tag, error));
        Some(())''',1)
open(p,'w').write(s)
p='crates/curlew-client/src/lib.rs'
s=open(p).read()
s=s.replace('''pub mod dispatch {
''','''pub mod dispatch {
    pub use crate::client::submit::dispatcher::ZZ_COUNTS; //ZZ
''')
open(p,'w').write(s)
p='crates/curlew-client/src/client/submit/dispatcher.rs'
s=open(p).read()
s=s.replace('''impl Dispatcher {
''','''impl Dispatcher {
    fn zt(&self, now: Instant, what: &str, index: usize, tag: Tag) { if zz(8) { println!("T {:p} {} {what} s{index} n{} t{tag} age {:?} slow {}", self, (now - self.set.started_at).as_millis(), self.set.streams[index].node, self.requests.requests.get(&tag).map(|p| (now - p.submitted_at).as_millis()), self.set.selector.is_cluster_slow(now - self.set.started_at)); } } //ZZ
''',1)
s=s.replace('''        let pending = self.requests.remove(tag);
        let Some(attempt)''','''        self.zt(now, "receipt", index, tag); //ZZ
        let pending = self.requests.remove(tag);
        let Some(attempt)''',1)
s=s.replace('''        if self.set.streams[index].phase == Phase::Unused {''','''        self.zt(now, "send", index, tag); //ZZ
        if self.set.streams[index].phase == Phase::Unused {''',1)
s=s.replace('''        self.set.record_refusal(index''','''        self.zt(now, "refusal", index, tag); //ZZ
        self.set.record_refusal(index''',1)
s=s.replace('''zc("abandon", 1);''','''zc("abandon", 1); self.zt(now, "abandon", index, 0);''',1)
open(p,'w').write(s)
def sw(p,a,b):
    s=open(D+p).read()
    if a not in s: print("missing",a)
    open(D+p,'w').write(s.replace(a,b,1))
D='crates/curlew-client/src/client/submit/'


sw('requests.rs','[BACKLOG_AGE, RECENT_AGE]\n','[BACKLOG_AGE * if super::dispatcher::zz(16) { 10 } else { 1 }, RECENT_AGE]\n')
sw('requests.rs','else { 1 }, RECENT_AGE]','else { 1 }, if super::dispatcher::zz(32) { RECENT_AGE * 8 / 5 } else { RECENT_AGE }]')
sw('dispatcher.rs','cost / BACKLOG_DIVISOR','cost / if zz(64) { 1 } else { BACKLOG_DIVISOR }')
sw('stream_set.rs','if cost < MIN_STRIPED_COST','if super::dispatcher::zz(128) || cost < MIN_STRIPED_COST')

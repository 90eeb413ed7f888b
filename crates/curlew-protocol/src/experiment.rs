//! Settings and counts of an experiment.
use std::sync::LazyLock;
use std::time::Duration;

fn read(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}
pub static MARGIN: LazyLock<Duration> = LazyLock::new(|| Duration::from_millis(read("XM", 0)));
pub static WINDOW: LazyLock<usize> = LazyLock::new(|| read("XW", 1) as usize);
pub static TICK: LazyLock<Duration> = LazyLock::new(|| Duration::from_millis(read("XT", 30)));
pub static CONGESTION: LazyLock<u64> = LazyLock::new(|| read("XC", 1));
pub static GROWTH: LazyLock<Duration> = LazyLock::new(|| Duration::from_millis(read("XG", 200)));

pub fn count(name: &str, amount: usize) {
    if amount > 0 {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        eprintln!("XP {name} {time:.3} {amount}");
    }
}

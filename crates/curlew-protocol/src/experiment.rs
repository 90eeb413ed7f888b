pub fn count(name: &str, amount: usize) {
    if amount > 0 {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        eprintln!("XP {name} {time:.3} {amount}");
    }
}
#[macro_export]
macro_rules! knob { ($name:literal, $default:expr) => {{
    static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |value| value.parse().unwrap()));
    *VALUE
}}}

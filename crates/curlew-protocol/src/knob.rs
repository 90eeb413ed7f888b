#![allow(dead_code, missing_docs)]
pub fn get(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}
#[macro_export]
macro_rules! knob { ($name:literal, $default:expr) => {{
    static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| $crate::knob::get($name, $default as f64));
    *VALUE
}} }

//! Experiment switches.
#![allow(dead_code)]
use std::collections::HashMap;
use std::sync::LazyLock;
static V: LazyLock<HashMap<String, f64>> = LazyLock::new(|| std::env::var("X").unwrap_or_default().split(',').filter(|s| !s.is_empty()).map(|s| { let (k, v) = s.split_once('=').unwrap_or((s, "1")); (k.to_string(), v.parse().unwrap()) }).collect());
pub fn on(k: &str) -> bool { V.contains_key(k) }
pub fn val(k: &str, d: f64) -> f64 { V.get(k).copied().unwrap_or(d) }

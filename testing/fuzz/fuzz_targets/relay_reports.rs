#![no_main]

mod entry_point;

use super::*;

const CLEAN_CSV: &str = "prefix,next_hop,metric\n2001:db8::/32,2001:db8::1|192.0.2.9,7\n10.0.0.0/8,192.0.2.1,1\n10.0.0.0/8,192.0.2.2,5\n";
const EXPECTED: [&str; 2] = [
    "10.0.0.0/8 192.0.2.2 5",
    "2001:db8::/32 2001:db8::1|192.0.2.9 7",
];

#[test]
fn read_csv_as_people_save_it() {
    for variant in [
        CLEAN_CSV.to_owned(),
        CLEAN_CSV.trim_end().to_owned(),
        format!("\u{feff}{}", CLEAN_CSV.replace('\n', "\r\n")),
        CLEAN_CSV.replace('\n', "\r"),
        CLEAN_CSV.replace(',', "\t"),
        CLEAN_CSV.replace(",7", ",7.0").replace(",5", ",5.00"),
        CLEAN_CSV.replace(',', " , ").replace('|', " | "),
        CLEAN_CSV.replace('\n', ",,\n\n,,\n# comment\n"),
        format!("sep=;\nRoutes, \"March\n;;\n{}", CLEAN_CSV.replace(',', ";")),
        CLEAN_CSV.replace("prefix,next_hop,metric\n", "").replace(',', ";"),
        "Notes,Metric,\"Next Hop\",PREFIX\n#1,5, \"192.0.2.2\",10.0.0.0/8\n\"a,b\",7,\"2001:db8::1,192.0.2.9\",2001:DB8::/32".to_owned(),
    ] {
        println!("{variant:?}");
        assert_eq!(assert_routes(variant, &EXPECTED).format, FileFormat::Csv);
    }
    assert_routes("prefix,next_hop,metric\n", &[]);
}

#[test]
fn name_line_and_cause_of_bad_csv_row() {
    let nine_next_hops: Vec<_> = (1..=9).map(|host| format!("192.0.2.{host}")).collect();
    for (row, cause) in [
        ("10.0.0.1/8,192.0.2.1,0", "10.0.0.1"),
        ("10.0.0.0/33,192.0.2.1,0", "33"),
        ("#REF!,192.0.2.1,0", "#REF!"),
        ("10.0.0.0/8,gateway,0", "next_hop is \"gateway\""),
        (
            "10.0.0.0/8,192.0.2.1,4294967296",
            "metric is \"4294967296\"",
        ),
        ("10.0.0.0/8,192.0.2.1,1,000", "field 4 is \"000\""),
        ("10.0.0.0/8,192.0.2.1,1.000", "metric is \"1.000\""),
        ("10.0.0.0/8,,0", "--next-hop"),
        (&format!("10.0.0.0/8,{},0", nine_next_hops.join("|")), "9"),
        (&"x".repeat(10_000), "prefix is"),
    ] {
        for newline in ["\n", "\r\n", "\r"] {
            assert_error(
                format!("Title\n{CLEAN_CSV}\n\n{row}").replace('\n', newline),
                &["line 8: ", cause],
            );
        }
    }
}

#[test]
fn refuse_ambiguous_or_oversized_text() {
    assert_error("prefix,next_hop,metirc\n", &["line 1", "\"metirc\""]);
    assert_error("prefix,next_hop,next hop\n", &["occurs twice"]);
    assert_error(
        "prefix,next_hop,note\n::/0,::1,\"a\n10.0.0.0/8,::1,b\n",
        &["line 2", "quoted field"],
    );
    assert_error(
        "10.0.0/8,192.0.2.1\n10.0.0.0/8,192.0.2.1\n",
        &["line 1", "10.0.0/8"],
    );
    assert_error(format!("::/0,::1\n{CLEAN_CSV}"), &["line 2"]);
    assert_error(
        format!("{CLEAN_CSV}{}", " ".repeat(2 << 20)),
        &["line 5 is longer"],
    );
    assert_error(
        format!("{CLEAN_CSV}{}::/0,::1", "\n".repeat(2 << 20)),
        &["empty lines"],
    );
    assert_error(
        format!("BGP4MP|{}", "1".repeat(2 << 20)),
        &["line 1 is longer"],
    );
    assert_error(b"\xff\xfep\0r\0", &["UTF-16"]);
    assert_error(" \n", &["empty"]);
}

#[test]
fn apply_default_route_only_without_next_hop() {
    let default_route = Route::new(&["192.0.2.7".parse().unwrap()], 3).ok();
    let options = ImportOptions {
        peer: None,
        default_route,
    };
    let file = read_routes(
        &b"1.0.0.0/24\r\n2.0.0.0/8,192.0.2.1\r\n::/0,,9\r\n"[..],
        &options,
    )
    .unwrap();
    assert_eq!(
        format_routes(&file),
        [
            "1.0.0.0/24 192.0.2.7 3",
            "2.0.0.0/8 192.0.2.1 0",
            "::/0 192.0.2.7 9"
        ]
    );
    assert!(
        read_routes(&b"[]"[..], &options)
            .unwrap_err()
            .to_string()
            .contains("--next-hop")
    );
}

#[test]
fn read_json_export() {
    let list = r#"[{"prefix": "2001:db8::/32", "next_hops": ["2001:db8::1", "192.0.2.9"], "metric": 7},
        {"prefix": "10.0.0.0/8", "next_hops": ["192.0.2.2"], "metric": 5}]"#;
    assert_routes(list, &EXPECTED);
    assert_routes(
        format!("\u{feff}{{\"height\": [1, 0, 4], \"routes\": {list}}}"),
        &EXPECTED,
    );
    assert_error(list.replace("\"192.0.2.2\"", ""), &["line 2", "10.0.0.0/8"]);
    assert_error(list.replace("metric", "metirc"), &["line 1", "metirc"]);
    assert_error("[".repeat(100_000), &["line 1"]);
}

#[test]
fn read_bgpdump_lines() {
    let text = crate::samples::BGPDUMP_LINES;
    let file = assert_routes(
        text,
        &[
            "10.0.0.0/8 withdrawn",
            "10.1.0.0/16 192.0.2.3 9",
            "::/0 2001:db8::2|2001:db8::3 2",
        ],
    );
    assert_eq!(
        (file.format, file.row_count, file.skipped_count),
        (FileFormat::Bgpdump, 7, 2)
    );
    assert_error(
        format!("{text}BGP4MP|3|A|192.0.2.1|64500|10.0.0.0/8|64500"),
        &["line 10", "next_hop"],
    );
}

#[test]
fn refuse_csv_that_is_cut_inside_next_hop() {
    let text = "prefix,next_hop,metric\n1.0.0.0/8,192.0.2.1,5\n2.0.0.0/8,192.0.2.1";
    for newline in ["\n", "\r\n", "\r"] {
        let text = text.replace('\n', newline);
        assert_error(&text, &["line 3", "truncated"]);
        assert_routes(
            text + newline,
            &["1.0.0.0/8 192.0.2.1 5", "2.0.0.0/8 192.0.2.1 0"],
        );
    }
}

#[test]
fn discard_bgpdump_announcements_of_ended_session() {
    let text = format!(
        "{}BGP4MP|6|STATE|192.0.2.1|64500|6|1",
        crate::samples::BGPDUMP_LINES
    );
    assert_routes(text, &["10.0.0.0/8 withdrawn"]);
}

use super::*;

const CLEAN_CSV: &str = "prefix,next_hop,metric\n2001:db8::/32,2001:db8::1|192.0.2.9,7\n10.0.0.0/8,192.0.2.2,5\n10.0.0.0/8,192.0.2.2,5\n";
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
    assert_error(format!("::/0,fd00::1\n{CLEAN_CSV}"), &["line 2"]);
    assert_error(
        format!("{CLEAN_CSV}{}", " ".repeat(2 << 20)),
        &["line 5 is longer"],
    );
    // Empty lines count toward no line's length, and do not hide the row after them.
    let padded = format!("{CLEAN_CSV}{}", "\n".repeat(2 << 20));
    assert_error(format!("{padded}::/0,::1"), &["line 2097157: "]);
    assert_routes(
        format!("{padded}11.0.0.0/8,192.0.2.1,0"),
        &[EXPECTED[0], "11.0.0.0/8 192.0.2.1 0", EXPECTED[1]],
    );
    assert_error(
        format!("BGP4MP|{}", "1".repeat(2 << 20)),
        &["line 1 is longer"],
    );
    assert_error(b"p\0r\0e\0f\0", &["UTF-16 without"]);
    assert_error(b"\xff\xfe\0\0p\0\0\0", &["UTF-32"]);
    assert_error("prefix,next_hop,metric\n1", &["line 2"]);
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
        list.replace(": 7", ": 7.0").replace(": 5", ": \"5\""),
        &EXPECTED,
    );
    assert_error(
        list.replace(": 7", ": 7.5"),
        &["metric is \"7.5\"", "line 1"],
    );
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
    let text = curlew_test_samples::BGPDUMP_LINES;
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
        curlew_test_samples::BGPDUMP_LINES
    );
    assert_routes(text, &["10.0.0.0/8 withdrawn"]);
}

#[test]
fn read_every_mixture_of_line_endings() {
    let csv = [
        "# comment",
        "1.0.0.0/8,192.0.2.1,5",
        "2.0.0.0/8,192.0.2.1,5",
    ];
    let bgpdump = [
        "# comment",
        "BGP4MP|1|A|192.0.2.1|1|1.0.0.0/8|1|IGP|192.0.2.1|0|5||",
        "BGP4MP|1|A|192.0.2.1|1|2.0.0.0/8|1|IGP|192.0.2.1|0|5||",
    ];
    for lines in [csv, bgpdump] {
        for mixture in 0..27 {
            let endings = [1, 3, 9].map(|divisor| ["\r", "\n", "\r\n"][mixture / divisor % 3]);
            let text: String = (lines.into_iter().zip(endings))
                .flat_map(<[_; 2]>::from)
                .collect();
            assert_routes(&text, &["1.0.0.0/8 192.0.2.1 5", "2.0.0.0/8 192.0.2.1 5"]);
            assert_error(text + "invalid", &["line 4"]);
        }
    }
}

#[test]
fn ignore_comments_of_any_content() {
    let long_comment = "# comment\n".repeat(10_000);
    for comment in [
        "# one prefix per row; prefix, gateway and cost",
        "# old: removed,10.9.0.0/16",
        "#10.9.0.0/16;192.0.2.9;1",
        "  # an unclosed,\"quote",
        "\"# quoted, by a spreadsheet\",,",
        "# prefix",
        "# prefix,next_hop,metric",
        &long_comment,
    ] {
        for rows in [
            "10.1.0.0/16,192.0.2.1,5",
            "prefix;metric;next_hop\n10.1.0.0/16;5;192.0.2.1",
            "# prefix,metric,next_hop\n10.1.0.0/16,5,192.0.2.1",
            "prefix,next_hop,metric # names\n10.1.0.0/16,192.0.2.1,5 # uplink, primary",
            "10.1.0.0/16\t192.0.2.1\t5\t# uplink",
        ] {
            assert_routes(
                format!("{comment}\n{rows}\n{comment}"),
                &["10.1.0.0/16 192.0.2.1 5"],
            );
        }
    }
    assert_routes(
        "note,prefix,next_hop\n# a comment, not a row\n#1,1.0.0.0/8,192.0.2.1\n",
        &["1.0.0.0/8 192.0.2.1 0"],
    );
    let text = "prefix,next_hop,note\n1.0.0.0/8,192.0.2.1,\"first\nsecond\"\n";
    assert_routes(text, &["1.0.0.0/8 192.0.2.1 0"]);
    assert_error(
        text.replace("second", "2.0.0.0/8,192.0.2.1,19"),
        &["line 2", "quoted field"],
    );
    assert_error("1.0.0.0/8,192.0.2.1,####\n", &["metric is"]);
    assert_error("1.0.0.0/8,192.0.2.1 #2,5\n", &["next_hop is"]);
}

#[test]
fn read_utf16_and_concatenated_files() {
    let text = format!("\u{feff}{CLEAN_CSV}");
    for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes: Vec<u8> = text.encode_utf16().flat_map(encode_unit).collect();
        assert_routes(bytes, &EXPECTED);
    }
    assert_routes(text.repeat(2), &EXPECTED);
}

fn format_json_route(next_hop: &str) -> String {
    format!(
        r#"{{"prefix": "10.1.0.0/16", "next_hops": ["{next_hop}"], "operator_id": 3, "version": 9}}"#
    )
}

#[test]
fn refuse_two_routes_for_one_prefix() {
    for second_route in ["192.0.2.2,5", "192.0.2.1,200"] {
        assert_error(
            format!("10.1.0.0/16,192.0.2.1,5\n\n10.1.0.0/16,{second_route}\n"),
            &["line 3: duplicate prefix 10.1.0.0/16", "line 1"],
        );
    }
    let [primary, backup] = ["192.0.2.1", "192.0.2.2"].map(format_json_route);
    assert_error(
        format!("[{primary}, {backup}]"),
        &["route 2", "duplicate", "route 1"],
    );
    assert_routes(
        format!("[{primary}, {primary}]"),
        &["10.1.0.0/16 192.0.2.1 0"],
    );
}

#[test]
fn import_no_impossible_next_hop() {
    for address in [
        "0.0.0.0",
        "255.255.0.0",
        "127.0.0.1",
        "224.0.0.1",
        "::1",
        "ff02::1",
    ] {
        let cause = format!("next hop {address} is");
        assert_error(
            format!("10.1.0.0/16,192.0.2.1|{address},5\n"),
            &["line 1", &cause],
        );
        assert_error(
            format!("[{}]", format_json_route(address)),
            &["route 1", &cause],
        );
        let file = assert_routes(
            format!(
                "TABLE_DUMP2|1|B|192.0.2.1|1|1.0.0.0/8|1|IGP|192.0.2.1|0|0||\n\
                 TABLE_DUMP2|1|B|192.0.2.1|1|2.0.0.0/8|1|IGP|{address}|0|0||\n\
                 BGP4MP|2|A|192.0.2.1|1|1.0.0.0/8|1|IGP|{address}|0|0||\n"
            ),
            &["1.0.0.0/8 withdrawn"],
        );
        assert_eq!(file.skipped_prefixes, ["2.0.0.0/8".parse().unwrap()]);
        assert_eq!(
            file.warnings,
            ["2 routes were not imported because of a missing or impossible next hop"]
        );
    }
}

#[test]
fn refuse_every_truncation_of_json_export() {
    let text = format!(
        "{{\"route_count\": 1, \"routes\": [\n{}\n]}}",
        format_json_route("192.0.2.1")
    );
    assert_routes(&text, &["10.1.0.0/16 192.0.2.1 0"]);
    for length in 1..text.len() {
        assert_error(&text[..length], &["truncated"]);
    }
}

#[test]
fn skip_bgpdump_lines_that_collector_sent() {
    for (record_type, path_id) in [
        ("BGP4MP_LOCAL", ""),
        ("BGP4MP_ET_LOCAL", ""),
        ("BGP4MP_LOCAL_AP", "|1"),
        ("BGP4MP_ET_LOCAL_AP", "|1"),
    ] {
        let text = format!(
            "BGP4MP|1|A|192.0.2.1|1|1.0.0.0/8|1|IGP|192.0.2.1|0|0||\n\
             {record_type}|2|W|192.0.2.1|1|1.0.0.0/8{path_id}\n\
             {record_type}|2|A|192.0.2.1|1|2.0.0.0/8{path_id}|1|IGP|192.0.2.9|0|0||\n"
        );
        assert_eq!(
            assert_routes(text, &["1.0.0.0/8 192.0.2.1 0"]).skipped_count,
            2
        );
    }
}

#[test]
fn refuse_path_ids_that_bgpdump_printed_as_prefixes() {
    let format_lines = |prefixes: &[&str]| -> String {
        let format_line =
            |prefix| format!("BGP4MP|1|A|192.0.2.1|1|{prefix}|1|IGP|192.0.2.1|0|0||\n");
        prefixes.iter().map(format_line).collect()
    };
    for second_prefix in ["0.0.0.0/0", "0.0.0.0/1", "0.0.0.0/16"] {
        assert_error(
            format_lines(&["0.0.0.0/0", second_prefix, "1.0.0.0/8"]),
            &["ADD-PATH"],
        );
    }
    assert_routes(
        format_lines(&["0.0.0.0/0", "1.0.0.0/8"]),
        &["0.0.0.0/0 192.0.2.1 0", "1.0.0.0/8 192.0.2.1 0"],
    );
}

#[test]
fn read_filters_of_concatenated_and_resaved_exports() {
    let filters: [ExportFilter; 2] =
        ["--scope 10.0.0.0/8", "--operator 2 --via 2001:db8::1"].map(|text| text.parse().unwrap());
    let last_prefixes = ["10.0.0.0/8", "2001:db8::/32"].map(|text| text.parse().unwrap());
    let text = format!(
        "{}\n10.0.0.0/8,192.0.2.1,0\n{}\n11.0.0.0/8,192.0.2.1,0\n",
        filters[0].format_csv_header(false, Some(last_prefixes[0])),
        filters[1].format_csv_header(false, Some(last_prefixes[1]))
    );
    let quoted = String::from_iter(
        text.lines()
            .map(|line| format!("\"{}\"\n", line.replace(',', "\",\""))),
    );
    for text in [
        &text,
        &quoted,
        &text.to_uppercase(),
        &text.replace(',', ";").replace('\n', ";;\r\n"),
    ] {
        let file = assert_routes(text, &["10.0.0.0/8 192.0.2.1 0", "11.0.0.0/8 192.0.2.1 0"]);
        assert_eq!(file.omissions.filters, filters, "{text}");
        assert_eq!(file.omissions.last_prefixes, last_prefixes, "{text}");
    }
    assert_error(text.replace("--via", "--by"), &["line 3", "\"--by\""]);
}

#[test]
fn refuse_bgpdump_output_that_is_cut_inside_any_line() {
    let text = curlew_test_samples::BGPDUMP_LINES;
    for length in 1..text.len() {
        let (kept, rest) = text.split_at(length);
        if !kept.ends_with('\n') && !rest.starts_with('\n') {
            assert!(read_contents(kept, None).is_err(), "{kept}");
        }
    }
    assert_routes(text.lines().next().unwrap(), &["10.0.0.0/8 192.0.2.3 4"]);
    assert_error(
        format!("{text}BGP4MP|6|W|192.0.2.1|64500|128.0.0.0/1"),
        &["line 10", "truncated"],
    );
}

#[test]
fn discard_bgpdump_announcements_when_next_session_starts() {
    let text = curlew_test_samples::BGPDUMP_LINES;
    assert_routes(
        format!("{text}BGP4MP|6|STATE|192.0.2.1|64500|5|6\n"),
        &["10.0.0.0/8 withdrawn"],
    );
}

#[test]
fn refuse_invalid_rows_before_repeated_header() {
    for header in ["prefix,next_hop", "Prefix,Next Hop"] {
        assert_error(
            format!("prefix,next_hop\n10.0.0.1,192.0.2.1\n{header}\n2.0.0.0/8,192.0.2.1\n"),
            &["line 2", "10.0.0.1"],
        );
    }
}

#[test]
fn refuse_unknown_field_of_json_document() {
    assert_error(
        r#"{"filtr": {"scope": "10.0.0.0/8"}, "routes": []}"#,
        &["unknown field `filtr`"],
    );
}

#[test]
fn refuse_failed_formula_in_any_language() {
    for value in ["#NV", "#WERT!", "#ERROR!", "#¿NOMBRE?", "#Н/Д", "\"#N/D\""] {
        assert_error(
            format!("prefix;next_hop\n1.0.0.0/8;192.0.2.1\n{value};192.0.2.1\n"),
            &["line 3"],
        );
    }
    for text in [
        "prefix;next_hop\n1.0.0.0/8;192.0.2.1\n#ERROR!\n",
        "prefix;next_hop\n1.0.0.0/8;192.0.2.1\n#NV\n",
        "prefix;next_hop\n1.0.0.0/8;192.0.2.1\n#HIÁNYZIK;discard\n",
        "prefix;next_hop\n1.0.0.0/8;192.0.2.1\n#BEZUG!;#BEZUG!\n",
        "next_hop;prefix\n192.0.2.1;1.0.0.0/8\n#N/D;2.0.0.0/8\n",
        "comment,prefix,next_hop\n#1,1.0.0.0/8,192.0.2.1\n#2,2.0.0.0,192.0.2.1\n",
    ] {
        assert_error(text, &["line 3"]);
    }
    for comment in [
        "#WARNING! Generated file",
        "#TODO",
        "#NOC, BERLIN",
        "# VIA,192.0.2.1",
        "#FC00::/7,::2",
        "#OLD,2.0.0.0/8,192.0.2.1",
    ] {
        assert_routes(
            format!("1.0.0.0/8,192.0.2.1\n{comment}\n"),
            &["1.0.0.0/8 192.0.2.1 0"],
        );
    }
}

#[test]
fn skip_trailing_comment_with_delimiter() {
    let text = "1.0.0.0/8,192.0.2.1 # Acme, Inc.\n";
    assert_routes(text, &["1.0.0.0/8 192.0.2.1 0"]);
    assert_error(text.replace("Inc.", "7"), &["line 1"]);
}

#[test]
fn read_export_with_appended_comment_column() {
    for row_end in [",Berlin", ",,Berlin"] {
        let header = "prefix,next_hop,metric,last_prefix: 1.0.0.0/8,comment";
        assert_routes(
            format!("{header}\n1.0.0.0/8,192.0.2.1,5{row_end}\n"),
            &["1.0.0.0/8 192.0.2.1 5"],
        );
    }
}

#[test]
fn ignore_no_metric_that_is_appended_to_export() {
    let text = "prefix,next_hop,last_prefix: 1.0.0.0/8,metric\n1.0.0.0/8,192.0.2.1,50\n";
    assert_error(text, &["line 2", "field 3"]);
}

#[test]
fn split_rows_by_origin_and_move_none_into_default() {
    let split_origins = |text: &str, target| {
        let files = read_contents(text, None)
            .unwrap()
            .split_origins(target)
            .ok()?;
        let format_file = |(name, file): (Option<String>, RouteFile)| {
            format!("{}: {}", name.unwrap(), format_routes(&file).join(", "))
        };
        Some(Vec::from_iter(files.into_iter().map(format_file)).join("; "))
    };
    let east = "prefix,next_hop,origin\n10.0.0.0/8,192.0.2.1,east\n";
    let both = format!("{east}10.0.0.0/8,192.0.2.2,default\n");
    for (text, target, expected) in [
        (
            &both[..],
            None,
            Some("east: 10.0.0.0/8 192.0.2.1 0; default: 10.0.0.0/8 192.0.2.2 0"),
        ),
        (
            &both,
            Some("default"),
            Some("default: 10.0.0.0/8 192.0.2.2 0"),
        ),
        (&both, Some("west"), None),
        (east, Some("west"), Some("west: 10.0.0.0/8 192.0.2.1 0")),
        (east, Some("default"), None),
    ] {
        assert_eq!(split_origins(text, target).as_deref(), expected);
    }
}

#[test]
fn read_large_csv_with_rows_of_several_lines_and_name_first_error() {
    let format_row = |index: u32| {
        let comment = ["", "\"two\nlines\"", "\"a\n\"\"b\n\""][index as usize % 3];
        let (high, low) = (index / 256, index % 256);
        format!("10.{high}.{low}.0/24,192.0.2.1,{index},{comment}\n")
    };
    let mut rows = Vec::from_iter((0..60_000).map(format_row));
    let join_rows = |rows: &[String]| format!("prefix,next_hop,metric,comment\n{}", rows.concat());
    let file = read_contents(join_rows(&rows), None).unwrap();
    let metrics = (file.routes.iter()).map(|(_, route)| route.as_ref().unwrap().get_metric());
    assert!(metrics.eq(0..60_000));

    // Three rows have six lines.
    for index in [30_000, 33_000] {
        rows[index] = "10.0.0.0/8,gateway,0,\n".into();
    }
    assert_error(join_rows(&rows), &["line 60002: ", "\"gateway\""]);
}

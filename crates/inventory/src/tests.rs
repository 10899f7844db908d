//! The forms of inventory that are read, and those that are refused.

use super::*;

fn build_spec(name: &str, address: &str, rack: &str, weight: u32) -> ServerSpec {
    ServerSpec { name: name.into(), address: address.into(), rack: rack.into(), weight, disk: None }
}

#[test]
fn spreadsheet_forms_give_the_same_servers() {
    let expected = [build_spec("a", "h1:7", "Süd 1", 1), build_spec("b", "[::1]:8", "007", 12)];
    let plain = "name,address,rack,weight\na,h1:7,Süd 1,1\nb,[::1]:8,007,12\n";
    let utf16 = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let texts = [
        plain.into(),
        plain.replace(',', "\t"),
        plain.replace('\n', "\r"),
        plain.replace("weight", "Weight (TB)"),
        plain.replace("weight", "weight_tb"),
        plain.replace("weight", "\"Relative\nweights\""),
        plain.replace("weight", "wei\u{200b}ght,Weight [kg]"),
        format!("sep=;\r\n{}", plain.replace(',', ";")),
        "# rack, address, name, weight\nSüd 1,h1:7,a,1\n  #x,h:9,c,1\n007,[::1]:8,b,12".into(),
        "name,address,rack,weight,notes\na,h1:7,Süd 1,1,3.5\" disks\nb,[::1]:8,007,12".into(),
        format!("\u{feff}{}", plain.replace('\n', "\r\n,,,\r\n\r\n")),
        format!("Servers, March\n\n{}", plain.replace(',', ";").replace("12", "12,00")),
        "# Typed\na, h1:7 , Süd 1,1\n#c,h3:7,r\nb,[::1]:8,007,12.0".into(),
        "#,Rack,Notes,NAME,Weight,Address\n1,Süd 1,\"x,\ny\",a,1,h1:7\n2,007,,b,12,[::1]:8".into(),
    ];
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
        let text = String::from_utf8_lossy(&bytes);
        assert_eq!(parse_inventory(&bytes).expect(&text).servers, expected, "{text}");
    }
}

#[test]
fn errors_name_the_line_and_the_value() {
    for (text, expected) in [
        (&b""[..], "no servers"),
        (b"name,address,rack\n", "no servers"),
        (b"name,adress,rack\na,h:1,r", "no header row"),
        (b"name,address,rack,rack\na,h:1,r,r", "line 1: column \"rack\" appears twice"),
        (b"name,address,rack\r\n\r\na,h,r", "line 3: address \"h\": expected host:port"),
        (b"a,h:1,r\nname,address,rack\nb,h:2,r", "line 2: address \"address\""),
        (b"a,10.0.0.256:1,r", "line 1: address"),
        (b"a,http://h:1,r", "line 1: address"),
        (b"a,h:1,", "line 1: rack is empty"),
        (b"a,h:1,r,1.000", "line 1: weight \"1.000\""),
        (b"a,h:1,r,8\nb,h:2,r,", "line 2: weight is empty"),
        (b"a,h:1,#N/A", "line 1: rack is the error value"),
        (b"#REF!,h:1,r", "line 1: name is the error value"),
        (b"a,h:1,r,1,5", "line 1: expected at most 4 fields"),
        (b"a,h:1,r\nA,h:2,r", "line 2: name \"A\" is also on line 1"),
        (b"a,h:1,r\nb,h:1,r", "line 2: address \"h:1\" is also on line 1"),
        (b"a,h:1,r\rb,H.:01,r", "line 2: address \"H.:01\" is also on line 1"),
        (b"a,[::1]:1,r\nb,[0::01]:1,r", "is also on line 1"),
        (b"a,0.0.0.0:1,r", "not a wildcard"),
        (b"a,h:1,r1\nb,h:2,r01", "line 2: racks \"r1\" and \"r01\" differ only"),
        (b"a,h:1,r1\nb,h:2,r1;8", "line 2: rack \"r1;8\" contains a field separator"),
        (b"a\xe2\x80\x8b,h:1,r", "line 1: name \"a\\u{200b}\" has an invisible"),
        (b"name,address,rack,x\na,h:1,r,\"new\nb,h:2,r,", "line 2: a quote is not closed"),
        (b"name,address,rack,x\na,h:1,r,\"new\nb,h,r,", "line 2: a quote is not closed"),
        (b"name,address,rack,x\na,h:1,r,\"\nb,h:2,r,\"\n", "so line 3 would be part"),
        (b"x,name,address,rack\n\",a,h:1,r\n\",b,h:2,r", "line 2: a quote is not closed"),
        (b"a,h:1,r\n# old,\"x\nb,h:2,r", "line 2: a quote is not closed"),
        (b"name,address,rack,weight,Old weight\na,h:1,r,1,2", "\"weight\" appears twice"),
        (b"a,h:1,S\xfcd", "line 1: not UTF-8"),
        (b"a,h:1,r\r\nb\0,h:2,r", "line 2: not UTF-8"),
    ] {
        let message = format!("{:#}", parse_inventory(text).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn unused_data_is_reported() {
    let text = "name,address,rack,Capacity,Empty\n# A remark\na,h:1,r,12\n#2,h:2,r,18\n";
    let expected = [
        "ignored the columns [\"Capacity\"]; without a weight column, every weight is 1",
        "skipped the servers on lines [4], which start with '#'",
    ];
    assert_eq!(parse_inventory(text.as_bytes()).unwrap().omissions, expected);
    assert!(parse_inventory(b"a,h:1,r").unwrap().omissions.is_empty());
}

#[test]
fn row_with_data_disks_gives_one_server_for_each() {
    let parse_rows =
        |rows| parse_inventory(format!("name,address,rack,Data disks\n{rows}").as_bytes());
    let build_disk = |name, address, index| ServerSpec {
        disk: Some(HostDisk { host: "a".into(), index }),
        ..build_spec(name, address, "r", 1)
    };
    assert_eq!(
        parse_rows("a,[::1]:7,r,2.0\nb,h:7,r,").unwrap().servers,
        [
            build_disk("a-d1", "[::1]:7", 0),
            build_disk("a-d2", "[::1]:8", 1),
            build_spec("b", "h:7", "r", 1)
        ]
    );
    for (rows, expected) in [
        ("a,h:7,r,0", "line 2: data_disks \"0\": expected a whole number"),
        ("a,h:7,r,129", "the limit is 128"),
        ("a,h:65535,r,2", "port exceeds 65535"),
        ("a,h:7,r,2\nb,h:8,r,", "line 3: address \"h:8\" is also on line 2"),
        ("a,h:7,r,2\na-d2,i:7,r,", "line 3: name \"a-d2\" is also on line 2"),
    ] {
        let message = format!("{:#}", parse_rows(rows).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

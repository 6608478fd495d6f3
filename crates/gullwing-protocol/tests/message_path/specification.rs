//! Reads the test vectors of `docs/protocol.md`: a line `name:` followed by indented lines.

const SPECIFICATION: &str = include_str!("../../../../docs/protocol.md");

pub fn read_text(name: &str) -> String {
    let (_, remainder) =
        SPECIFICATION.split_once(&format!("\n{name}:\n")).unwrap_or_else(|| panic!("no vector is named {name}"));
    remainder.lines().map_while(|line| line.strip_prefix("  ")).collect()
}

pub fn read_bytes(name: &str) -> Vec<u8> {
    hex::decode(read_text(name)).unwrap()
}

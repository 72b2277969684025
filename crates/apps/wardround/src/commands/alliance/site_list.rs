//! A list of sites, as a spreadsheet saves it: their names, and optionally their keys and regions.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use wardround_identity::{Name, PublicKey};

#[derive(Debug, PartialEq)]
pub struct Listed {
    pub key: Option<PublicKey>,
    pub region: Option<Name>,
}

pub fn read(path: &Path) -> Result<BTreeMap<Name, Listed>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = str::from_utf8(&bytes).map_err(|_| anyhow!("it is not UTF-8; save it as \"CSV UTF-8\""));
    text.and_then(parse).with_context(|| format!("{} is not a list of sites", path.display()))
}

const COLUMNS: [&str; 3] = ["name", "key", "region"];

/// Further columns are passed over, unless one may be a misspelt `key`, which would leave every key unchecked, or `region`.
fn parse(text: &str) -> Result<BTreeMap<Name, Listed>> {
    let delimiter = text.bytes().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let reader = ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes());
    let is_blank =
        |row: &csv::Result<StringRecord>| row.as_ref().is_ok_and(|row| row.iter().all(str::is_empty));
    let mut rows = reader.into_records().filter(|row| !is_blank(row));
    let columns = Vec::from_iter(rows.next().context("it is empty")??.iter().map(str::to_lowercase));
    let has = |known: &str| columns.iter().any(|column| column == known);
    ensure!(
        has("name"),
        "its first row has {columns:?}, but must name the column name, and may name key and region"
    );
    for (index, column) in columns.iter().enumerate().filter(|(_, column)| !column.is_empty()) {
        if COLUMNS.contains(&column.as_str()) {
            ensure!(!columns[..index].contains(column), "its first row has {column:?} twice");
        } else if let Some(meant) = COLUMNS.into_iter().find(|known| !has(known) && resembles(column, known))
        {
            bail!("its first row has {column:?} but no {meant:?}; rename that column, or take it out");
        } else {
            eprintln!("The list's column {column:?} is not used.");
        }
    }
    let mut sites = BTreeMap::new();
    for row in rows {
        let row = row?;
        let line = row.position().map_or(0, csv::Position::line);
        let (name, listed) = parse_row(&columns, &row).with_context(|| format!("line {line}"))?;
        ensure!(sites.insert(name.clone(), listed).is_none(), "line {line} lists {name} again");
    }
    Ok(sites)
}

fn resembles(column: &str, known: &str) -> bool {
    column.contains(known) || strsim::osa_distance(column, known) <= known.len() / 3
}

fn is_like_a_key(cell: &str) -> bool {
    cell.replace([' ', ':', '-'], "")
        .split(|it: char| !it.is_ascii_hexdigit())
        .any(|digits| digits.len() >= 32)
}

fn parse_row(columns: &[String], row: &StringRecord) -> Result<(Name, Listed)> {
    for (index, cell) in row.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
        ensure!(
            columns.get(index).is_some_and(|column| !column.is_empty()),
            "{cell:?} is in no named column"
        );
        ensure!(
            columns.iter().any(|column| column == "key") || !is_like_a_key(cell),
            "the column {:?} seems to hold keys, which would not be checked; name it key, or take it out",
            columns[index]
        );
    }
    let place = |name: &str| columns.iter().position(|column| column == name);
    let cell = |name| place(name).and_then(|index| row.get(index)).filter(|cell| !cell.is_empty());
    let name = value(cell("name").context("it has no name")?)?;
    let key = cell("key").map(|key| value(&key.to_lowercase())).transpose()?;
    ensure!(key.is_some() || place("key").is_none(), "{name} has no key; ask the hospital for it");
    Ok((name, Listed { key, region: cell("region").map(value).transpose()? }))
}

fn value<T: FromStr<Err: Display>>(cell: &str) -> Result<T> {
    cell.parse().map_err(|problem| anyhow!("{cell:?}: {problem}"))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use wardround_identity::SigningKey;

    use super::*;

    #[test]
    fn a_list_means_the_same_however_a_spreadsheet_saves_it() {
        let key = SigningKey::generate().public();
        let clean = parse(&format!("name,key,region\nmercy,{key},north\nst-luke,{key},\n")).unwrap();
        assert_eq!(clean["mercy"], Listed { key: Some(key), region: "north".parse().ok() });
        assert_eq!(clean["st-luke"].region, None);
        let upper = key.to_string().to_uppercase();
        for text in [
            format!("\u{feff}Name;Key;Region;\r\n\"mercy\";{upper};north;\r\n;;;\r\nst-luke;{key};;\r\n"),
            format!("name,remarks,key,region\nmercy,\"by phone, twice\",{key},north\nst-luke,,{key},"),
            format!("\nregion\t name \tkey\nnorth\tmercy\u{a0}\t{key}\n\tst-luke\t{key}"),
        ] {
            assert_eq!(parse(&text).unwrap(), clean, "{text}");
        }
    }

    #[test]
    fn a_list_that_could_leave_a_key_unchecked_is_refused() {
        for (text, cause) in [
            ("name,keys\nmercy,00", "\"keys\""),
            ("name,regoin\nmercy,north", "no \"region\""),
            (&format!("name,fingerprint\nmercy,{}", "AB:".repeat(32)), "seems to hold keys"),
            ("name,key\nmercy,", "line 2: mercy has no key"),
            ("name\nmercy,00", "no named column"),
            ("name\nmercy\nmercy", "line 3 lists mercy again"),
            ("mercy,north", "\"mercy\""),
        ] {
            let error = format!("{:#}", parse(text).unwrap_err());
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn no_text_gives_a_site_without_its_key_if_the_list_has_that_column() {
        let (rng, key) = (&mut StdRng::seed_from_u64(1), SigningKey::generate().public().to_string());
        let pieces = ["a", "b", ",", ",", "\n", "\r", "\"", ";", " ", "é", &key];
        let mut sites = 0;
        for length in (0..20_000).map(|tried| tried % 9) {
            let rows = String::from_iter((0..length).map(|_| *pieces.choose(rng).unwrap()));
            for listed in parse(&format!("name,key\n{rows}")).into_iter().flat_map(BTreeMap::into_values) {
                assert!(listed.key.is_some(), "{rows:?}");
                sites += 1;
            }
        }
        assert!(sites > 0);
    }
}

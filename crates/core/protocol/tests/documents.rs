//! The lists that are written by hand name all that the code has.

use std::collections::BTreeSet;
use std::path::Path;

use wardround_protocol::StudyFile;

#[test]
fn the_page_on_the_audit_log_has_a_row_for_each_kind_of_line() {
    let (source, page) = (read("crates/core/protocol/src/event.rs"), read("spec/audit.md"));
    for (name, heading) in [("Event", "Lines about a study"), ("AllianceEvent", "Lines about the alliance")] {
        let variants = between(&source, &format!("pub enum {name} {{"), "\n}");
        let kinds: BTreeSet<_> = variants.lines().filter_map(kind_of_variant).collect();
        let table = between(&page, &format!("### {heading}"), "\n#");
        let listed: BTreeSet<_> = in_first_column(table).filter(|kind| kind != "kind").collect();
        assert!(kinds.len() > 10, "the variants of {name} were not found");
        let differing: Vec<_> = kinds.symmetric_difference(&listed).collect();
        assert!(differing.is_empty(), "{name} and \"{heading}\" in spec/audit.md differ in {differing:?}");
    }
}

#[test]
fn the_page_on_scheduling_and_the_api_list_every_standing_in_order() {
    let source = read("crates/core/protocol/src/standing.rs");
    let variants = between(&source, "pub enum Standing {", "\n}");
    let standings: Vec<_> = variants.lines().filter_map(kind_of_variant).collect();
    let (page, api) = (read("spec/scheduling.md"), read("spec/openapi.yaml"));
    let rows: Vec<_> = in_first_column(between(&page, "## A site's standing", "\n#")).collect();
    assert_eq!(rows, standings, "the table of standings in spec/scheduling.md");
    let words = between(between(&api, "\n    Standing:", "]"), "enum: [", "]");
    assert_eq!(words, standings.join(", "), "`Standing` in spec/openapi.yaml");
}

#[test]
fn the_help_and_the_guide_say_of_each_setting_whether_it_may_be_amended() {
    let file = "name = 'sepsis'\nmodel = 'model.safetensors'\nrounds = 1\ninvite = 3\nquorum = 3\n\
                expected_training_s = 60\nmax_abs_update = 1.0";
    let settings = toml::from_str::<StudyFile>(file).unwrap().operator_settings().unwrap();
    let settings = serde_json::to_value(settings).unwrap();
    const COMMAND: &str = "crates/apps/wardround/src/commands/study/mod.rs";
    const GUIDE: &str = "docs/guides/data-scientist.md";
    let (command, guide) = (read(COMMAND), read(GUIDE));
    let help = between(&command, "/// Change the settings of later rounds", "Amend {");
    let table = between(&guide, "| In `study.toml` | The operator may |", "\n\n");
    for field in settings.as_object().unwrap().keys() {
        // A study file gives the same key in other units.
        let units = ["_ms", "_hundredths", "_millionths"];
        let key = units.iter().find_map(|unit| field.strip_suffix(unit)).unwrap_or(field);
        let key = if key == "trainer_settings" { "[settings]" } else { key };
        assert!(
            help.contains(key) && table.contains(key),
            "say whether {key} may be amended, in the help of `study amend` in {COMMAND} and in the table in {GUIDE}"
        );
    }
}

fn read(path: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)).unwrap()
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> &'a str {
    let (_, rest) = text.split_once(start).unwrap_or_else(|| panic!("{start:?} was not found"));
    rest.split(end).next().unwrap()
}

/// The `kind` of the variant that this line of source begins, if it begins one that is a kind of its own.
fn kind_of_variant(line: &str) -> Option<String> {
    let name = line.strip_prefix("    ")?.split([' ', ',']).next()?;
    if !name.starts_with(char::is_uppercase) || name.starts_with("Alliance(") {
        return None;
    }
    let mut kind = String::new();
    for letter in name.chars() {
        if letter.is_uppercase() && !kind.is_empty() {
            kind.push('_');
        }
        kind.push(letter.to_ascii_lowercase());
    }
    Some(kind)
}

/// The words in backticks in the first column of a Markdown table.
fn in_first_column(table: &str) -> impl Iterator<Item = String> {
    table.lines().filter_map(|row| row.strip_prefix('|')?.split('|').next()).flat_map(quoted)
}

/// The words of `text` that are in backticks.
fn quoted(text: &str) -> impl Iterator<Item = String> {
    text.split('`').skip(1).step_by(2).map(str::to_owned)
}

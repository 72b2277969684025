//! A study's purpose and its code, as text that cannot act on a terminal or hide a line.
//!
//! The text comes from the study's author. So every character that does not print as itself is spelled out, and every line
//! of it begins with a mark, so that none can pass for one of ours.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use similar::{ChangeTag, TextDiff};
use wardround_identity::Digest;
use wardround_protocol::Charter;
use wardround_protocol::code::{Code, Selected};

/// A longer line goes on in the next, so that blanks cannot push its end out of a pager's window.
const WIDTH: usize = 110;
const LINES_OF_CONTEXT: usize = 3;
/// After this long, the comparison of one file settles for a longer difference.
const LONGEST_COMPARISON: Duration = Duration::from_secs(1);

/// The charter's terms on its purpose, its records and its code. It is empty if the charter has none.
pub fn describe_terms(charter: &Charter) -> String {
    let mut text = String::new();
    if let Some(purpose) = &charter.purpose {
        text += &format!("Purpose\n{}\n", quote(purpose));
    }
    let records = charter.data.as_ref().map(|data| format!("- It uses the records called {data}.\n"));
    match (&charter.trainer, records) {
        (Some(trainer), records) => {
            let packages = match Vec::from_iter(trainer.packages.iter().map(ToString::to_string)).join("; ") {
                none if none.is_empty() => none,
                packages => {
                    format!("- It needs these Python packages, which the hospital installs: {packages}.\n")
                }
            };
            let (code, command, records) = (trainer.code, &trainer.command, records.unwrap_or_default());
            text + &format!(
                "Code\n\
                 - Every hospital runs the code with the digest {code}, and no other.\n\
                 - Its command is {command:?}.\n\
                 {packages}{records}\
                 - It is read-only, and has no network unless the hospital's policy allows that.\n\n"
            )
        }
        (None, Some(records)) => text + &format!("Records\n{records}\n"),
        (None, None) => text,
    }
}

/// An author's prose, with a bar before each line.
pub fn quote(text: &str) -> String {
    text.split('\n').map(|line| quoted("", line)).collect()
}

/// What the signer must check: which files every hospital will get.
pub fn describe_selection(Selected { code, left_out }: &Selected) -> String {
    let left_out = Vec::from_iter(left_out.iter().map(|path| visible(path)));
    let left_out =
        if left_out.is_empty() { String::new() } else { format!("Left out: {}.\n", left_out.join(", ")) };
    format!("Every hospital gets these files, and the nodes keep them for good:\n{}{left_out}", list(code))
}

/// The names and sizes of the files.
pub fn list(code: &Code) -> String {
    code.files()
        .iter()
        .map(|(path, bytes)| format!("- {} ({} bytes)\n", visible(path), bytes.len()))
        .collect()
}

/// Every line of every file.
pub fn show(code: &Code) -> String {
    let mut text = String::new();
    for (path, bytes) in code.files() {
        text += &format!("\nThe file {}\n{}", visible(path), warn_of_encoding(bytes));
        match str::from_utf8(bytes) {
            Ok(source) => {
                (1..).zip(lines(source)).for_each(|(number, line)| text += &quoted(&number.to_string(), line))
            }
            Err(_) => text += &not_text(bytes),
        }
    }
    text
}

/// The lines that `new` adds to `old` or takes from it, with a few around them.
pub fn difference(old: &Code, new: &Code) -> String {
    let mut text = String::new();
    for path in BTreeSet::from_iter(old.files().keys().chain(new.files().keys())) {
        let (before, after) = (old.files().get(path), new.files().get(path));
        let change = match (before, after) {
            _ if before == after => continue,
            (None, _) => "is new",
            (_, None) => "is removed",
            _ => "has changed",
        };
        text += &format!("\nThe file {} {change}\n", visible(path));
        let Some(after) = after else { continue };
        text += warn_of_encoding(after);
        let Ok(source) = str::from_utf8(after) else {
            text += &not_text(after);
            continue;
        };
        let before = lines(before.and_then(|it| str::from_utf8(it).ok()).unwrap_or_default());
        let after = lines(source);
        let diff = TextDiff::configure().timeout(LONGEST_COMPARISON).diff_slices(&before, &after);
        for change in diff.grouped_ops(LINES_OF_CONTEXT).iter().flatten().flat_map(|op| diff.iter_changes(op))
        {
            let number = change.new_index().map_or(String::new(), |index| (index + 1).to_string());
            let sign = match change.tag() {
                ChangeTag::Equal => ' ',
                ChangeTag::Delete => '-',
                ChangeTag::Insert => '+',
            };
            text += &quoted(&format!("{sign}{number:>5}"), change.value());
        }
    }
    text
}

/// Each keeps its end. Python also ends a line at a lone carriage return, so what follows one is no part of a comment.
fn lines(source: &str) -> Vec<&str> {
    let ends = source.match_indices(['\n', '\r']).map(|(at, _)| at + 1);
    let ends = ends.filter(|&end| !source[end - 1..].starts_with("\r\n")).chain([source.len()]);
    let mut start = 0;
    ends.map(|end| &source[std::mem::replace(&mut start, end)..end]).filter(|it| !it.is_empty()).collect()
}

/// Python obeys such a comment in a file's first two lines. In UTF-7, plain letters can end a comment and begin a statement.
fn warn_of_encoding(bytes: &[u8]) -> &'static str {
    let source = String::from_utf8_lossy(bytes).to_lowercase();
    let comments = lines(&source).into_iter().take(2).filter_map(|line| Some(line.split_once('#')?.1));
    let mut named =
        comments.flat_map(|it| it.split("coding").skip(1)).filter_map(|it| it.strip_prefix([':', '=']));
    let is_plain =
        |name: &str| ["utf-8", "utf8", "utf_8", "ascii"].iter().any(|it| name.trim_start().starts_with(it));
    if named.all(is_plain) {
        ""
    } else {
        "  WARNING: it declares another encoding than UTF-8, so Python may find other lines in it than are shown here.\n"
    }
}

fn not_text(bytes: &[u8]) -> String {
    format!(
        "  NOT SHOWN, since it is not text. It has {} bytes, with the hash {}.\n",
        bytes.len(),
        Digest::of(bytes)
    )
}

/// One line of the author's, after `label` and a bar. Where it is broken, the rest follows a `>`.
fn quoted(label: &str, line: &str) -> String {
    let line = line.strip_suffix("\r\n").or(line.strip_suffix('\n')).unwrap_or(line);
    let mut text = format!("{label:>6} | ");
    for (column, character) in visible(line).chars().enumerate() {
        if column > 0 && column % WIDTH == 0 {
            _ = write!(text, "\n{:>6} > ", "");
        }
        text.push(character);
    }
    text + "\n"
}

/// Escapes control characters, marks of direction, combining marks, and all that prints as nothing or as a blank.
pub fn visible(text: &str) -> String {
    let escaped = |character: char| match character {
        '"' | '\'' | '\\' => character.to_string(),
        // Unicode counts these fillers as letters, so a name in a program may have them.
        '\u{115f}' | '\u{1160}' | '\u{3164}' | '\u{ffa0}' | '\u{2800}' => {
            character.escape_unicode().to_string()
        }
        _ => character.escape_debug().to_string(),
    };
    text.chars().map(escaped).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn code(source: &str) -> Code {
        Code::pack([("train.py".into(), source.to_owned().into())].into()).unwrap()
    }

    #[test]
    fn a_line_after_a_carriage_return_is_shown_by_itself() {
        let shown = show(&code("# a note\rsend()\r\n\u{1b}[2K\u{202e}\u{3164}é"));
        let expected = "     1 | # a note\\r\n     2 | send()\n     3 | \\u{1b}[2K\\u{202e}\\u{3164}é\n";
        assert_eq!(shown, format!("\nThe file train.py\n{expected}"));
    }

    #[test]
    fn an_encoding_that_could_hide_a_line_in_a_comment_is_pointed_out() {
        let [plain, hiding] =
            ["UTF-8", "utf-7"].map(|it| code(&format!("\n# -*- coding: {it} -*-\n# +AAo-send()")));
        assert!(!show(&plain).contains("WARNING"));
        assert!(show(&hiding).contains("WARNING") && difference(&plain, &hiding).contains("WARNING"));
    }

    #[test]
    fn no_source_acts_on_a_terminal_or_hides_a_change() {
        let blanks = " ".repeat(300);
        let pieces = [
            "a", "b", "\n", "\n", "\r", "\u{1b}[A", "\u{8}", "\u{9b}", "\u{2028}", "\u{200b}", "\t", "\0",
            &blanks,
        ];
        for seed in 0..500 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let mut parts =
                Vec::from_iter((0..rng.random_range(1..60)).map(|_| *pieces.choose(rng).unwrap()));
            let old = code(&parts.concat());
            parts.insert(rng.random_range(0..parts.len()), "Z");
            let new = code(&parts.concat());
            for text in [show(&new), difference(&old, &new)] {
                assert!(text.chars().all(|it| it == '\n' || (' '..='~').contains(&it)), "seed {seed}");
                let is_marked = |line: &str| [" | ", " > "].contains(&&line[6..9]) && line.len() <= WIDTH + 9;
                assert!(text.lines().skip(2).all(is_marked) && text.contains('Z'), "seed {seed}");
            }
            assert!(difference(&old, &new).contains("\n+") && difference(&new, &new).is_empty());
        }
    }
}

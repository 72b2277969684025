//! Searches the audit log backwards, a stretch at a time. It stays on the nodes, however long it grows.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use wardround_client::{Client, Error};
use wardround_protocol::AuditQuery;

const PAGE_LINES: usize = 25;
/// How many of the newest audit lines are searched. Each stretch is tried only if those before it did not fill the
/// page.
const STRETCHES: [u64; 3] = [500, 5_000, 50_000];
const LONGEST_LIST: usize = 6;
const LONGEST_TEXT: usize = 128;
/// A shorter word is more likely a name or a number than the beginning of a hash.
const LEAST_HASH_PREFIX: usize = 8;

#[derive(Deserialize)]
pub struct Search {
    /// The words to search for, in either case. Each must be in the line as a whole word, such as `mercy`, or as a field,
    /// such as `round:12`. The page shows `trainer_failed` as two words, so those count too, unless they are in quotes.
    words: String,
    /// Leaves out the lines about other studies. Those about none, such as an enrolment, are shown only if words match them.
    study: Option<String>,
    before: Option<u64>,
}

#[derive(Serialize)]
pub struct Found {
    /// Newest first, with long lists and texts cut short.
    lines: Vec<Value>,
    /// The lines before this one are yet to be searched.
    before: u64,
}

pub async fn run(client: &Client, search: &Search, end: u64) -> Result<Found, Error> {
    let mut found = Found { lines: Vec::new(), before: search.before.unwrap_or(end).min(end) };
    for length in STRETCHES {
        let (start, wanted) = (found.before.saturating_sub(length), PAGE_LINES - found.lines.len());
        if found.before == 0 || wanted == 0 {
            break;
        }
        let last = last_matches(client, search, start..found.before, wanted).await?;
        found.before = if last.len() == wanted { last[0].0 } else { start };
        let lines = last.iter().rev().filter_map(|(_, line)| serde_json::from_str(line).ok());
        found.lines.extend(lines.map(shorten));
    }
    Ok(found)
}

async fn last_matches(
    client: &Client,
    search: &Search,
    mut seqs: Range<u64>,
    wanted: usize,
) -> Result<VecDeque<(u64, String)>, Error> {
    let (mut last, query) = (VecDeque::new(), AuditQuery { from: seqs.start, unsigned: true });
    let visit = |line: &[u8]| {
        let line = String::from_utf8_lossy(line);
        if search.matches(&line) {
            last.push_back((seqs.start, line.into_owned()));
            last.drain(..last.len().saturating_sub(wanted));
        }
        seqs.start += 1;
        if seqs.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    match client.each_audit_line(query, visit).await? {
        ControlFlow::Break(()) => Ok(last),
        ControlFlow::Continue(()) => Err(Error::Unavailable("the node is behind; search again".into())),
    }
}

impl Search {
    fn matches(&self, line: &str) -> bool {
        #[derive(Deserialize)]
        struct About {
            study: Option<String>,
        }
        let (lower, words) = (line.to_lowercase(), self.words.to_lowercase());
        let suits = |chosen: &String| match serde_json::from_str(line) {
            Ok(About { study: Some(study) }) => study == *chosen,
            _ => !words.is_empty(),
        };
        words.split_whitespace().all(|word| has(&lower, word)) && self.study.as_ref().is_none_or(suits)
    }
}

fn has(line: &str, word: &str) -> bool {
    let has_whole = |word: &str| has_between(line, word, "\":,[]{}");
    match word.split_once(':') {
        Some((field, value)) => {
            has_whole(&format!("{field}\":{value}")) || has_whole(&format!("{field}\":\"{value}"))
        }
        None if word.starts_with('"') && word.ends_with('"') => line.contains(word),
        None if word.len() >= LEAST_HASH_PREFIX && word.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
            line.contains(word)
        }
        None => has_between(line, word.trim_matches('"'), "\":,[]{}_ "),
    }
}

fn has_between(line: &str, word: &str, edges: &str) -> bool {
    let is_an_edge = |letter| edges.contains(letter);
    line.match_indices(word)
        .any(|(at, _)| line[..at].ends_with(is_an_edge) && line[at + word.len()..].starts_with(is_an_edge))
}

fn shorten(value: Value) -> Value {
    match value {
        Value::Object(fields) => fields.into_iter().map(|(name, value)| (name, shorten(value))).collect(),
        Value::Array(mut list) if list.len() > LONGEST_LIST => {
            let more = list.split_off(LONGEST_LIST).len();
            list.into_iter().chain([format!("and {more} more").into()]).collect()
        }
        Value::String(text) if text.len() > LONGEST_TEXT => {
            text.chars().take(LONGEST_TEXT).chain(['…']).collect::<String>().into()
        }
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_and_fields_match_whole_and_hashes_by_a_part() {
        let line =
            r#"{"seq":7,"kind":"saved","round":12,"base_version":3,"hash":"0123abcdef","sites":["site-12"]}"#;
        for word in [
            "saved",
            "site-12",
            "round:12",
            "kind:saved",
            "0123abcd",
            "seq:7",
            "base",
            "\"site-12\"",
            "hash:",
        ] {
            assert!(has(line, word), "{word}");
        }
        for word in ["save", "site-1", "round:1", "version:3", "kind:site-12", "0123", "\"base\"", "version:"]
        {
            assert!(!has(line, word), "{word}");
        }
    }
}

//! Reads a TOML file that a person has typed.

use serde::de::DeserializeOwned;

/// The error shows the line at fault. It also names a character there that only looks like one of TOML's, for which
/// the parser would blame the quotes or the key.
pub fn parse<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let message = error.to_string();
        let line = error.span().and_then(|span| text.get(..span.start)).map(|before| before.matches('\n').count());
        let is_syntax = text.parse::<toml::Table>().is_err();
        let line = line.filter(|_| is_syntax).and_then(|line| text.trim_start_matches('\u{feff}').lines().nth(line));
        match line.and_then(stray_character) {
            Some(stray) => format!(
                "{}\nThat line has {} (U+{:04X}), as text from a word processor or a web page may; type the line again",
                message.trim_end(),
                describe(stray),
                u32::from(stray)
            ),
            None => message.trim_end().into(),
        }
    })
}

/// The first character that is not ASCII, outside the line's strings and its comment.
fn stray_character(line: &str) -> Option<char> {
    let mut open_quote = None;
    for character in line.chars() {
        match (open_quote, character) {
            (None, '#') => break,
            (None, '"' | '\'') => open_quote = Some(character),
            (None, _) if !character.is_ascii() && !character.is_alphanumeric() => return Some(character),
            (Some(quote), _) if quote == character => open_quote = None,
            _ => {}
        }
    }
    None
}

fn describe(character: char) -> String {
    match character {
        '\u{a0}' | '\u{202f}' => "a no-break space".into(),
        '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}' => "an invisible character".into(),
        '\u{2018}'..='\u{201f}' => "a curly quote".into(),
        _ if character.is_whitespace() => "a special space".into(),
        _ => format!("the character {character:?}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_character_that_only_looks_right_is_named() {
        for (line, cause) in [
            ("rounds\u{a0}= 3", "a no-break space (U+00A0)"),
            ("name =\u{a0}\"a\"", "a no-break space"),
            ("rounds = 3\u{a0}", "a no-break space"),
            ("\u{200b}rounds = 3", "an invisible character"),
            ("name = \u{201c}a\u{201d}", "a curly quote"),
            ("rate = 1e\u{2212}3", "U+2212"),
        ] {
            let error = parse::<toml::Table>(&format!("\u{feff}first = 1\r\n{line}\r\n")).unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
    }

    #[test]
    fn one_in_a_string_or_a_comment_is_not_blamed() {
        let error = parse::<toml::Table>("name = \"a\u{a0}b\" 3 # \u{a0}").unwrap_err();
        assert!(!error.contains("U+"), "{error}");
    }
}

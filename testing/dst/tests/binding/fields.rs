//! Finds the fields of a message by walking its JSON form, and makes copies of the message with one field changed.
//!
//! A field is named by its path, such as `.events[].Invited.quorum`. One message does not show the fields of another
//! enum variant, of an empty list or of an absent option, so the survey also keeps track of what it has yet to see.

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

/// A message that differs from the true one in one field.
pub struct Change<T> {
    pub field: String,
    pub message: T,
}

#[derive(Default)]
pub struct Survey {
    /// The fields that have been changed, each with the occasion.
    changed: BTreeSet<(String, String)>,
    /// Paths that are known to exist.
    expected: BTreeSet<String>,
    /// Paths at which a value has been seen.
    seen: BTreeSet<String>,
}

/// One value inside a message.
struct Spot<'a> {
    field: String,
    /// Its place, as a JSON pointer.
    pointer: String,
    value: &'a Value,
}

impl Survey {
    /// Changes each field that has not yet been changed on this `occasion`. Of a list, it changes the first and the
    /// last entry.
    pub fn changes<T: Serialize + DeserializeOwned + PartialEq>(
        &mut self,
        message: &T,
        occasion: &str,
    ) -> Vec<Change<T>> {
        let whole = to_value(message);
        let mut spots = Vec::new();
        walk(Spot { field: String::new(), pointer: String::new(), value: &whole }, &mut spots);
        spots.iter().for_each(|spot| self.note(spot));

        // A field is taken again if it now holds another variant, or something where it held nothing.
        let key = |spot: &Spot| (spot.field.clone(), format!("{occasion} {}", form_of(spot.value)));
        spots.retain(|spot| !self.changed.contains(&key(spot)));
        self.changed.extend(spots.iter().map(key));

        let mut changes = Vec::new();
        for Spot { field, pointer, value } in spots {
            let with = |other: Value| {
                let mut copy = whole.clone();
                *copy.pointer_mut(&pointer).unwrap() = other;
                from_value::<T>(&copy)
            };
            let variants = with(json!("?")).err().map(|error| variants_in(&error)).unwrap_or_default();
            self.expected.extend(variants.iter().map(|variant| format!("{field}.{variant}")));
            self.seen.extend(value.as_str().map(|variant| format!("{field}.{variant}")));

            let is_plain = variants.is_empty() && (value.is_string() || value.is_number());
            let mut messages = Vec::new();
            for other in others_than(value).into_iter().chain(variants.into_iter().map(Value::from)) {
                let Some(changed) = with(other.clone()).ok().filter(|it| it != message) else { continue };
                messages.push(changed);
                // A variant without fields, or an option of a plain value, is tested in full by putting it in.
                if !other.is_null() {
                    self.seen.insert(field.clone());
                    self.seen.extend(other.as_str().map(|variant| format!("{field}.{variant}")));
                }
            }
            // A statement with another number of classes, and as many limits as before, cannot even be read. Nor can one
            // with ring rows in 64-bit words.
            let is_fixed =
                [".statement[].classes", ".statement[].ring_runs"].iter().any(|it| field.ends_with(it));
            assert!(
                !is_plain || is_fixed || !messages.is_empty(),
                "teach `others_than` to change {field}, which is {value}"
            );
            changes.extend(messages.into_iter().map(|message| Change { field: field.clone(), message }));
        }
        changes
    }

    /// The variants, list entries and options whose fields have never been changed, because no message had them.
    pub fn never_seen(&self) -> Vec<&str> {
        self.expected.difference(&self.seen).map(String::as_str).collect()
    }

    fn note(&mut self, Spot { field, value, .. }: &Spot) {
        match value {
            Value::Null => self.expected.insert(field.clone()),
            _ => self.seen.insert(field.clone()),
        };
        self.expected.extend(value.is_array().then(|| format!("{field}[]")));
    }
}

/// Every value of an enum whose variants have no fields.
pub fn unit_variants<T: DeserializeOwned>() -> Vec<T> {
    let names = variants_in(&serde_json::from_value::<T>(json!("?")).err().unwrap());
    assert!(!names.is_empty());
    names.into_iter().map(|name| serde_json::from_value(name.into()).unwrap()).collect()
}

/// A proof's limits have up to 124 bits, and a [`Value`] holds 64. So wider numbers become texts that begin with this.
const WIDE: &str = "wide ";

fn to_value(message: &impl Serialize) -> Value {
    let quote = |piece: &str| {
        let (number, end) = piece.split_at(piece.len() - 1);
        let is_wide = number.parse::<u128>().is_ok_and(|it| it > u64::MAX.into());
        if is_wide { format!("\"{WIDE}{number}\"{end}") } else { piece.into() }
    };
    let text = serde_json::to_string(message).unwrap();
    serde_json::from_str(&String::from_iter(text.split_inclusive(['[', ',', ':', ']', '}']).map(quote)))
        .unwrap()
}

fn from_value<T: DeserializeOwned>(value: &Value) -> serde_json::Result<T> {
    let (text, start) = (value.to_string(), format!("\"{WIDE}"));
    let mut pieces = text.split(&start);
    let first = pieces.next().unwrap().to_owned();
    serde_json::from_str(&pieces.fold(first, |text, piece| text + &piece.replacen('"', "", 1)))
}

fn walk<'a>(spot: Spot<'a>, spots: &mut Vec<Spot<'a>>) {
    let Spot { field, pointer, value } = &spot;
    let mut enter = |step: String, ring_index: &dyn ToString, value| {
        let pointer = format!("{pointer}/{}", ring_index.to_string());
        walk(Spot { field: format!("{field}{step}"), pointer, value }, spots);
    };
    match value {
        Value::Object(fields) => {
            fields.iter().for_each(|(name, value)| enter(format!(".{name}"), name, value))
        }
        // A list of bytes, or of members, is alike throughout. A short one may be a tuple, or hold several variants.
        Value::Array(list) => {
            for (index, value) in list.iter().enumerate() {
                let is_new_form = list[..index].iter().all(|earlier| form_of(earlier) != form_of(value));
                if is_new_form || index + 1 == list.len() || list.len() <= 4 {
                    enter("[]".into(), &index, value);
                }
            }
        }
        _ => {}
    }
    spots.push(spot);
}

/// What kind of value it is. That of an enum variant with fields includes its name.
fn form_of(value: &Value) -> String {
    match value {
        Value::Object(fields) => format!("{:?}", Vec::from_iter(fields.keys())),
        Value::Array(list) => format!("list of {}", list.len().min(2)),
        Value::String(_) => "text".into(),
        Value::Number(_) | Value::Bool(_) => "plain".into(),
        Value::Null => "nothing".into(),
    }
}

/// Values to try in place of this one. Those that the message's type does not accept are dropped later.
fn others_than(value: &Value) -> Vec<Value> {
    let mut others = match value {
        Value::Null => vec![json!(1), json!("other")],
        Value::Bool(it) => vec![json!(!it)],
        Value::Number(it) => match it.as_u64() {
            Some(whole) => vec![json!(whole.wrapping_add(1)), json!(whole / 2)],
            None => vec![json!(it.as_f64().unwrap() / 2.0), json!(it.as_i64().unwrap_or(0) + 1)],
        },
        Value::String(text) if text.starts_with(WIDE) => {
            vec![json!(format!("{WIDE}{}", text[WIDE.len()..].parse::<u128>().unwrap() - 1))]
        }
        // The first keeps hexadecimal valid, and the second keeps JSON valid.
        Value::String(text) => {
            let first = if text.starts_with('a') { 'b' } else { 'a' };
            vec![
                json!(String::from_iter([first].into_iter().chain(text.chars().skip(1)))),
                json!(format!("{text} ")),
            ]
        }
        Value::Array(list) if !list.is_empty() => vec![
            json!(list[1..]),
            json!([&list[..], &list[..1]].concat()),
            json!(Vec::from_iter(list.iter().rev())),
        ],
        Value::Array(_) | Value::Object(_) => Vec::new(),
    };
    others.push(Value::Null);
    others
}

/// Serde names all variants of an enum when it meets an unknown one: "unknown variant `?`, expected `A` or `B`".
fn variants_in(error: &serde_json::Error) -> Vec<String> {
    let message = error.to_string();
    let Some(names) = message.strip_prefix("unknown variant `?`") else { return Vec::new() };
    names.split('`').skip(1).step_by(2).map(String::from).collect()
}

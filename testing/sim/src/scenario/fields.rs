//! Takes a TOML table apart key by key, so that whatever is left over is known to be unknown.

use serde::de::DeserializeOwned;

use super::BadScenario;

pub(super) struct Fields {
    /// Where the table is in the file, as a prefix for its keys.
    path: String,
    table: toml::Table,
    unknown: Vec<String>,
}

pub(super) type Parsed<T> = Result<T, BadScenario>;

impl Fields {
    pub fn new(path: String, table: toml::Table) -> Self {
        Self { path, table, unknown: Vec::new() }
    }

    pub fn optional<T: DeserializeOwned>(&mut self, key: &str) -> Parsed<Option<T>> {
        let value = self.table.remove(key).map(toml::Value::try_into).transpose();
        value.map_err(|error| self.bad(key, error.message().trim()))
    }

    pub fn required<T: DeserializeOwned>(&mut self, key: &str) -> Parsed<T> {
        self.optional(key)?.ok_or_else(|| self.bad(key, "is missing"))
    }

    pub fn or<T: DeserializeOwned>(&mut self, key: &str, default: T) -> Parsed<T> {
        Ok(self.optional(key)?.unwrap_or(default))
    }

    /// A number from `least` to `most`.
    pub fn within(&mut self, key: &str, least: f64, most: f64) -> Parsed<Option<f64>> {
        match self.optional(key)? {
            Some(number) if !(least..=most).contains(&number) => {
                Err(self.bad(key, &format!("must be from {least} to {most}")))
            }
            number => Ok(number),
        }
    }

    /// A time, a size or a spread: not negative, and small enough for any clock.
    pub fn amount(&mut self, key: &str) -> Parsed<Option<f64>> {
        self.within(key, 0.0, 1e9)
    }

    pub fn share(&mut self, key: &str) -> Parsed<Option<f64>> {
        self.within(key, 0.0, 1.0)
    }

    /// Parses a table. One that is absent is parsed as if it were empty.
    pub fn table<T>(&mut self, key: &str, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        let table = self.or(key, toml::Table::new())?;
        self.nested(key, table, parse)
    }

    pub fn tables<T>(&mut self, key: &str, parse: impl Fn(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        self.each(key, parse)?.into_iter().collect()
    }

    /// Like [`Self::tables`], but an event that makes no sense is set aside, and the rest still runs.
    pub fn events<T>(&mut self, key: &str, parse: impl Fn(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        let events = self.each(key, parse)?.into_iter();
        Ok(events.filter_map(|event| event.map_err(|error| self.set_aside(&error)).ok()).collect())
    }

    pub fn has(&self, key: &str) -> bool {
        self.table.contains_key(key)
    }

    pub fn ignore(&mut self, key: &str) {
        self.table.remove(key);
    }

    pub fn set_aside(&mut self, error: &BadScenario) {
        self.unknown.push(error.to_string());
    }

    pub fn bad(&self, key: &str, problem: &str) -> BadScenario {
        BadScenario::Key { key: format!("{}{key}", self.path), problem: problem.into() }
    }

    /// Such as `site_event[2]`.
    pub fn label(&self) -> String {
        self.path.trim_end_matches('.').into()
    }

    pub fn into_unknown(mut self) -> Vec<String> {
        self.unknown.extend(self.table.keys().map(|key| format!("{}{key}: unknown key", self.path)));
        self.unknown
    }

    fn each<T>(&mut self, key: &str, parse: impl Fn(&mut Self) -> Parsed<T>) -> Parsed<Vec<Parsed<T>>> {
        let tables = self.or(key, Vec::new())?.into_iter().enumerate();
        Ok(tables.map(|(index, table)| self.nested(&format!("{key}[{index}]"), table, &parse)).collect())
    }

    fn nested<T>(
        &mut self,
        key: &str,
        table: toml::Table,
        parse: impl FnOnce(&mut Self) -> Parsed<T>,
    ) -> Parsed<T> {
        let mut fields = Self::new(format!("{}{key}.", self.path), table);
        let parsed = parse(&mut fields)?;
        self.unknown.extend(fields.into_unknown());
        Ok(parsed)
    }
}

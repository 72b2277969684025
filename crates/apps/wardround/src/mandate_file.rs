//! `mandate.toml`, from which the root signs a mandate, and the file in a lead's kit that holds the signed one.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use toml::Value;
use wardround_disclosure::{LEAST_TEAM, Rule, SiteWeights, Unfit};
use wardround_identity::{Name, PublicKey, Signed, Time, typed_toml};
use wardround_model::Disclosure;
use wardround_plan::{ClipNorm, DEFAULT_OUTLIER_FACTOR, OUTLIER_FACTORS};
use wardround_program::files;
use wardround_protocol::{MAX_COLLUDERS, MAX_NAMED_MEMBERS, Mandate, Risk, TotalPrivacy, read_clip_norm};

/// The signed mandate's name in a lead's kit.
pub const IN_KIT: &str = "mandate.json";

const MAX_PURPOSE_BYTES: usize = 2000;
const DEFAULT_MAX_MODEL_MIB: u32 = 2048;
const EXPIRES: &str = "expires must be a date such as 2030-06-30, or a span such as \"90 days\"";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MandateFile {
    lead: Name,
    purpose: String,
    expires: Value,
    data: Name,
    total_rounds: u64,
    least_quorum: u32,
    #[serde(deserialize_with = "weights")]
    sites: SiteWeights,
    #[serde(default)]
    readers: BTreeSet<Name>,
    privacy: Option<TotalPrivacy>,
    least_colluders: Option<u32>,
    least_cell: Option<u32>,
    #[serde(default)]
    least_training_s: u32,
    max_model_mib: Option<u32>,
    clip_norm: Option<Value>,
    outlier_factor: Option<u32>,
    #[serde(default)]
    allow_sums: bool,
    #[serde(default)]
    allow_exact_metrics: bool,
    #[serde(default)]
    accepted_risks: BTreeSet<Risk>,
}

/// Reads a `mandate.toml`, checks it, and cuts its sites into teams.
pub fn define(path: &Path, now: Time) -> Result<Mandate> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}; check the path", path.display()))?;
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    let text = text.with_context(|| format!("{} is not UTF-8 text; save it as UTF-8", path.display()))?;
    let file = typed_toml::parse::<MandateFile>(&text).map_err(|error| anyhow!(error));
    file.and_then(|file| file.define(now))
        .with_context(|| format!("{} is not a valid mandate", path.display()))
}

pub fn read_signed(path: &Path, root: &PublicKey) -> Result<Signed<Mandate>> {
    let signed: Signed<Mandate> = files::read_json(path, "a mandate from `wardround alliance mandate`")?;
    ensure!(
        signed.verify(root).is_ok(),
        "{} was not signed by this alliance's root, or was changed since; do not use it",
        path.display()
    );
    Ok(signed)
}

/// Whether this file is meant as a signed mandate, and not as a charter.
pub fn is_one(path: &Path) -> bool {
    // A pipe can be read only once.
    let json = path.is_file().then(|| files::read_json::<serde_json::Value>(path, "JSON").ok()).flatten();
    json.is_some_and(|json| json["body"].get("lead").is_some())
}

impl MandateFile {
    fn define(self, now: Time) -> Result<Mandate> {
        let (purpose, sites) = (self.purpose.trim().replace("\r\n", "\n"), self.sites.len());
        let least_colluders = self.least_colluders.unwrap_or(1);
        let clip_norm = self.clip_norm.as_ref().map(read_clip_norm).transpose()?.unwrap_or_default();
        let outlier_factor = self.outlier_factor.unwrap_or(DEFAULT_OUTLIER_FACTOR);
        let disclosure = self.least_cell.map(|least_cell| Disclosure { least_cell }).unwrap_or_default();
        let expires_at = expiry(&self.expires, now)?;
        ensure!(expires_at > now, "expires is {expires_at}, which has passed");
        ensure!(
            self.lead.as_str().len() <= Name::MAX_LENGTH / 2,
            "lead may have {} characters, since her studies' names begin with it",
            Name::MAX_LENGTH / 2
        );
        ensure!(
            !self.lead.as_str().contains('-'),
            "lead may have no hyphen, or the names of her studies could be another lead's too; issue her a kit whose \
             name has `_` or `.` instead"
        );
        ensure!(
            (1..=MAX_PURPOSE_BYTES).contains(&purpose.len()),
            "purpose must have 1 to {MAX_PURPOSE_BYTES} bytes"
        );
        ensure!(
            self.total_rounds > 0,
            "total_rounds is 0; set it to the most rounds of all her studies together"
        );
        ensure!(
            sites.max(self.readers.len()) <= MAX_NAMED_MEMBERS,
            "[sites] and readers may have {MAX_NAMED_MEMBERS} names"
        );
        ensure!(
            (1..=MAX_COLLUDERS).contains(&least_colluders),
            "least_colluders must be from 1 to {MAX_COLLUDERS}"
        );
        ensure!(
            (least_colluders as usize + 2..=sites).contains(&(self.least_quorum as usize)),
            "least_quorum must be at least {}, and at most the number of [sites], which is {sites}",
            least_colluders + 2
        );
        ensure!(
            self.max_model_mib != Some(0),
            "max_model_mib is 0; leave it out for {DEFAULT_MAX_MODEL_MIB}"
        );
        ensure!(
            clip_norm.is_valid() && !matches!(clip_norm, ClipNorm::Median { .. }),
            "clip_norm must be \"outliers\", \"none\" or a number above 0. A median would differ from study to study"
        );
        ensure!(
            OUTLIER_FACTORS.contains(&outlier_factor)
                && (clip_norm == ClipNorm::Outliers || self.outlier_factor.is_none()),
            "outlier_factor must be from 2 to 45, and applies only to clip_norm = \"outliers\""
        );
        disclosure.check()?;
        if let Some(TotalPrivacy { epsilon, delta, .. }) = self.privacy {
            ensure!((0.01..=1e4).contains(&epsilon), "in [privacy], epsilon must be from 0.01 to 10000");
            ensure!((1e-10..=0.01).contains(&delta), "in [privacy], delta must be from 1e-10 to 0.01");
        }
        Ok(Mandate {
            teams: self.teams()?,
            lead: self.lead,
            signed_at: now,
            expires_at,
            purpose,
            data: self.data,
            sites: self.sites,
            readers: self.readers,
            total_rounds: self.total_rounds,
            privacy: self.privacy,
            least_quorum: self.least_quorum,
            least_colluders,
            least_cell: disclosure.least_cell,
            least_training_ms: u64::from(self.least_training_s) * 1000,
            max_model_bytes: u64::from(self.max_model_mib.unwrap_or(DEFAULT_MAX_MODEL_MIB)) << 20,
            clip_norm,
            outlier_factor,
            allow_sums: self.allow_sums,
            allow_exact_metrics: self.allow_exact_metrics,
            accepted_risks: self.accepted_risks,
        })
    }

    fn teams(&self) -> Result<Vec<BTreeSet<Name>>> {
        if self.privacy.is_some() {
            return Ok(Vec::new());
        }
        let sound = Rule { least_quorum: self.least_quorum, ..Rule::default() };
        let allows_dominant_site = self.accepted_risks.contains(&Risk::DominantSite);
        let cut = |rule: Rule| rule.first_teams(&self.sites, self.sites.len());
        match cut(sound.clone()).or_else(|_| cut(Rule { allows_dominant_site, ..sound })) {
            Ok(teams) => Ok(teams.iter().map(|team| team.sites().cloned().collect()).collect()),
            Err(Unfit::Lopsided { heaviest, max_samples }) => bail!(
                "{heaviest} would outweigh the rest of its team. In [sites], give no hospital more than {max_samples}, or \
                 list the risk \"dominant_site\""
            ),
            Err(unfit) => bail!("its sites make no team of {LEAST_TEAM}: {unfit}"),
        }
    }
}

fn weights<'de, D: serde::Deserializer<'de>>(input: D) -> Result<SiteWeights, D::Error> {
    let weight = |(site, weight): (&String, &Value)| {
        let weight = weight.as_integer().and_then(|it| u32::try_from(it).ok()).filter(|&it| it > 0);
        let weight = weight.ok_or(format!(
            "in [sites], {site:?} must have a whole number above 0 as its weight. Put a name with a dot in quotes, and all \
             other keys above [sites]"
        ))?;
        Ok((site.parse().map_err(|error| format!("in [sites], {site:?} is wrong: {error}"))?, weight))
    };
    let sites = match Value::deserialize(input)? {
        Value::Table(sites) => sites.iter().map(weight).collect(),
        _ => {
            Err("write a table [sites], with a line such as `mercy = 1200` for each hospital and its weight"
                .into())
        }
    };
    sites.map_err(|error: String| serde::de::Error::custom(error))
}

/// A date without a time stands for its start, in UTC.
fn expiry(value: &Value, now: Time) -> Result<Time> {
    let text =
        value.as_datetime().map(ToString::to_string).or(value.as_str().map(String::from)).context(EXPIRES)?;
    let time = [text.clone(), format!("{text}T00:00:00")]
        .into_iter()
        .find_map(|it| humantime::parse_rfc3339_weak(&it).ok());
    match time {
        Some(time) => Ok(Time(0) + time.duration_since(std::time::UNIX_EPOCH)?),
        None => Ok(now + humantime::parse_duration(&text).ok().context(EXPIRES)?),
    }
}

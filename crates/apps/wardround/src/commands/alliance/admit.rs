//! `wardround alliance admit`: answers one hospital's request, or a whole folder of them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use wardround_identity::{EnrolmentRequest, Membership, Name, PublicKey, RequestFile, Signed};
use wardround_program::files;
use wardround_program::output::Output;

use super::Grant;
use super::admitter::{Admitter, Site};
use super::site_list::{self, Listed};

#[derive(clap::Args)]
pub struct Args {
    /// Made by `wardround enrol request`, or a folder whose files are all such requests
    request: PathBuf,
    /// The site's key, as the hospital told it to you by other means than the request
    #[arg(long, value_name = "HEX", conflicts_with = "list")]
    expect_key: Option<PublicKey>,
    /// A CSV file with the column `name`, and optionally `key` and `region`. It must list exactly the sites that ask
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// The members that are to have a new key, such as after losing their kits. Their old keys can never return
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    new_key: Vec<Name>,
    /// Sites that one outage could cut off together should share a region
    #[arg(long, value_name = "NAME")]
    region: Option<Name>,
    #[command(flatten)]
    grant: Grant,
    /// The admission, for the hospital and the operator; it holds no secret. For a folder of requests, this is a folder
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Writes nothing unless every request is in order.
pub fn run(
    Args { request, expect_key, list, new_key, region, grant, out }: Args,
    output: Output,
) -> Result<()> {
    let is_folder = request.is_dir();
    ensure!(!(is_folder && expect_key.is_some()), "--expect-key is for one request; give the keys in --list");
    let requests = read_requests(&request)?;
    let mut listed = list.as_deref().map(site_list::read).transpose()?;
    let admitter = Admitter::new(&grant)?;
    let (mut sites, mut regions) = (Vec::new(), admitter.regions(|site| requests.contains_key(site))?);
    for (name, Request { key, renews, path }) in requests {
        let row = match &mut listed {
            Some(rows) => rows.remove(&name).with_context(|| {
                format!(
                    "{} asks for {name}, which is not in the list; add it, or take the request away",
                    path.display()
                )
            })?,
            None => Listed { key: expect_key, region: None },
        };
        ensure!(
            row.key.is_none_or(|expected| expected == key),
            "the request of {name} is for another key, {key}; do not admit it"
        );
        let earlier = admitter.record_of(&name)?.or_else(|| admitter.own_membership(&name, &renews?));
        // A confirmed key shows who is asking, but not that the name is theirs.
        ensure!(
            new_key.contains(&name) || earlier.as_ref().is_none_or(|earlier| earlier.key == key),
            "{name} is a member with another key than {} asks for. Another hospital must ask for a name of its own. If \
             {name} itself has a new key, give `--new-key {name}`",
            path.display()
        );
        let typed = row.region.or_else(|| region.clone());
        if let Some(typed) = &typed {
            check_spelling(typed, &regions).with_context(|| format!("the region of {name} is in doubt"))?;
        }
        let region = typed.or_else(|| earlier?.region);
        regions.extend(region.clone());
        sites.push(Site { name, key, region });
    }
    if let Some((name, others)) = listed.as_ref().and_then(|rows| Some((rows.keys().next()?, rows.len() - 1)))
    {
        bail!("{name} and {others} more of the listed sites have no request in {}", request.display());
    }
    if is_folder {
        admit_all(&admitter, sites, &out, output)
    } else {
        admit_one(&admitter, sites.remove(0), &out, output)
    }
}

/// Two spellings would make two regions, and a round would then count on one outage sparing one of them.
fn check_spelling(region: &Name, known: &BTreeSet<Name>) -> Result<()> {
    if known.contains(region) {
        return Ok(());
    }
    let plain = |name: &Name| name.as_str().to_lowercase().replace(['.', '-', '_'], "");
    if let Some(other) = known.iter().find(|other| plain(other) == plain(region)) {
        bail!(
            "it is `{region}`, and another site's is `{other}`; spell both alike, or give them clearly different names"
        );
    }
    ensure!(!region.as_str().ends_with('.'), "`{region}` ends with a full stop; take that away");
    Ok(())
}

struct Request {
    key: PublicKey,
    renews: Option<Signed<Membership>>,
    path: PathBuf,
}

fn read_requests(place: &Path) -> Result<BTreeMap<Name, Request>> {
    let (mut requests, mut names_by_key) = (BTreeMap::<Name, Request>::new(), BTreeMap::new());
    for path in files::file_or_files_in(place)? {
        let RequestFile { request, renews } =
            files::read_json(&path, "a request from `wardround enrol request`")?;
        let EnrolmentRequest { name, key } =
            request.verify(&request.body.key).cloned().with_context(|| {
                format!("the request was altered; ask the hospital to send {} again", path.display())
            })?;
        if let Some(other) = requests.get(&name).filter(|other| other.key != key) {
            bail!(
                "{} and {} ask for the name {name} with different keys; take one away",
                other.path.display(),
                path.display()
            );
        }
        if let Some(other) = names_by_key.insert(key, name.clone()).filter(|other| *other != name) {
            bail!("{other} and {name} have the same key; each needs a kit of its own");
        }
        requests.insert(name, Request { key, renews, path });
    }
    Ok(requests)
}

fn admit_one(admitter: &Admitter, site: Site, out: &Path, output: Output) -> Result<()> {
    let membership = admitter.admit(site, out)?;
    let text = format!(
        "{}\nGive {} to the hospital for `enrol accept`, and to the operator for `roster add`.",
        admitted(&membership),
        out.display()
    );
    output.print(json!({ "membership": membership }), text)
}

fn admit_all(admitter: &Admitter, sites: Vec<Site>, out: &Path, output: Output) -> Result<()> {
    let memberships = admitter.admit_into(sites, out)?;
    let text = format!(
        "{}\nGive each hospital its file from {} for `enrol accept`, and the folder to the operator for `roster add`.",
        Vec::from_iter(memberships.iter().map(admitted)).join("\n"),
        out.display()
    );
    output.print(json!({ "memberships": memberships }), text)
}

fn admitted(Membership { name, key, region, not_after, .. }: &Membership) -> String {
    let region = region.as_ref().map_or("no region".into(), |region| format!("the region {region}"));
    format!("Admitted {name}, with the key {key}, in {region}, until {not_after}.")
}

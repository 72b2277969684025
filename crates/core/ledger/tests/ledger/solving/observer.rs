//! Collects every opened sum from the text of the audit lines, and finds what they show together.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::algebra::{inseparable, solvable};

pub const SEPARATED: &str = "no site is separated from its team";
pub const SOLVED: &str = "no update can be solved for";

type Weights = BTreeMap<usize, u32>;

#[derive(Default)]
pub struct Observer {
    /// How many lines have formed or changed teams.
    pub formings: usize,
    lines_read: usize,
    /// The weights of the uploads of the round under way, and the sites of its seal.
    accepted: Weights,
    sealed: Vec<usize>,
    /// The tags of the updates that the round has accepted, and of those that a seal of its training has counted.
    tags: BTreeMap<usize, u64>,
    sealed_tags: BTreeMap<usize, u64>,
    /// The sums of updates, in which an idle site has no weight.
    updates: Vec<Weights>,
    /// The same with idle sites and scoring rounds, as the pooled figures and named sums have them.
    figures: Vec<Weights>,
    /// Each site's first team.
    mates: BTreeMap<usize, Vec<usize>>,
    /// The sites of all opened sums.
    counted: BTreeSet<usize>,
    shown: Vec<usize>,
    /// The sites that a revision has said that it exposes.
    named: BTreeSet<usize>,
    /// The charter of each study's latest proposal, and the sites that have approved which terms.
    proposed: BTreeMap<String, Value>,
    approvals: BTreeSet<(usize, String)>,
    shut_out: BTreeSet<usize>,
    /// The sites whose zeros were counted before they had ever moved.
    rested: BTreeSet<usize>,
    /// In a study with named sums, the sites of its last sum since a revision changed its team.
    sites_of_totals: Option<Vec<usize>>,
    has_named_sums: bool,
    was_opened: bool,
    is_scoring: bool,
    /// The events that no sum has followed yet.
    recent: BTreeSet<&'static str>,
    findings: Findings,
}

#[derive(Default)]
pub struct Findings {
    pub sums: usize,
    pub sites: usize,
    pub unnamed_sites: usize,
    pub reached: BTreeSet<&'static str>,
    pub broken: BTreeMap<&'static str, String>,
}

fn site(name: &str) -> usize {
    name["site-".len()..].parse().unwrap()
}

fn sites(names: &Value) -> Vec<usize> {
    names.as_array().into_iter().flatten().map(|name| site(name.as_str().unwrap())).collect()
}

impl Observer {
    pub fn note(&mut self, event: &'static str) {
        self.recent.insert(event);
    }

    /// Another study of the family goes on, whose named sums may have other sites.
    pub fn note_return(&mut self) {
        self.sites_of_totals = None;
        self.note("return to an earlier study");
    }

    /// Reads the new lines, during which these sites were `idle`.
    pub fn read(&mut self, lines: &[String], idle: &BTreeSet<usize>) {
        let new = &lines[std::mem::replace(&mut self.lines_read, lines.len())..];
        if crate::histories::traced_seed().is_some() {
            new.iter().for_each(|line| println!("{} idle: {idle:?}", line.trim_end()));
        }
        let new = Vec::from_iter(new.iter().map(|line| serde_json::from_str::<Value>(line).unwrap()));
        self.is_scoring = new.iter().any(|line| line["kind"] == "scored");
        new.iter().for_each(|line| self.take(line, idle));
    }

    pub fn findings(mut self) -> Findings {
        let counted = BTreeSet::from_iter(self.figures.iter().flat_map(|sum| sum.keys().copied()));
        let columns = counted.last().map_or(0, |last| last + 1);
        let rows = |sums: &[Weights]| {
            let row = |sum: &Weights| Vec::from_iter((0..columns).map(|it| *sum.get(&it).unwrap_or(&0)));
            Vec::from_iter(BTreeSet::from_iter(sums.iter().map(row)))
        };
        let (updates, figures) = (rows(&self.updates), rows(&self.figures));
        // A site that begins to move has changed while its mates stayed the same, which no exact sum hides.
        let has_woken = |site: &usize| updates.iter().any(|sum| sum[*site] > 0);
        let woken = BTreeSet::from_iter(self.rested.iter().copied().filter(has_woken));
        let (unnamed, solved) = (&counted - &self.named, solvable(&updates));
        for &site in &unnamed {
            let (mates, group) =
                (self.mates.get(&site).cloned().unwrap_or_default(), inseparable(&figures, site));
            let is_with_its_team = mates.iter().all(|mate| group.contains(mate));
            let unshown = group.iter().filter(|it| !self.shown.contains(it)).count();
            self.require(SEPARATED, is_with_its_team && unshown >= 3, || format!("{site} is with {group:?}"));

            let movers = inseparable(&updates, site);
            let Some(sum) = updates.iter().find(|sum| sum[site] > 0).filter(|_| !woken.contains(&site))
            else {
                continue;
            };
            let lost = mates.iter().find(|&it| !movers.contains(it) && !self.rested.contains(it));
            let is_hidden = movers.len() >= 3 && lost.is_none();
            self.require("no idle site uncovers another", is_hidden, || {
                format!("{site} moves with {movers:?}")
            });
            self.require(SOLVED, !solved.contains(&site), || format!("that of {site}"));
            let mut others = Vec::from_iter(movers.iter().filter(|&&it| it != site).map(|&it| sum[it]));
            others.sort_unstable();
            // The heaviest mate takes its own update off the sum.
            let hiding: u32 = others.iter().rev().skip(1).sum();
            self.require("no site outweighs its team", sum[site] < 9 * hiding, || {
                format!("{site} in {sum:?}")
            });
        }
        self.findings.reached.extend((!woken.is_empty()).then_some("idle site woke"));
        Findings {
            sums: self.figures.len(),
            sites: counted.len(),
            unnamed_sites: unnamed.len(),
            ..self.findings
        }
    }

    fn require(&mut self, promise: &'static str, holds: bool, seen: impl FnOnce() -> String) {
        if !holds {
            self.findings.broken.entry(promise).or_insert_with(seen);
        }
    }

    fn seal(&mut self, sites: Vec<usize>) {
        for &site in &sites {
            let tag = self.tags[&site];
            if let Some(earlier) = self.sealed_tags.insert(site, tag) {
                self.note("update sent again after a seal");
                self.require("no two sums differ by one site's training", earlier == tag, || {
                    format!("{site}")
                });
            }
        }
        self.sealed = sites;
    }

    fn take(&mut self, line: &Value, idle: &BTreeSet<usize>) {
        let subject = || site(line["site"].as_str().unwrap());
        match line["kind"].as_str().unwrap() {
            "study_started" => {
                let charter = &line["charter"]["body"];
                self.shown = sites(&charter["shown_sites"]);
                (self.has_named_sums, self.sites_of_totals) = (charter["sums"]["patients"].is_object(), None);
            }
            "invited" => {
                self.accepted.clear();
                if line["training"].is_null() {
                    self.sealed_tags.clear();
                }
            }
            "accepted" => {
                self.accepted.insert(subject(), line["weight"].as_u64().unwrap() as u32);
                self.tags.insert(subject(), line["update"].as_u64().unwrap());
            }
            "sealed" => self.seal(sites(&line["sites"])),
            "withdrew" if line["cause"] == "update_lost" => self.note("sealed update lost"),
            "opened" => {
                self.counted.extend(&self.sealed);
                self.open(idle)
            }
            "saved" | "scored" => self.was_opened = false,
            "teams_formed" => {
                if line["from_study"].is_string() {
                    self.note("continued study");
                } else if !self.figures.is_empty() {
                    self.note("latecomers' team");
                }
                self.formings += 1;
                for team in line["teams"].as_array().unwrap() {
                    let team = Vec::from_iter(team.as_object().unwrap().keys().map(|name| site(name)));
                    self.form(&team);
                }
            }
            "revision_proposed" => {
                _ = self.proposed.insert(line["study"].to_string(), line["charter"]["body"].clone())
            }
            "approved" => _ = self.approvals.insert((subject(), line["terms"].to_string())),
            "revised" => self.revise(line),
            kind @ ("convicted" | "revoked") => {
                self.shut_out.insert(subject());
                self.note(if kind == "revoked" { "revocation" } else { "conviction" });
            }
            "enrolled" if !self.figures.is_empty() => self.note("new key"),
            "left_out" => self.note("left out"),
            "withdrew" if line["cause"] == "idle" => self.note("idle site withdrew"),
            "aborted" if line["reason"] == "rejected_by_validation" => self.note("rejected model"),
            "restored" => self.note("going back"),
            "cluster_restored" => {
                self.sites_of_totals = None;
                self.note("restore");
            }
            _ => {}
        }
    }

    /// A team binds its sites from their first sum on. It does not bind them to a site that a revision has exposed after an
    /// earlier sum, which they must not need in order to hide.
    fn form(&mut self, team: &[usize]) {
        let is_new = |site: &&usize| !self.counted.contains(site);
        let mates = Vec::from_iter(team.iter().filter(|it| is_new(it) || !self.named.contains(it)).copied());
        for &site in team.iter().filter(is_new) {
            self.mates.insert(site, mates.clone());
        }
    }

    fn open(&mut self, idle: &BTreeSet<usize>) {
        let mut sum = Weights::from_iter(self.sealed.iter().map(|&site| (site, self.accepted[&site])));
        self.figures.push(sum.clone());
        if self.has_named_sums {
            let is_alike =
                self.sites_of_totals.replace(self.sealed.clone()).is_none_or(|it| it == self.sealed);
            self.require("named sums keep their sites", is_alike, || format!("{sum:?}"));
        }
        let events = [
            (self.has_named_sums, "named sums"),
            (std::mem::replace(&mut self.was_opened, true), "retry after an opened sum"),
            (self.is_scoring, "scoring round"),
            (self.shown.iter().any(|site| sum.contains_key(site)), "shown site counted"),
            (!self.is_scoring && idle.iter().any(|site| sum.contains_key(site)), "idle site counted"),
        ];
        self.recent.extend(events.into_iter().filter_map(|(happened, event)| happened.then_some(event)));
        self.findings.reached.append(&mut self.recent);
        if !self.is_scoring {
            let has_moved = |site: &usize| self.updates.iter().any(|sum| sum.contains_key(site));
            self.rested.extend(idle.iter().filter(|site| sum.contains_key(site) && !has_moved(site)));
            sum.retain(|site, _| !idle.contains(site));
            self.updates.push(sum);
        }
    }

    /// Only a site that the root has named, and that has approved unless it is gone, counts as named.
    fn revise(&mut self, line: &Value) {
        let proposed = &self.proposed[&line["study"].to_string()];
        let (exposed, signed) = (sites(&line["exposed"]), proposed["revision"]["exposes"].clone());
        let listed = proposed["members"]["sites"].clone();
        if line["teams"].is_array() {
            (self.formings, self.sites_of_totals) = (self.formings + 1, None);
        }
        self.note(if exposed.is_empty() { "revision that exposes nobody" } else { "revision that exposes" });
        for site in exposed {
            let is_gone =
                self.shut_out.contains(&site) || listed.is_array() && !sites(&listed).contains(&site);
            let has_approved = self.approvals.contains(&(site, line["terms"].to_string()));
            let is_named = signed == "every_site" || sites(&signed["sites"]).contains(&site);
            self.require("an exposed site was asked", is_named && (is_gone || has_approved), || {
                site.to_string()
            });
            self.named.insert(site);
        }
    }
}

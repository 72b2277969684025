//! Who sends each `[[garbage]]`, and setting them off.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use wardround_identity::{Role, Root, Terms};

use crate::control::{Deed, Mischief, SiteOrder};
use crate::garbage::{Body, Sender, repeat};
use crate::record::Fact;
use crate::runner::processes::sites::Sites;
use crate::runner::stage::Stage;
use crate::scenario::{Garbage, GarbageKind, Manner, Scenario};
use crate::world::{Cast, World, site_name};

/// One sender's garbage in one attempt.
pub struct Litter {
    pub event: String,
    kind: GarbageKind,
    /// A site, or for `unknown_credential` a stranger's number.
    sender: usize,
    manner: Manner,
}

/// By event, kind and which of its `count`.
#[derive(Default)]
pub struct Senders(BTreeMap<(String, GarbageKind, usize), usize>);

/// The mischief under way in this attempt.
#[derive(Default)]
pub struct Mischiefs {
    sites: Vec<usize>,
    strangers: JoinSet<()>,
    over: CancellationToken,
}

impl Litter {
    pub fn is_in_the_agents_work(&self) -> bool {
        self.kind.is_in_the_agents_work()
    }
}

impl Senders {
    /// Writes the senders' parts. One that is not invited has none, and does nothing.
    pub fn cast(&mut self, world: &World, event: &Garbage, cast: &mut Cast) -> Vec<Litter> {
        let litter = roles(event).filter_map(|(kind, nth)| {
            let sender = match kind {
                GarbageKind::UnknownCredential => nth,
                _ => self.site(world, (event.when.label.clone(), kind, nth), cast)?,
            };
            let cancels_a_report = (world.scenario.seed ^ nth as u64) % 2 == 1;
            let manner = Manner { cancels_a_report, ..event.manner };
            Some(Litter { event: event.when.label.clone(), kind, sender, manner })
        });
        litter.collect()
    }

    /// For `not_run`.
    pub fn never_found(&self, scenario: &Scenario) -> Vec<String> {
        let all = scenario
            .garbage
            .iter()
            .flat_map(|event| roles(event).map(|(kind, nth)| (event.when.label.clone(), kind, nth)));
        let unfilled =
            all.filter(|role| role.1 != GarbageKind::UnknownCredential && !self.0.contains_key(role));
        unfilled.map(|(event, kind, _)| format!("{event}: no site was free to send {kind}")).collect()
    }

    /// A sender is chosen among the sites that can act when it is first needed, and keeps the role.
    fn site(&mut self, world: &World, role: (String, GarbageKind, usize), cast: &mut Cast) -> Option<usize> {
        let kind = role.1;
        let can_act = |site: &usize| {
            cast.is_free(*site)
                && cast.parts.contains_key(site) != (kind == GarbageKind::EnrolledButNotInvited)
        };
        let site = match self.0.get(&role) {
            Some(site) => Some(*site).filter(can_act)?,
            None => {
                let mut sites = world.draws.of("senders").shuffled(0..world.scenario.study.enrolled);
                let is_taken = |site: &usize| self.0.values().any(|taken| taken == site);
                sites.sort_by_key(|site| (is_taken(site), world.is_wanted_as_a_giant(*site)));
                sites.into_iter().find(can_act)?
            }
        };
        self.0.insert(role, site);
        cast.make_sender(site, kind);
        Some(site)
    }
}

impl Mischiefs {
    pub fn litter(&mut self, stage: &Arc<Stage>, sites: &Sites, round: u64, litter: Litter) {
        let needs_an_order = !litter.is_in_the_agents_work();
        let Litter { event, kind, sender, manner } = litter;
        if kind == GarbageKind::UnknownCredential {
            self.strangers.spawn(stranger(
                stage.clone(),
                sender,
                round,
                manner.requests_per_s,
                self.over.clone(),
            ));
            return;
        }
        stage.recorder.note(Fact::Struck { site: site_name(sender), round, event, blow: kind.to_string() });
        if needs_an_order {
            self.order(sites, sender, Mischief { round, deed: Deed::Garbage(kind), manner });
        }
    }

    pub fn order(&mut self, sites: &Sites, site: usize, mischief: Mischief) {
        self.sites.push(site);
        sites.order(site, SiteOrder::Mischief(mischief));
    }

    pub fn attempt_ended(&mut self, sites: &Sites, round: u64) {
        self.sites.drain(..).for_each(|site| sites.order(site, SiteOrder::Calm { round }));
        std::mem::take(&mut self.over).cancel();
    }

    /// Waits until the strangers have had their last answers.
    pub async fn finish(&mut self) {
        while self.strangers.join_next().await.is_some() {}
    }
}

fn roles(event: &Garbage) -> impl Iterator<Item = (GarbageKind, usize)> {
    event.kinds.iter().flat_map(|kind| (0..event.count).map(move |nth| (*kind, nth)))
}

/// Has a well-formed kit from another alliance, in the name of one of this alliance's sites.
async fn stranger(stage: Arc<Stage>, number: usize, round: u64, per_s: Option<f64>, over: CancellationToken) {
    let mut kit =
        Root::generate(stage.wiring.for_site(number)).kit(site_name(number), Role::Site, &Terms::default());
    kit.root = stage.root.public();
    let party = format!("stranger-{number}").parse().expect("a letter, then letters, digits and a dash");
    let sender = Sender::new(party, kit, stage.recorder.clone());
    let signing = sender.made_up(stage.study.charter.body.digest(), round, site_name(number));
    repeat(per_s, over.cancelled(), |turn| sender.deliver(number + turn, &signing, Body::Whole)).await;
}

//! Which other sites are real: those that the offline root certified.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wardround_identity::{Membership, Name, PublicKey, Role, Signed, Time};
use wardround_protocol::{Charter, Context, Member, Members};

use super::Misbehaviour;
use super::misbehaviour::require;

/// Remembers the memberships that it has verified, since the same sites come back round after round.
///
/// It keeps one for each name, and only those that the root signed, so a coordinator cannot make it grow.
pub(super) struct Peers {
    root: PublicKey,
    now: Time,
    /// The study's members, from the charter of the last invitation.
    members: Members,
    /// Those of them that may deal no weight.
    scorers: BTreeSet<Name>,
    verified: BTreeMap<Name, Signed<Membership>>,
    /// The members whose dealings it verified last, if they were few. A holder meets its neighbours twice in a round.
    dealers: Vec<Member>,
}

/// A membership may end while its last round is under way, and clocks differ.
const GRACE: Duration = Duration::from_secs(24 * 3600);
const MOST_DEALERS_KEPT: usize = 64;

impl Peers {
    pub fn new(root: PublicKey) -> Self {
        Self {
            root,
            now: Time::default(),
            members: Members::default(),
            scorers: BTreeSet::new(),
            verified: BTreeMap::new(),
            dealers: Vec::new(),
        }
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    pub fn set_members(&mut self, charter: &Charter) {
        self.members.clone_from(&charter.members);
        self.scorers =
            charter.shown_sites.iter().filter(|site| charter.may_only_score(site)).cloned().collect();
    }

    /// The identity key of `site`, if `membership` proves it and the site belongs to this study.
    pub fn key_of(
        &mut self,
        site: &Name,
        membership: &Signed<Membership>,
    ) -> Result<PublicKey, Misbehaviour> {
        // Otherwise a coordinator could fill the round with the hospitals of another study, which this one never chose to trust.
        require(self.members.has_site(site), Misbehaviour::SiteOfAnotherStudy { site: site.clone() })?;
        if self.verified.get(site) != Some(membership) {
            let certified =
                membership.verify(&self.root).is_ok_and(|m| m.role == Role::Site && m.name == *site);
            require(certified, Misbehaviour::InventedSite { site: site.clone() })?;
            self.verified.insert(site.clone(), membership.clone());
        }
        require(
            self.now <= membership.body.not_after + GRACE,
            Misbehaviour::FormerSite { site: site.clone() },
        )?;
        Ok(membership.body.key)
    }
}

/// One colluder must not count as two, under two keys or under two names.
pub(super) fn distinct<'a>(
    members: impl IntoIterator<Item = &'a Signed<Membership>>,
) -> Result<(), Misbehaviour> {
    let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
    members.into_iter().try_for_each(|Signed { body: Membership { name, key, .. }, .. }| {
        require(names.insert(name) && keys.insert(key), Misbehaviour::RepeatedSite { site: name.clone() })
    })
}

/// Checks that each is a real site that dealt under its own name and key, for this very round, to this very committee.
pub(super) fn check_members<'a>(
    peers: &mut Peers,
    context: &Context,
    members: impl IntoIterator<Item = &'a Member>,
) -> Result<(), Misbehaviour> {
    let members = Vec::from_iter(members);
    for member in &members {
        peers.key_of(member.site(), &member.membership)?;
    }
    let new = Vec::from_iter(members.iter().copied().filter(|member| !peers.dealers.contains(member)));
    let dealings = Vec::from_iter(new.iter().map(|member| (&member.dealing, &member.membership.body.key)));
    if let Some(index) = Signed::first_forged(&dealings) {
        return Err(Misbehaviour::ForgedDealing { site: new[index].site().clone() });
    }
    if members.len() <= MOST_DEALERS_KEPT {
        peers.dealers = members.iter().copied().cloned().collect();
    }
    members
        .into_iter()
        .try_for_each(|member| check_dealing(context, member, peers.scorers.contains(member.site())))
}

/// Checks what a dealing says, once its signature is known to be the member's.
fn check_dealing(context: &Context, member: &Member, may_only_score: bool) -> Result<(), Misbehaviour> {
    let (site, dealing) = (|| member.site().clone(), &member.dealing.body);
    let is_for_this_round = (dealing.study, dealing.round) == (context.study, context.round);
    require(
        dealing.is_by(&member.membership.body) && is_for_this_round,
        Misbehaviour::ForgedDealing { site: site() },
    )?;
    require(dealing.committee == context.committee, Misbehaviour::DealtElsewhere { site: site() })?;
    let weights = u32::from(!may_only_score)..=context.weights.heaviest;
    require(weights.contains(&dealing.weight), Misbehaviour::WrongWeights)
}

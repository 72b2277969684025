//! A study's teams, and the check that a set of sites is made of whole ones.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

/// Sites, each with its weight in the mean.
pub type SiteWeights = BTreeMap<Name, u32>;

/// Sites that are counted together or not at all, each with the weight that it had when the team formed.
///
/// A shown site that only scores has no weight and no update to hide, so it may be a team by itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Team(pub SiteWeights);

/// All teams of a study, or those that one round invites. [`Rule::check`](crate::Rule::check) says whether they are sound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Parts")]
pub struct Teams {
    list: Vec<Team>,
    former_sites: BTreeSet<Name>,
    /// Each site's place in `list`.
    #[serde(skip)]
    places: BTreeMap<Name, usize>,
}

/// Why a set of sites may not be counted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize)]
pub enum NotWhole {
    #[error("{0} is counted, but has no team")]
    NoTeam(Name),
    #[error("{site} is counted without {mate}, which is in its team")]
    WithoutMate { site: Name, mate: Name },
}

#[derive(Deserialize)]
#[serde(rename = "Teams")]
struct Parts {
    list: Vec<Team>,
    former_sites: BTreeSet<Name>,
}

impl Team {
    pub fn sites(&self) -> impl ExactSizeIterator<Item = &Name> + Clone {
        self.0.keys()
    }

    pub fn size(&self) -> usize {
        self.0.len()
    }

    pub fn weight(&self) -> u64 {
        self.0.values().copied().map(u64::from).sum()
    }

    /// How many sites it adds towards a quorum. A site that only scores, and is a team by itself, adds none.
    pub fn towards_quorum(&self) -> usize {
        if self.weight() == 0 { 0 } else { self.size() }
    }
}

impl Teams {
    pub fn iter(&self) -> std::slice::Iter<'_, Team> {
        self.list.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.list.is_empty()
    }

    pub fn sites(&self) -> impl ExactSizeIterator<Item = &Name> {
        self.places.keys()
    }

    /// The names in each team.
    pub fn names(&self) -> Vec<Vec<Name>> {
        self.iter().map(|team| team.sites().cloned().collect()).collect()
    }

    pub fn team_of(&self, site: &Name) -> Option<&Team> {
        self.places.get(site).map(|&place| &self.list[place])
    }

    pub fn weight_of(&self, site: &Name) -> Option<u32> {
        self.team_of(site).map(|team| team.0[site])
    }

    /// The sites that a revision has taken out of a team that went on. Their updates may be known, so they would hide no
    /// new mates, and only another revision gives them a team.
    pub fn former_sites(&self) -> &BTreeSet<Name> {
        &self.former_sites
    }

    /// The teams all of whose sites pass the test.
    pub fn whole(&self, is_there: impl Fn(&Name) -> bool) -> impl Iterator<Item = &Team> {
        self.iter().filter(move |team| team.sites().all(&is_there))
    }

    /// Checks that the `counted` sites are whole teams, and returns how many of them count towards the quorum.
    pub fn check_counted<'a>(&self, counted: impl IntoIterator<Item = &'a Name>) -> Result<usize, NotWhole> {
        let counted = BTreeSet::from_iter(counted);
        let place_of = |&site: &&Name| self.places.get(site).ok_or_else(|| NotWhole::NoTeam(site.clone()));
        let places: BTreeSet<&usize> = counted.iter().map(place_of).collect::<Result<_, _>>()?;
        let mut towards_quorum = 0;
        for team in places.into_iter().map(|&place| &self.list[place]) {
            let one_that = |is_counted| team.sites().find(|site| counted.contains(site) == is_counted);
            if let Some((site, mate)) = one_that(true).zip(one_that(false)) {
                return Err(NotWhole::WithoutMate { site: site.clone(), mate: mate.clone() });
            }
            towards_quorum += team.towards_quorum();
        }
        Ok(towards_quorum)
    }

    /// Only the teams that pass the test.
    pub fn keeping(&self, is_kept: impl Fn(&Team) -> bool) -> Self {
        Self::new(self.iter().filter(|team| is_kept(team)).cloned().collect(), self.former_sites.clone())
    }

    /// These teams and some more.
    pub fn with(&self, more: impl IntoIterator<Item = Team>) -> Self {
        Self::new(self.iter().cloned().chain(more).collect(), self.former_sites.clone())
    }

    pub(crate) fn new(list: Vec<Team>, former_sites: BTreeSet<Name>) -> Self {
        let places = list.iter().enumerate();
        let places = places.flat_map(|(place, team)| team.sites().map(move |site| (site.clone(), place)));
        Self { places: places.collect(), list, former_sites }
    }
}

impl From<Parts> for Teams {
    fn from(Parts { list, former_sites }: Parts) -> Self {
        Self::new(list, former_sites)
    }
}

impl FromIterator<Team> for Teams {
    fn from_iter<I: IntoIterator<Item = Team>>(teams: I) -> Self {
        Self::default().with(teams)
    }
}

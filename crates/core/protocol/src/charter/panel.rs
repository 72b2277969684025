//! Makes the pooled figures of rounds with different sites comparable. `journal/bug-best-of-other-sites.md` has the trials.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::Metrics;

use super::{BestRule, Charter, Mode, Ranked};

/// The sites whose pooled figures a study compares.
///
/// A round that lacks the site on which the model does worst would otherwise look like a great improvement. So such a round
/// is passed over. If a site joins, or leaves for long, the jump in the figure is taken out of all later ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Panel {
    /// That of the last figure that was compared.
    scale: Scale,
    /// Those of the latest different sets of sites, the newest last. A set that returns needs no new estimate.
    known_scales: Vec<Scale>,
    /// The score of the last figure that was compared. There is none after going back.
    last_score: Option<f64>,
    /// The best score since the study last went back, with its scale.
    best: Option<(f64, Scale)>,
    /// Set if sites have come and gone at once, and no set has come twice since. That is usual if a study invites a sample.
    is_sampled: bool,
    /// Each figure that was passed over since the last one was compared, after the sites that it lacked.
    absences: Vec<(BTreeSet<Name>, f64)>,
}

/// Turns the figures of one set of sites into scores, by one figure whose score is known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Scale {
    sites: BTreeSet<Name>,
    figure: f64,
    score: f64,
}

impl Panel {
    /// After so many figures in a row without a site, the study takes that one to have left.
    const LONGEST_ABSENCE: usize = 3;
    /// No more figures in a row are passed over, even if the missing sites take turns.
    const MOST_PASSED_OVER: usize = 12;
    const MOST_KNOWN_SCALES: usize = 8;

    /// Takes the [figure](BestRule::figure) of a round that has counted these sites. `None` if it is passed over.
    pub fn rank(&mut self, charter: &Charter, metrics: &Metrics, sites: &[Name]) -> Option<Ranked> {
        let rule = charter.best.as_ref()?;
        let figure = rule.figure(metrics)?;
        if rule.site.is_some() {
            return Some(Ranked::as_shown(figure));
        }
        // A site whose own figures are shown is in no pooled one.
        let sites =
            BTreeSet::from_iter(sites.iter().filter(|it| !charter.shown_sites.contains(*it)).cloned());
        if self.last_score.is_none() {
            self.take_nearest_scale(&sites);
        }
        if self.passes_over(&sites, figure) {
            return None;
        }
        let has_jumped = self.follow(sites, figure, rule);
        self.remember_scale();
        let score = self.scale.score_of(figure);
        if self.best.as_ref().is_none_or(|&(best, _)| rule.gain(score, best) > 0.0) {
            self.best = Some((score, self.scale.clone()));
        }
        (self.last_score, self.absences) = (Some(score), Vec::new());
        Some(Ranked { figure, score, has_jumped })
    }

    /// The study goes back, so its next figure does not follow its last.
    pub fn go_back(&mut self) {
        (self.last_score, self.best, self.absences) = (None, None, Vec::new());
    }

    /// Going back often undoes a change of the sites, so the last scale may not be the right one.
    fn take_nearest_scale(&mut self, sites: &BTreeSet<Name>) {
        let distance = |scale: &&Scale| scale.sites.symmetric_difference(sites).count();
        if let Some(nearest) = self.known_scales.iter().rev().min_by_key(distance) {
            self.scale = nearest.clone();
        }
    }

    fn remember_scale(&mut self) {
        self.known_scales.retain(|known| known.sites != self.scale.sites);
        if self.known_scales.len() == Self::MOST_KNOWN_SCALES {
            self.known_scales.remove(0);
        }
        self.known_scales.push(self.scale.clone());
    }

    fn passes_over(&mut self, sites: &BTreeSet<Name>, figure: f64) -> bool {
        let absent = &self.scale.sites - sites;
        let has_left = |site| {
            self.absences.iter().rev().take_while(|(absent, _)| absent.contains(site)).count()
                >= Self::LONGEST_ABSENCE
        };
        let most = if self.is_sampled { Self::LONGEST_ABSENCE } else { Self::MOST_PASSED_OVER };
        let is_a_part = !absent.is_empty() && sites.is_subset(&self.scale.sites);
        let passes = is_a_part && self.absences.len() < most && !absent.iter().any(has_left);
        if passes {
            self.absences.push((absent, figure));
        }
        passes
    }

    /// Sets the scale for a figure of these sites. Returns whether that has taken its jump out.
    fn follow(&mut self, sites: BTreeSet<Name>, figure: f64, rule: &BestRule) -> bool {
        if sites == self.scale.sites {
            self.is_sampled = false;
            return false;
        }
        // A jump may have swallowed a true gain, which an older scale must not give to this version.
        let gains_nothing = |scale: &&Scale| {
            self.last_score.is_none_or(|last| rule.gain(scale.score_of(figure), last) <= 0.0)
        };
        let mut scales =
            self.best.iter().map(|(_, scale)| scale).chain(self.known_scales.iter().filter(gains_nothing));
        if let Some(scale) = scales.find(|scale| scale.sites == sites) {
            self.scale = scale.clone();
            return false;
        }
        let (have_joined, have_left) =
            (sites.is_superset(&self.scale.sites), sites.is_subset(&self.scale.sites));
        self.is_sampled |= !have_joined && !have_left;
        // The jump was at the first figure of these sites, even if that one was passed over.
        let absent = &self.scale.sites - &sites;
        let first = self.absences.iter().find(|(lacked, _)| have_left && *lacked == absent);
        let figure = first.map_or(figure, |&(_, first)| first);
        self.scale.sites = sites;
        let Some(last) = self.last_score.filter(|_| !self.is_sampled) else { return false };
        // A spoiled model can be the reason why a site fails, so a figure that gets worse as sites leave is believed.
        if have_left && rule.gain(self.scale.score_of(figure), last) <= 0.0 {
            return false;
        }
        // If the last version was the best, the model was still improving, so this one wins the tie.
        let score = match rule.mode {
            Mode::Min => last.next_down(),
            Mode::Max => last.next_up(),
        };
        (self.scale.figure, self.scale.score) = (figure, score);
        true
    }
}

impl Scale {
    fn score_of(&self, figure: f64) -> f64 {
        self.score + (figure - self.figure)
    }
}

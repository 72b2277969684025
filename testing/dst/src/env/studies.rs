//! Runs with two studies, which have the same sites, terms and first model. Only their names tell them apart.
//!
//! The cast, the log and the history each show one study, the one *in view*, so no checker needs to know that there is
//! another. Faults and the intruder aim at the first. Whatever is about the second turns the view to it, and back.

use std::mem::swap;
use std::ops::Range;

use wardround_identity::Signed;
use wardround_protocol::Charter;

use crate::env::{self, Env};
use crate::history::Observed;

/// 0 or 1.
pub type StudyNumber = usize;

/// All that is known of the study that is not in view.
pub struct OtherStudy {
    number: StudyNumber,
    pub charter: Signed<Charter>,
    pub observed: Observed,
}

impl OtherStudy {
    pub fn new(charter: Signed<Charter>) -> Self {
        Self { number: 1, observed: Observed::of(&charter.body.name), charter }
    }
}

/// [`env::with`], with this study in view.
pub fn about<T>(study: StudyNumber, work: impl FnOnce(&mut Env) -> T) -> T {
    env::with(|env| env.about(study, work))
}

impl Env {
    pub fn studies(&self) -> Range<StudyNumber> {
        0..1 + usize::from(self.other_study.is_some())
    }

    pub fn about<T>(&mut self, study: StudyNumber, work: impl FnOnce(&mut Self) -> T) -> T {
        if self.other_study.as_ref().is_none_or(|other| other.number != study) {
            return work(self);
        }
        self.turn_view();
        let result = work(self);
        self.turn_view();
        result
    }

    fn turn_view(&mut self) {
        let other = self.other_study.as_mut().expect("there are two studies");
        other.number = 1 - other.number;
        swap(&mut self.cast.charter, &mut other.charter);
        swap(&mut self.history.study, &mut other.observed);
        self.log.in_view = self.history.study.name.clone();
    }
}

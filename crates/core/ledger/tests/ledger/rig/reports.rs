//! The leader's review of the size reports, for rounds whose uploads are encoded but not masked or proven.

use wardround_encoding::{Exposure, Repeat, Review, SAMPLE_WIDTH};
use wardround_fixtures::CurrentStudy;
use wardround_identity::Name;
use wardround_ledger::Decision;
use wardround_plan::Forecast;
use wardround_protocol::AbortReason;
use wardround_secagg::Pass;
use wardround_words::Words;

use super::{Rig, number};

impl Rig {
    /// The sum of the size reports of the sealed sites.
    pub fn plain_reports(&self) -> Vec<i64> {
        let mut reports = vec![0; 96];
        for site in self.ledger.round().unwrap().progress().accepted {
            let sent = self.encode(number(&site)).0;
            let report = &sent[self.format().layout().values() as usize..];
            reports.iter_mut().zip(report).for_each(|(sum, it)| *sum += it);
        }
        reports
    }

    /// What the leader decides from them, and what the study learns if the sum is then saved.
    pub fn decision_from(&self, reports: &[i64]) -> (Decision, Option<Forecast>) {
        let format = self.format();
        let (study, round) = (self.ledger.study().unwrap(), self.ledger.round().unwrap());
        let context = round.context().unwrap();
        let weight = |site: &Name| round.weight_of(site).unwrap();
        let weights = Vec::from_iter(round.progress().accepted.iter().map(weight));
        let forecast = study.forecast().under(&context.plan);
        let resting = round.invitation().idle_sites.resting();
        match format.planned().unwrap().review_with_resting(&forecast, reports, &weights, 1, resting) {
            Review::Open(opening) => {
                let (forecast, idle_sites) = (opening.forecast().clone(), opening.idle_sites());
                let learned = opening
                    .judge(&[], &Words::from_signed(SAMPLE_WIDTH, &[0]), &self.model, &[])
                    .unwrap()
                    .next;
                (Decision::OpenSum { forecast, idle_sites }, Some(learned))
            }
            Review::Repeat(Repeat { cause, next }) => {
                (Decision::Repeat { after: Pass::Reports, cause, next }, None)
            }
            Review::KeepClosed(Exposure::OneSiteOutweighs) => {
                (Decision::Abort(AbortReason::OneSiteOutweighs), None)
            }
            Review::KeepClosed(Exposure::TooFewMoved) => (Decision::Abort(AbortReason::TooFewMoved), None),
            Review::Malformed => panic!("the reports are honest"),
        }
    }
}

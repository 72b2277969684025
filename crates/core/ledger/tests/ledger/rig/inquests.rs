//! Inquests, as far as the leader's policy needs them. `testing/dst` plays them with real answers.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Command, Decision, Finding, Inquiry, Outcome};
use wardround_protocol::{Edges, Placement, Question, SiteQuestion, Stage};
use wardround_secagg::Pass;

use super::{Rig, key, name};

impl Rig {
    /// Loses a round to a sum of these sites that does not open its commitments. Each then owes an answer.
    pub fn spoil_a_sum_of(&mut self, sites: Range<usize>) {
        self.seal_with(sites);
        self.play_until(Stage::Unmask);
        self.send_releases(0..self.invited);
        self.order(Decision::Investigate(self.inquiry()));
    }

    /// The first quorum owe an inquest their answers, and the version for which it was held has been saved.
    pub fn owe_answers_from_an_earlier_version(&mut self) {
        self.spoil_a_sum_of(0..self.quorum);
        self.play_until(Stage::Keys);
        self.play_until(Stage::Ended);
    }

    /// An inquiry into the first row of the sum that has been opened, whatever that holds.
    pub fn inquiry(&self) -> Inquiry {
        let (format, accepted) = (self.format(), self.ledger.round().unwrap().progress().accepted);
        let facts = |site| {
            let own = self.placement(site).own;
            let limits = format.statement(own.member.dealing.body.weight).limits().clone();
            (own.ring_index, (limits, opened_masks()))
        };
        let sites = (0..=self.invited).filter(|&site| accepted.contains(&name(site))).map(facts).collect();
        Inquiry { after: Pass::Updates, layout: format.layout().clone(), row: 0, sites }
    }

    /// A node has found that the site's answers hold, in every inquest that wants one. All its edges match.
    pub fn answer(&mut self, site: usize) {
        let pending = self.ledger.site_events(&name(site), self.poll()).and_then(|it| it.pending_questions);
        for asked in pending.into_iter().flat_map(|it| it.questions).filter(|it| it.wants_answer) {
            let SiteQuestion {
                placement: Placement { context, own, neighbours }, seal, statement, row, ..
            } = asked;
            let (study, round, layout) = (context.study, context.round, *statement.layout().digest());
            let counted = neighbours.iter().filter(|other| seal.counted[other.ring_index]);
            let mut points =
                Vec::from_iter(counted.map(|other| (other.member.end(other.ring_index), [0; 32])));
            points.sort_by_key(|(end, _)| end.ring_index);
            let question = Question { study, round, context: context.digest(), layout, row, side: None };
            let edges = key(site).sign(Edges { question, own: own.member.end(own.ring_index), points });
            let finding = Finding::Answered(edges);
            assert_eq!(self.apply(Command::Examined { study, round, finding }), Outcome::Done);
        }
    }
}

pub fn opened_masks() -> wardround_proofs::OpenedMasks {
    serde_json::from_value(vec![0; 32].into()).unwrap()
}

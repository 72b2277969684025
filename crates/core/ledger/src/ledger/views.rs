//! The questions that nodes ask of the ledger about a study. Each is passed on to the study that it names.

use wardround_identity::{Digest, Name, Signed, Time};
use wardround_protocol::{Poll, Refusal, Reply, RoundId, SiteEvents, SiteMessage, Standing, Upload};

use crate::{Admission, Enrolment, Examination, Ledger, Round, Study};

impl Ledger {
    /// The round that this study has under way.
    pub fn round_of(&self, study: Digest) -> Option<&Round> {
        self.studies.get(study)?.round()
    }

    /// The rounds that are under way, in all studies.
    pub fn open_rounds(&self) -> impl Iterator<Item = &Round> {
        self.studies.iter().filter_map(Study::round)
    }

    /// This round, if it is under way.
    pub fn open_round(&self, id: RoundId) -> Option<&Round> {
        self.round_of(id.study).filter(|round| round.number() == id.number)
    }

    /// What `site` has yet to hear, or `None` if nothing since the poll's cursor and list of pending questions concerns it.
    /// A holder's events are complete only after [`CohortShares::deliver`](crate::CohortShares::deliver).
    pub fn site_events(&self, site: &Name, poll: Poll) -> Option<SiteEvents> {
        self.studies.get(poll.study)?.site_events(&self.roster, site, poll)
    }

    /// Whether the message is worth an entry. It is not if it comes too late, or if the log has it already.
    pub fn screen(&self, sender: &Name, message: &SiteMessage) -> Result<bool, Refusal> {
        let study = self.study_of(message.round_id().study)?;
        match message {
            SiteMessage::Consent(consent) => Ok(study.wants_consent(sender, &consent.body)),
            _ => study.rounds().screen(sender, message),
        }
    }

    /// Judges bytes that come without an offer. It says why no offer for that round could succeed, if none could.
    pub fn screen_upload(&self, site: &Name, round: RoundId) -> Result<(), Refusal> {
        self.study_of(round.study)?.rounds().screen_upload(site, round.number)
    }

    /// What the log would say to this upload now.
    pub fn admit(&self, upload: &Signed<Upload>, now: Time) -> Result<Admission, Refusal> {
        self.study_of(upload.body.study)?.rounds().admit(upload.body.study, upload, &self.roster, now)
    }

    /// The same for an upload that [`Self::admit`] has welcomed at some node. It does not check the signature again.
    pub fn admit_again(&self, upload: &Upload, now: Time) -> Result<Admission, Refusal> {
        self.study_of(upload.study)?.rounds().admit_again(upload.study, upload, &self.roster, now)
    }

    /// The slow part of checking a site's answer to an inquest, or `None` if it is not wanted any more.
    pub fn examination<'a>(
        &self,
        sender: &Name,
        reply: &'a Reply,
    ) -> Result<Option<Examination<'a>>, Refusal> {
        let study = self.study_of(reply.study())?;
        match study.suspicions().inquests().of_round(reply.round()) {
            Some(inquest) => inquest.examination(sender, reply),
            None if study.rounds().has_ended(reply.round()) => Ok(None),
            None => Err(Refusal::WrongRound),
        }
    }

    /// How much longer than other messages an answer to an inquest may now be.
    pub fn answer_allowance(&self) -> usize {
        self.studies.iter().map(|study| study.suspicions().inquests().answer_allowance()).max().unwrap_or(0)
    }

    /// Each of the study's sites with its standing or, without a study, every site that was ever enrolled.
    pub fn standings<'a>(
        &'a self,
        study: Option<&'a Study>,
        now: Time,
    ) -> Vec<(&'a Name, &'a Enrolment, Standing)> {
        match study {
            Some(study) => study.standings(&self.roster, now).collect(),
            None => self.roster.standings(now).collect(),
        }
    }

    fn study_of(&self, digest: Digest) -> Result<&Study, Refusal> {
        self.studies.get(digest).ok_or(Refusal::WrongContext)
    }
}

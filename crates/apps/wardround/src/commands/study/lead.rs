//! A lead signs her study or its revision with her own kit, within her mandate.

use anyhow::{Context, Result, ensure};
use wardround_identity::{Kit, Signed, Time};
use wardround_model::Base;
use wardround_protocol::code::Code;
use wardround_protocol::{
    Charter, Definition, Delegation, Exposed, Mandate, NewStudy, RevisionOptions, StudyFile,
};

use super::amend::signed_terms;
use super::sign::read_code;
use crate::session::Session;
use crate::{charter_file, mandate_file, plain_words};

pub struct Lead<'a> {
    session: &'a Session,
    kit: Kit,
    mandate: Signed<Mandate>,
}

impl<'a> Lead<'a> {
    pub fn of(session: &'a Session) -> Result<Self> {
        let (kit, path) = (session.kit()?, session.kit_dir().join(mandate_file::IN_KIT));
        ensure!(
            path.exists(),
            "this kit has no mandate; get one from the alliance's root, and save it as {}",
            path.display()
        );
        let mandate = mandate_file::read_signed(&path, &kit.root)?;
        let (named, own) = (&mandate.body.lead, kit.name());
        ensure!(*named == own, "{} is the mandate of {named}, and this is the kit of {own}", path.display());
        Ok(Self { session, kit, mandate })
    }

    pub fn sign_study(&self, file: StudyFile) -> Result<(NewStudy<Base>, Option<Code>)> {
        let file = file.under(&self.mandate.body);
        let Definition { charter, settings, first_model } = file.define(Time::now())?;
        let (charter, code) = self.sign(&file, charter)?;
        Ok((NewStudy { charter, settings, first_model }, code))
    }

    /// Signs against the charter in force, which the cluster has.
    pub async fn sign_revision(&self, mut file: StudyFile) -> Result<(Signed<Charter>, Option<Code>)> {
        let old = signed_terms(&self.session.client()?.about(&file.name).through_a_majority()).await?;
        file.colluders.get_or_insert(old.colluders.max(self.mandate.body.least_colluders));
        let file = file.under(&self.mandate.body);
        let options = RevisionOptions { exposes: Some([].into()), renews_teams: false };
        let mut charter = file.define_revision(&old, options, Time::now())?.charter;
        let revision = charter.revision.as_mut().context("that is no revision")?;
        // The root's revisions imply this if they change no term.
        (revision.exposes, revision.renews_teams) = (Exposed::NOBODY, false);
        charter.delegation = Some(self.delegation());
        charter.check_revision_of(&old)?;
        self.sign(&file, charter)
    }

    /// Keeps the charter that the cluster has taken. The root needs it to revise the study, or to let it go on after a restore.
    pub fn keep(&self, charter: &Signed<Charter>, code: Option<&Code>) {
        let path = self.session.kit_dir().join(format!("charter-{}.json", charter.body.name));
        if let Err(error) = charter_file::write(&path, charter, code) {
            eprintln!("note: the kit keeps no copy of the charter ({error:#}); the audit log has one");
        }
    }

    fn sign(&self, file: &StudyFile, charter: Charter) -> Result<(Signed<Charter>, Option<Code>)> {
        let charter = Charter { delegation: Some(self.delegation()), ..charter };
        self.mandate.body.check(&charter)?;
        let selected = read_code(file, &charter)?;
        selected.iter().for_each(|it| eprintln!("{}", plain_words::code::describe_selection(it)));
        plain_words::privacy::warn_if_unsuitable(&charter);
        Ok((self.kit.key.sign(charter), selected.map(|it| it.code)))
    }

    fn delegation(&self) -> Box<Delegation> {
        Delegation { mandate: self.mandate.clone(), lead: self.kit.membership() }.into()
    }
}

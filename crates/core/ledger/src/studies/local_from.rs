//! Finds the version whose local tensors a new study begins with.
//!
//! A version of a study with local tensors is a model only together with each site's own. So a study that starts from one
//! must carry those over, or say that it does not.

use wardround_identity::Name;
use wardround_protocol::{Charter, LocalFrom, Origin, Version};

use crate::{Rejection, Studies, Study};

const OR_AFRESH: &str =
    "To give every site the file's own values for those tensors, sign it with local_from = false";

impl Studies {
    /// Gives a study that is about to start the local tensors that its charter names.
    pub(crate) fn carry_local_tensors_over(&self, new: &mut Study) -> Result<(), Rejection> {
        let (studies, version) = match &new.charter.body.local_from {
            Some(LocalFrom::Studies { studies, version }) => (studies, *version),
            Some(LocalFrom::FirstModel) => return Ok(()),
            Some(LocalFrom::Unstated) | None => return self.check_needs_none(new),
        };
        let known = studies.first().filter(|name| self.is_known_to(new.lead(), name));
        let Some(earlier) = known.and_then(|name| self.named(name)) else {
            return refuse(format!(
                "its first model needs the hospitals' local tensors of the study {}, which this cluster has not run. \
                 {OR_AFRESH}",
                studies.first().map_or("", Name::as_str)
            ));
        };
        let (charter, version) = (&new.charter.body, self.version_of(new, earlier, version)?);
        check_patterns(charter, earlier)?;
        let returns =
            earlier.versions().returns().iter().filter(|back| back.version <= version).copied().collect();
        let origin = Origin { study: earlier.name().clone(), charter: earlier.digest, version, returns };
        let carried = earlier.local_tensors.carried_from(origin, earlier.versions());
        if !charter.names_origins(carried.origins()) {
            return refuse(format!(
                "{} itself began with another study's local tensors, which the first model's header does not say. Sign it \
                 with the file as `wardround model get` writes it",
                earlier.name()
            ));
        }
        let trained = carried.heirs().filter(|site| charter.members.has_site(site)).count();
        if !charter.trains() && trained < new.settings().quorum as usize {
            return refuse(format!(
                "only {trained} of its sites have trained local tensors for version {version} of {}, and the others \
                 cannot score that model. Lower the quorum, or name other sites. {OR_AFRESH}",
                earlier.name()
            ));
        }
        new.local_tensors = carried;
        Ok(())
    }

    /// A file from an earlier release, or one that was saved again, does not say that it is such a version.
    fn check_needs_none(&self, new: &Study) -> Result<(), Rejection> {
        for earlier in self.iter().filter(|it| !it.charter.body.tensors.local.is_empty()) {
            let version = self.versions_like(new, earlier).next();
            if let Some(Version { number: number @ 1.., .. }) = version {
                if !self.is_known_to(new.lead(), earlier.name()) {
                    return Err(Rejection::ModelOfAnother);
                }
                return refuse(format!(
                    "its first model is version {number} of {0}, which is incomplete without each hospital's local tensors. \
                     To carry those over, sign it with local = {1:?} and local_from = \"{0}\". {OR_AFRESH}",
                    earlier.name(),
                    earlier.charter.body.tensors.local
                ));
            }
        }
        Ok(())
    }

    /// The version of `earlier` that the new study starts from. Its values may not tell, if no averaged tensor moved in a step.
    fn version_of(&self, new: &Study, earlier: &Study, named: Option<u64>) -> Result<u64, Rejection> {
        let is_a_copy = |number| earlier.versions().returns().iter().any(|back| back.version == number);
        let alike = self.versions_like(new, earlier).map(|version| version.number);
        let found =
            Vec::from_iter(alike.filter(|&number| named.map_or(!is_a_copy(number), |it| it == number)));
        match found[..] {
            [version] => Ok(version),
            [] => refuse(format!(
                "its first model does not have the values of {} of {}, so it is not known which local tensors go with it. \
                 Sign it with the file as `wardround model get` writes it. {OR_AFRESH}",
                named.map_or("any version".into(), |number| format!("version {number}")),
                earlier.name()
            )),
            [first, .., last] => refuse(format!(
                "versions {first} and {last} of {0} both have its first model's values, and their local tensors may differ. \
                 Say which it is, as in local_from = {{ study = \"{0}\", version = {last} }}",
                earlier.name()
            )),
        }
    }

    fn versions_like(&self, new: &Study, earlier: &Study) -> impl Iterator<Item = Version> {
        let is_alike = |version: &Version| self.is_first_model(version.hash, &new.charter.body, new.digest);
        earlier.versions().iter().copied().filter(is_alike)
    }
}

fn check_patterns(new: &Charter, earlier: &Study) -> Result<(), Rejection> {
    let (name, local) = (earlier.name(), &earlier.charter.body.tensors.local);
    if local.is_empty() {
        return refuse(format!("{name} has no local tensors; remove local_from"));
    }
    if local.iter().all(|pattern| new.tensors.local.contains(pattern)) {
        return Ok(());
    }
    refuse(format!(
        "it must keep the local tensors of {name} at the sites too; sign it with local = {local:?}"
    ))
}

fn refuse<T>(why: String) -> Result<T, Rejection> {
    Err(Rejection::LocalTensors(why))
}

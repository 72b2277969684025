//! Tells a hospital's staff which study its agent works for, and whenever the operator changes a setting.

use tracing::info;
use wardround_protocol::Invitation;

/// Remembers the last invitation since the agent started.
#[derive(Default)]
pub(super) struct TermsLog(Option<Invitation>);

impl TermsLog {
    /// `invitation` has passed the state machine's checks, so it holds no text that the root did not sign.
    pub fn note(&mut self, invitation: &Invitation) {
        let (charter, round) = (&invitation.charter.body, invitation.round);
        let Some(last) = self.0.replace(invitation.clone()) else {
            let settings = settings(invitation).map(|(name, value)| format!("{name} = {value}")).join(", ");
            let (study, colluders) = (&charter.name, charter.colluders);
            return info!(round, %study, colluders, "joining the study, with {settings}");
        };
        for ((name, old), (_, new)) in settings(&last).into_iter().zip(settings(invitation)) {
            if old != new {
                info!(round, study = %charter.name, "the operator changed {name} from {old} to {new}");
            }
        }
    }
}

/// Lists all that an invitation says of the operator's choices, by the names in `study.toml`.
fn settings(invitation: &Invitation) -> [(&'static str, String); 3] {
    let Invitation {
        round: _,
        charter: _,
        base: _,
        teams: _,
        idle_sites: _,
        contested_tensor: _,
        local_from: _,
        returns: _,
        is_scoring: _,
        best: _,
        training: _,
        extension_ms: _,
        quorum,
        expected_training_ms,
        trainer_settings,
    } = invitation;
    [
        ("quorum", quorum.to_string()),
        ("expected_training_s", (*expected_training_ms as f64 / 1e3).to_string()),
        ("settings", trainer_settings.clone()),
    ]
}

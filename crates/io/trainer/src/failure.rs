//! Why a task gave no update.

/// Why a task gave no update. The site withdraws from the round, and is none the worse in the next.
///
/// The message may quote the script, and so a patient's record: it is for the site's own log. Only
/// the kind of failure may leave the site.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("the trainer's weights do not fit the model: {0}; submit the tensors of task.weights")]
    WrongShape(String),
    #[error("the trainer's weights are not finite: {0}; check the inputs, or lower the learning rate")]
    NotFinite(String),
    #[error("the trainer raised {0}; its traceback is in this site's standard error")]
    Exception(String),
    #[error("the trainer {0}; see its output in this site's standard error")]
    Crashed(String),
    #[error(
        "the trainer asked for the next task without submitting; call task.submit(weights) to be counted"
    )]
    Skipped,
    #[error(
        "the trainer's samples have changed since the site joined this round; the next will have the new weight"
    )]
    SamplesChanged,
    #[error(
        "this study protects single patients, and the trainer did not limit both each patient's gradient and each \
         patient's time; call task.submit_gradients, with this release's Python package"
    )]
    NotPerPatient,
    #[error(
        "this study protects single patients, and the trainer's update does not name its round, so a late one could be \
         counted in the next round; add the task's `round` to each message, or use this release's Python package"
    )]
    NamesNoRound,
    #[error(
        "the study's epsilon would be untrue with this trainer, because one slow patient could leave others out: {0}. \
         Lower seconds_each, or ask the alliance for a charter with a higher least_training_s"
    )]
    PatientsDoNotFit(String),
    #[error("this site's local tensors cannot be read or stored: {0}")]
    LocalTensors(String),
}

//! Why a file cannot be a study's model.

use safetensors::SafeTensorError;

use crate::Layout;
use crate::layout::STATISTICS_KEY;
use crate::ties::TIES_KEY;

#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    #[error(
        "the model is not a whole safetensors file ({0}); write it with `safetensors.numpy.save_file` or \
         `safetensors.torch.save_file`, not with pickle or `torch.save`"
    )]
    Format(#[from] SafeTensorError),
    #[error("tensor `{name}` has type {dtype}, which this release does not know; save it in another type")]
    UnsupportedType { name: String, dtype: String },
    #[error(
        "tensor `{name}` has type {dtype}, which cannot be trained; freeze it with a pattern in the study file's `frozen`, \
         and leave it out of `local`. To train it, store it as real numbers of at least 16 bits"
    )]
    MustBeFrozen { name: String, dtype: String },
    #[error("its shards have different values for `{key}` in their metadata; save the model as one file")]
    ShardsDisagree { key: String },
    #[error("the model has no parameters; save it with at least one tensor that is not empty")]
    NoParameters,
    #[error("two tensors are called `{name}`; give each its own name")]
    DuplicateName { name: String },
    #[error("tensor `{name}` needs {expected} bytes but has {found}; check its shape and type")]
    WrongSize { name: String, expected: usize, found: usize },
    #[error(
        "tensor `{name}` holds NaN or infinity, which cannot be averaged. Freeze constants, such as an attention mask, as in \
         `frozen = {patterns}`. For observers of quantization, run one batch through the network before you save it, or \
         let each site keep its own with `local = {observers}`. Give any other tensor finite values"
    )]
    NotFinite { name: String, patterns: String, observers: String },
    #[error("`{key}` in the file's metadata must be a JSON list of tensors' names; correct it or remove it")]
    Names { key: &'static str },
    #[error(
        "`{STATISTICS_KEY}` in the file's metadata must be a JSON object that gives tensors' names the values \
         \"mean\", \"variance\" or \"possible_variance\" ({0}); correct it or remove it"
    )]
    Statistics(serde_json::Error),
    #[error(
        "`{TIES_KEY}` in the file's metadata must be a JSON object that gives each copy's name the name of its source, \
         which has the same shape and type and is no copy itself; correct it or remove it"
    )]
    Ties,
    #[error(
        "the file's metadata ties `{copy}` to `{original}`, but their values differ, so a study would overwrite the first \
         with the second; write the model again with this release's `wardround.save_model`"
    )]
    FalseTie { copy: String, original: String },
    #[error(
        "`{copy}` and `{original}` are one tied tensor, but the study's `trainable`, `frozen` and `local` treat them \
         differently, so its versions would take them apart; sign a study whose patterns match both names or neither"
    )]
    SplitTie { copy: String, original: String },
    #[error(transparent)]
    Step(#[from] wardround_encoding::compact::Damaged),
}

impl ModelError {
    /// For the tensors of `layout` with these `names`, of which there is at least one.
    pub(crate) fn not_finite(layout: &Layout, names: &[&str]) -> Self {
        // PyTorch keeps what follows from an observer's range in a module around it.
        let modules = names.iter().flat_map(|name| name.match_indices('.').map(|(end, _)| &name[..=end]));
        let derived = modules.filter_map(|module| {
            let tensor =
                |ending| Some(layout.tensors()[layout.position(&format!("{module}{ending}"))?].name.as_str());
            Some([tensor("scale")?, tensor("zero_point")?])
        });
        let observers = Vec::from_iter(derived.flatten().chain(names.iter().copied()));
        let [patterns, observers] =
            [names, &observers].map(|names| format!("{:?}", layout.patterns_for(names)));
        Self::NotFinite { name: names[0].into(), patterns, observers }
    }
}

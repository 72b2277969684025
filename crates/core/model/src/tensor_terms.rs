//! Which of a model's tensors are averaged, which are frozen, and which stay at each site.
//!
//! Every version is a whole model, but a round works on a view of it that has only the averaged tensors. So the
//! encoding, the optimizer and compact steps need not know that there are others. See `journal/frozen-and-local.md`.

use serde::{Deserialize, Serialize};

use crate::file::file_type;
use crate::limits::matches;
use crate::{Base, BaseError, Header, Layout, Model, ModelError, Tensor, Update, is_pooled};

/// The signed choice of tensors, by patterns of names in which `*` matches any text. By default all are averaged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorTerms {
    /// The only tensors that are trained. If the list is not empty, all others are frozen.
    pub trainable: Vec<String>,
    pub frozen: Vec<String>,
    /// The tensors that each site trains for itself. This list takes precedence over the other two lists.
    pub local: Vec<String>,
    /// How many bytes at the start of the file are the same in every version: the header, and the frozen and local
    /// tensors. A site downloads them once. It is 0 if all tensors are averaged.
    pub fixed_bytes: u64,
}

/// What a study does with one tensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TensorKind {
    /// Sites upload their changes to it.
    Averaged,
    /// Nobody changes it.
    Frozen,
    /// Each site trains its own copy. Saved versions keep the first model's values.
    Local,
    /// It holds one of the named sums of the round that made the version.
    Pooled,
}

impl TensorTerms {
    pub fn kind_of(&self, tensor: &Tensor) -> TensorKind {
        let is_in = |patterns: &[String]| patterns.iter().any(|pattern| matches(pattern, &tensor.name));
        if is_pooled(&tensor.name) {
            TensorKind::Pooled
        } else if is_in(&self.local) {
            TensorKind::Local
        } else if is_in(&self.frozen) || !(self.trainable.is_empty() || is_in(&self.trainable)) {
            TensorKind::Frozen
        } else {
            TensorKind::Averaged
        }
    }

    /// A pattern that matches no tensor, which is most likely a misspelling.
    pub fn unused_pattern(&self, layout: &Layout) -> Option<&str> {
        let is_unused = |pattern: &&str| !layout.tensors().iter().any(|it| matches(pattern, &it.name));
        self.patterns().find(is_unused)
    }

    /// Refuses an [opaque](crate::DType::Opaque) tensor that is not frozen. No round may begin without this check.
    pub fn check_types(&self, layout: &Layout) -> Result<(), ModelError> {
        let is_wrong = |it: &&Tensor| it.dtype.is_opaque() && self.kind_of(it) != TensorKind::Frozen;
        layout.tensors().iter().find(is_wrong).map_or(Ok(()), |Tensor { name, dtype, .. }| {
            Err(ModelError::MustBeFrozen { name: name.clone(), dtype: file_type(*dtype).to_string() })
        })
    }

    /// Refuses a tie between tensors of different kinds, one of which could change while the other does not.
    pub fn check_ties(&self, layout: &Layout) -> Result<(), ModelError> {
        self.check_moved_ties(layout, |_| true)
    }

    /// Refuses such a tie only if one of its names has moved. Earlier releases signed them, and one that rests does no harm.
    pub fn check_moved_ties(
        &self,
        layout: &Layout,
        has_moved: impl Fn(&str) -> bool,
    ) -> Result<(), ModelError> {
        let tensors = layout.tensors();
        let is_split = |&(copy, source): &(usize, usize)| {
            let (copy, source) = (&tensors[copy], &tensors[source]);
            self.kind_of(copy) != self.kind_of(source) && (has_moved(&copy.name) || has_moved(&source.name))
        };
        match layout.ties().find(is_split) {
            Some((copy, source)) if tensors.iter().any(|tensor| self.is_averaged(tensor)) => {
                Err(ModelError::SplitTie {
                    copy: tensors[copy].name.clone(),
                    original: tensors[source].name.clone(),
                })
            }
            _ => Ok(()),
        }
    }

    pub fn patterns(&self) -> impl Iterator<Item = &str> {
        self.trainable.iter().chain(&self.frozen).chain(&self.local).map(String::as_str)
    }

    /// The layout of an update.
    pub fn averaged_layout(&self, layout: &Layout) -> Layout {
        Layout::new(layout.tensors().iter().filter(|tensor| self.is_averaged(tensor)).cloned().collect())
    }

    /// The view of `model` that an update is for.
    pub fn averaged(&self, model: Model) -> Model {
        model.only(|tensor| self.is_averaged(tensor))
    }

    /// The view of a file with the tensors that a step changes: the averaged and the pooled ones.
    pub fn stepped_header(&self, header: Header) -> Header {
        header.only(|tensor| self.is_stepped(tensor))
    }

    /// The view of `model` that a trainer may change: its averaged and its local tensors.
    pub fn unfrozen(&self, model: Base) -> Base {
        model.only(|tensor| matches!(self.kind_of(tensor), TensorKind::Averaged | TensorKind::Local))
    }

    /// Splits a trainer's change to the [unfrozen](Self::unfrozen) view into the update and the change to the local
    /// tensors, which it returns. The update keeps its memory.
    pub fn take_local(&self, unfrozen: &Layout, update: &mut Update) -> Update {
        let changes = unfrozen.tensors().iter().zip(std::mem::take(update).into_changes());
        let (averaged, local): (Vec<_>, Vec<_>) = changes.partition(|(tensor, _)| self.is_averaged(tensor));
        *update = averaged.into_iter().map(|(_, change)| change).collect();
        local.into_iter().map(|(_, change)| change).collect()
    }

    /// Makes a study's first model, whose file has the averaged tensors last, and sets [`Self::fixed_bytes`]. A site
    /// that has any version then needs only the end of any other. If all or none are averaged, the order stays as it is.
    ///
    /// It also notes in the header which tensors are running statistics, where their names are not enough.
    pub fn arrange_file(&mut self, model: Base) -> Result<Base, BaseError> {
        let averaged = self.averaged_layout(model.layout());
        let model = if averaged.parameters() > 0 { model.with_statistics_noted(&averaged)? } else { model };
        self.reorder(model)
    }

    /// The part of [`Self::arrange_file`] that moves the tensors which no round changes to the front.
    pub fn reorder(&mut self, model: Base) -> Result<Base, BaseError> {
        if model.layout().tensors().iter().all(|tensor| self.is_stepped(tensor)) {
            return Ok(model);
        }
        let changing: usize =
            model.layout().tensors().iter().filter(|it| self.is_stepped(it)).map(Tensor::byte_len).sum();
        let model = if changing > 0 { model.with_last(|tensor| self.is_stepped(tensor))? } else { model };
        self.fixed_bytes = model.file().size() - changing as u64;
        Ok(model)
    }

    /// The same for a model in memory.
    pub fn arrange(&mut self, model: Model) -> Model {
        self.arrange_file(model.into()).and_then(|file| file.in_memory()).expect("memory can be read")
    }

    pub fn is_stepped(&self, tensor: &Tensor) -> bool {
        matches!(self.kind_of(tensor), TensorKind::Averaged | TensorKind::Pooled)
    }

    pub fn is_averaged(&self, tensor: &Tensor) -> bool {
        self.kind_of(tensor) == TensorKind::Averaged
    }
}

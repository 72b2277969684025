//! Which tensors are *buffers*: those that sites measure or keep constant, such as the vectors of spectral normalization or
//! a codebook. They get the plain mean under every server optimizer.
//!
//! Neither a name nor a value shows that, so it is declared: by `save_model`, which has seen the network, or by the study
//! file. The first model's header holds the answer, so the charter signs it. See `journal/bugs/optimizer-spoils-buffers.md`.

use std::collections::BTreeSet;

use crate::layout::BUFFERS_KEY;
use crate::limits::matches;
use crate::statistics::has_telling_name;
use crate::{Base, BaseError, Layout, ModelError, Statistic, Tensor, is_pooled};

/// The key in a file's metadata for a JSON list of the tensors that are known to be trained. Only signing reads it.
const PARAMETERS_KEY: &str = "wardround.parameters";

impl Base {
    /// Notes that the tensors which match these `patterns` are buffers too, and that the rest are trained. The inner error is
    /// a pattern that matches no tensor.
    pub fn with_buffers(self, patterns: &[String]) -> Result<Result<Self, &str>, BaseError> {
        let tensors = self.layout().tensors();
        if let Some(unused) =
            patterns.iter().find(|pattern| !tensors.iter().any(|it| matches(pattern, &it.name)))
        {
            return Ok(Err(unused));
        }
        let is_buffer =
            |it: &&Tensor| it.is_buffer || patterns.iter().any(|pattern| matches(pattern, &it.name));
        let names = Vec::from_iter(tensors.iter().filter(is_buffer).map(|it| &it.name));
        let text = serde_json::to_string(&names).expect("names are text");
        let noted = if patterns.is_empty() { self } else { self.with_metadata(BUFFERS_KEY, text)? };
        noted.without_guessed_statistics().map(Ok)
    }

    /// The floating-point tensors of this view of which neither the file nor the name of a running statistic says whether
    /// they are trained.
    pub fn tensors_of_unknown_role(&self) -> Result<Vec<&Tensor>, BaseError> {
        let parameters = self.noted_parameters()?;
        let is_known =
            |it: &Tensor| it.is_buffer || it.statistic().is_some() || parameters.contains(&it.name);
        Ok(self.layout().real_tensors().filter(|it| !is_known(it)).collect())
    }

    pub(crate) fn noted_parameters(&self) -> Result<BTreeSet<String>, BaseError> {
        let text = self.metadata(PARAMETERS_KEY)?;
        Ok(serde_json::from_str(text.as_deref().unwrap_or("[]"))
            .map_err(|_| ModelError::Names { key: PARAMETERS_KEY })?)
    }
}

impl Layout {
    /// The floating-point tensors that hold any weights, without the copies of tied ones.
    pub fn real_tensors(&self) -> impl Iterator<Item = &Tensor> {
        let is_real = |it: &&Tensor| it.dtype.is_float() && it.elements() > 0 && it.copy_of.is_none();
        self.tensors().iter().filter(is_real).filter(|it| !is_pooled(&it.name))
    }
}

impl Tensor {
    /// Whether its name, or its place in a numbered layer, is like a buffer's. Only a message may use this.
    pub fn looks_like_a_buffer(&self) -> bool {
        let is_numbered = self.name.ends_with(|letter: char| letter.is_ascii_digit());
        let is_weight = has_telling_name(self) || self.name.ends_with("weight_orig") || self.name.len() < 3;
        matches!(self.noted, Some(Statistic::Mean | Statistic::Variance)) || !(is_numbered || is_weight)
    }
}

//! Where everything lies in the body of a round's uploads.
//!
//! A body is the *words* and then the [trailer](crate::Trailer). The words are the rows of the proofs' layout, which ends
//! with any ballot and the size report, and then two rows that nothing commits to: the samples and the metrics. Each row is packed
//! in its own width and begins a new byte. With differential privacy, a row has the words of both [sides](Side), one after
//! the other.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use wardround_encoding::estimate::{step_bytes, usual_plan};
use wardround_encoding::{Encoding, EncodingError, NoisedEncoding, SAMPLE_WIDTH, width_of};
use wardround_identity::{Digest, Name};
use wardround_model::noised_encoding;
use wardround_plan::{Plan, Terms, Weights};
use wardround_proofs::{Layout, Limits, Rotation, Row, Rows, Side, Statement, Stopped};
use wardround_secagg::{Masker, RingIndex};
use wardround_words::{Width, Words, add_packed, read_narrow};
use zeroize::Zeroize;

use crate::trailer::trailer_bytes;
use crate::{Charter, Context, Dealing, Obligation, Upload, UploadSize};

/// The width of the metrics' words.
const METRIC_WIDTH: Width = Width::new(32).unwrap();

/// The format of one round's uploads. Sites and nodes each derive it from the [`Context`].
#[derive(Clone, Debug)]
pub struct UploadFormat {
    encoder: Encoder,
    /// The side of a noised round that is opened.
    side: Option<Side>,
    /// It says who may vote, and is kept only if sites do.
    charter: Option<Arc<Charter>>,
    parameters: usize,
    samples: usize,
    metrics: usize,
    /// The offset of each row, and then the end of the last.
    offsets: Vec<u64>,
}

/// How a round's updates become integers.
#[derive(Clone, Debug)]
pub enum Encoder {
    Planned(Encoding),
    /// For a study with differential privacy. Its uploads have no size report, samples or metrics.
    Noised(NoisedEncoding, Rotation),
}

/// One row of an upload's words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WordRow {
    pub width: Width,
    /// The number of words.
    pub len: usize,
    /// Where the row lies in the body.
    pub bytes: Range<u64>,
}

/// Why a context has no format. Every cause is public.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum FormatError {
    #[error(transparent)]
    Encoding(#[from] EncodingError),
    #[error(
        "a round must have a rotation if the study adds noise, and only then; tell the coordinator's operator"
    )]
    Rotation,
}

impl Context {
    /// The format of this round's uploads. `layout` is that of the whole model.
    pub fn format(
        &self,
        layout: &wardround_model::Layout,
        charter: &Charter,
    ) -> Result<UploadFormat, FormatError> {
        let terms = if self.is_scoring { charter.scoring_terms() } else { charter.terms(layout) };
        UploadFormat::new(&terms, charter, &self.plan, self.weights, self.rotation)
    }
}

impl Charter {
    /// The format of a usual round among so many sites of equal weight, for estimates of size.
    pub fn usual_format(
        &self,
        layout: &wardround_model::Layout,
        sites: u32,
    ) -> Result<UploadFormat, FormatError> {
        let (terms, weights) = (self.terms(layout), Weights { sites, total: sites.into(), heaviest: 1 });
        UploadFormat::new(&terms, self, &usual_plan(&terms), weights, self.privacy.map(|_| Digest::of(&[])))
    }

    /// About the lengths of a step and of an upload's body, once the study has learned the size of its steps.
    pub fn settled_bytes(&self, layout: &wardround_model::Layout) -> Option<(u64, u64)> {
        let format = self.usual_format(layout, self.least_quorum).ok().filter(|_| self.privacy.is_none())?;
        let terms = self.terms(layout);
        let value_bytes =
            self.model_bytes.saturating_sub(self.tensors.fixed_bytes) as usize / layout.parameters().max(1);
        Some((step_bytes(&terms, value_bytes.clamp(1, 8)) as u64, format.body_bytes(1)))
    }

    /// About the length of an upload's body, for a site that has not been told a round's format yet.
    pub fn likely_upload_bytes(&self, layout: &wardround_model::Layout) -> u64 {
        self.usual_format(layout, self.least_quorum).map_or(self.model_bytes, |format| format.body_bytes(1))
    }
}

impl UploadFormat {
    fn new(
        terms: &Terms,
        charter: &Charter,
        plan: &Plan,
        weights: Weights,
        rotation: Option<Digest>,
    ) -> Result<Self, FormatError> {
        let noised = charter.privacy.map(|privacy| noised_encoding(&privacy, terms)).transpose()?;
        let (encoder, samples, metrics) = match (noised, rotation) {
            (Some(noised), Some(seed)) => (Encoder::Noised(noised, Rotation::new(*seed.as_bytes())), 0, 0),
            (None, None) => {
                let encoding = Encoding::new(terms, plan, weights)?;
                let samples = encoding.samples();
                (Encoder::Planned(encoding), samples, charter.metric_words())
            }
            _ => return Err(FormatError::Rotation),
        };
        let parameters = terms.tensors.iter().map(|tensor| tensor.len).sum();
        let mut format = UploadFormat {
            encoder,
            side: None,
            charter: charter.best.as_ref().map(|_| charter.clone().into()),
            parameters,
            samples,
            metrics,
            offsets: vec![0],
        };
        for row in 0..=format.metrics_row() {
            let (width, len) = format.shape(row);
            format.offsets.push(format.offsets[row] + width.bytes(len) as u64);
        }
        Ok(format)
    }

    /// The format of a round that opens this side.
    pub fn on(self, side: Option<Side>) -> Self {
        Self { side, ..self }
    }

    /// Whether the round is noised, and this format is from before its seal. It then cannot [read a sum](Self::integers).
    pub fn lacks_side(&self) -> bool {
        self.planned().is_none() && self.side.is_none()
    }

    pub fn encoder(&self) -> &Encoder {
        &self.encoder
    }

    /// The encoding, unless the study adds noise.
    pub fn planned(&self) -> Option<&Encoding> {
        match &self.encoder {
            Encoder::Planned(encoding) => Some(encoding),
            Encoder::Noised(..) => None,
        }
    }

    /// The rows that sites commit to.
    pub fn layout(&self) -> &Layout {
        match &self.encoder {
            Encoder::Planned(encoding) => encoding.layout(),
            Encoder::Noised(encoding, _) => encoding.layout(),
        }
    }

    /// The number of [strips](wardround_encoding::Mean) in the mean of these uploads.
    pub fn strips(&self) -> usize {
        self.planned().map_or(self.layout().value_rows().end, Encoding::strips)
    }

    /// Cuts `strips` into consecutive ranges of about so many values.
    pub fn split_strips(&self, strips: Range<usize>, about_values: usize) -> Vec<Range<usize>> {
        if let Some(encoding) = self.planned() {
            return encoding.split_strips(strips, about_values);
        }
        let count = about_values.div_ceil(self.layout().columns());
        strips.clone().step_by(count).map(|first| first..strips.end.min(first + count)).collect()
    }

    /// Cuts all strips into at most `count` ranges with about equally many values. No two share a band of ring rows, since each
    /// would have to unmask and check all of it.
    pub fn share_strips(&self, count: usize) -> Vec<Range<usize>> {
        let (end, layout) = (self.strips(), self.layout());
        let parts_bands = |&strip: &usize| {
            let Some(encoding) = self.planned().filter(|_| layout.has_ring_rows()) else { return true };
            let [before, after] = [strip - 1, strip].map(|it| encoding.rows_of(it..it + 1)[0].clone());
            after.is_empty() || layout.whole_bands(before).end <= layout.whole_bands(after).start
        };
        let even = self.split_strips(0..end, self.parameters.div_ceil(count).max(1));
        let nearest = |even: &Range<usize>| {
            let outwards = (0..end).flat_map(|by| [even.end.saturating_sub(by), even.end + by]);
            outwards.filter(|strip| (1..end).contains(strip)).find(parts_bands)
        };
        let inner = even[..even.len().min(count).saturating_sub(1)].iter().filter_map(nearest);
        let mut cuts = Vec::from_iter(inner.collect::<BTreeSet<_>>());
        cuts.push(end);
        [0].iter().chain(&cuts).zip(&cuts).map(|(&start, &end)| start..end).collect()
    }

    /// What a site that dealt this weight must prove.
    pub fn statement(&self, weight: u32) -> Statement {
        match &self.encoder {
            Encoder::Planned(encoding) => encoding.statement(weight),
            Encoder::Noised(encoding, _) => encoding.statement().clone(),
        }
    }

    /// What this very site must prove. It differs from [`Self::statement`] if the site may not vote: its ballot must be zeros.
    pub fn statement_of(&self, site: &Name, weight: u32) -> Statement {
        let statement = self.statement(weight);
        if self.ballot_row().is_none() || self.charter.as_ref().is_some_and(|it| it.may_vote(site)) {
            return statement;
        }
        let mut limits = statement.limits().clone();
        if let Limits::Reported { further, .. } = &mut limits {
            *further.last_mut().expect("the ballot is the last part") = 0;
        }
        Statement::new(self.layout(), limits).expect("only a limit was lowered")
    }

    pub fn ballot_row(&self) -> Option<usize> {
        self.planned()?.ballot_row()
    }

    /// The rows that are in no strip of the mean: any ballot, the size report, the samples and the metrics.
    pub fn last_rows(&self) -> Range<usize> {
        self.ballot_row().unwrap_or(self.layout().value_rows().end)..self.rows().end
    }

    /// The indices of all rows, with the samples and the metrics.
    pub fn rows(&self) -> Range<usize> {
        0..self.metrics_row() + 1
    }

    pub fn samples_row(&self) -> usize {
        self.layout().row_count()
    }

    pub fn metrics_row(&self) -> usize {
        self.samples_row() + 1
    }

    /// # Panics
    /// If there is no such row.
    pub fn row(&self, index: usize) -> WordRow {
        let (width, len) = self.shape(index);
        WordRow { width, len, bytes: self.bytes_of(index..index + 1) }
    }

    /// Where these rows lie in the body.
    pub fn bytes_of(&self, rows: Range<usize>) -> Range<u64> {
        self.offsets[rows.start]..self.offsets[rows.end]
    }

    /// The rows that hold these bytes of the words.
    pub fn rows_with(&self, bytes: Range<u64>) -> Range<usize> {
        let after_first = self.offsets.partition_point(|&offset| offset <= bytes.start);
        after_first - 1..self.offsets.partition_point(|&offset| offset < bytes.end)
    }

    /// The length of all rows, which is what [`Upload::hash`](crate::Upload::hash) covers.
    pub fn word_bytes(&self) -> u64 {
        self.bytes_of(self.rows()).end
    }

    /// What the status says of these uploads.
    pub fn size(&self) -> UploadSize {
        UploadSize { bytes: self.word_bytes(), parameters: self.parameters as u64 }
    }

    /// The length of a site's commitments, which is the same for every weight.
    pub fn commitment_bytes(&self) -> u64 {
        self.statement(1).commitment_bytes() as u64
    }

    /// The length of the trailer of a site that dealt this weight.
    pub fn trailer_bytes(&self, weight: u32) -> u64 {
        trailer_bytes(&self.statement(weight)) as u64
    }

    /// The length of that site's whole body.
    pub fn body_bytes(&self, weight: u32) -> u64 {
        self.word_bytes() + self.trailer_bytes(weight)
    }

    /// The length of this very site's whole body.
    pub fn body_bytes_of(&self, site: &Name, weight: u32) -> u64 {
        self.word_bytes() + trailer_bytes(&self.statement_of(site, weight)) as u64
    }

    /// What the site at `ring_index`, which signed `dealing`, must prove of this upload.
    pub fn obligation(&self, upload: &Upload, ring_index: RingIndex, dealing: &Dealing) -> Obligation {
        let statement = self.statement_of(&upload.site, dealing.weight);
        Obligation { upload: upload.clone(), ring_index, pledge: dealing.noise, statement }
    }

    /// Cuts `rows` into consecutive ranges. Each is the shortest that has `about_bytes`, and the last takes what is left.
    pub fn split(&self, rows: Range<usize>, about_bytes: u64) -> Vec<Range<usize>> {
        let (mut ranges, mut start) = (Vec::new(), rows.start);
        for end in rows.start + 1..=rows.end {
            if end == rows.end || self.offsets[end] - self.offsets[start] >= about_bytes {
                ranges.push(start..end);
                start = end;
            }
        }
        ranges
    }

    /// Reads one row from its bytes. The bits after its last word are ignored, so any body of the right length can be added.
    ///
    /// # Panics
    /// If `bytes` are not as long as the row.
    pub fn words(&self, row: usize, bytes: &[u8]) -> Words {
        let (width, len) = self.shape(row);
        words_of(width, len, bytes)
    }

    /// Adds `other` to `sum`, word by word.
    ///
    /// # Panics
    /// Unless both are as long as these rows.
    pub fn add(&self, rows: Range<usize>, sum: &mut [u8], other: &[u8]) {
        assert_eq!(sum.len(), other.len(), "the two are equally long");
        self.assert_fits(&rows, sum);
        for row in rows.clone() {
            let ((width, len), within) = (self.shape(row), self.within(&rows, row));
            add_packed(width, len, &mut sum[within.clone()], &other[within]);
        }
    }

    /// Applies a site's masks to the bytes of these rows, or takes the opened ones off a sum.
    ///
    /// # Panics
    /// Unless `bytes` are as long as these rows.
    pub fn mask(&self, masker: &Masker, rows: Range<usize>, bytes: &mut [u8]) {
        self.change(rows, bytes, |row, _, words| masker.apply(row, words));
    }

    /// The bytes of these rows as signed integers, for checking a sum. It stops at any other row.
    /// With noise, they are those of the side that is opened.
    ///
    /// # Panics
    /// Unless `bytes` are as long as these rows.
    pub fn integers<'a>(&'a self, rows: Range<usize>, bytes: &'a [u8]) -> impl Rows + use<'a> {
        self.assert_fits(&rows, bytes);
        Integers { format: self, rows, bytes }
    }

    fn change(&self, rows: Range<usize>, bytes: &mut [u8], edit: impl Fn(usize, Range<usize>, &mut Words)) {
        self.assert_fits(&rows, bytes);
        for row in rows.clone() {
            let within = self.within(&rows, row);
            let mut words = self.words(row, &bytes[within.clone()]);
            edit(row, within.clone(), &mut words);
            bytes[within].copy_from_slice(words.as_bytes());
        }
    }

    /// Where one of `rows` lies in their bytes.
    fn within(&self, rows: &Range<usize>, row: usize) -> Range<usize> {
        let first = self.offsets[rows.start];
        (self.offsets[row] - first) as usize..(self.offsets[row + 1] - first) as usize
    }

    fn assert_fits(&self, rows: &Range<usize>, bytes: &[u8]) {
        let Range { start, end } = self.bytes_of(rows.clone());
        assert_eq!(bytes.len() as u64, end - start, "the bytes are those of the rows {rows:?}");
    }

    fn shape(&self, row: usize) -> (Width, usize) {
        if row == self.samples_row() {
            (SAMPLE_WIDTH, self.samples)
        } else if row == self.metrics_row() {
            (METRIC_WIDTH, self.metrics)
        } else {
            let row = self.layout().row(row);
            (width_of(&row), words_in_row(&row, self.planned().is_none()))
        }
    }
}

/// The bytes of some rows, read as signed integers.
struct Integers<'a> {
    format: &'a UploadFormat,
    rows: Range<usize>,
    bytes: &'a [u8],
}

impl Integers<'_> {
    fn bytes_of(&self, row: &Row) -> Result<&[u8], Stopped> {
        if !self.rows.contains(&row.index) || self.format.lacks_side() {
            return Err(Stopped);
        }
        Ok(&self.bytes[self.format.within(&self.rows, row.index)])
    }
}

impl Rows for Integers<'_> {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        let first = self.format.side.map_or(0, |side| side.words(row.len).start);
        self.format.words(row.index, self.bytes_of(row)?).read_signed(first, values);
        Ok(())
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        let Some(side) = self.format.side else {
            return self.bytes_of(row).map(|bytes| read_narrow(width_of(row), bytes, values));
        };
        let mut both_sides = vec![0; words_in_row(row, true)];
        read_narrow(width_of(row), self.bytes_of(row)?, &mut both_sides);
        values.copy_from_slice(&both_sides[side.words(row.len)]);
        Ok(())
    }
}

/// How many words a committed row has in a body.
pub(crate) fn words_in_row(row: &Row, is_noised: bool) -> usize {
    if is_noised { Side::BOTH.len() * row.len } else { row.len }
}

/// The row that carries these words of a site's metrics.
pub fn metric_row(words: &[u32]) -> Words {
    let mut values = Vec::from_iter(words.iter().map(|&word| i64::from(word)));
    let row = Words::from_signed(METRIC_WIDTH, &values);
    values.zeroize();
    row
}

/// The inverse of [`metric_row`].
pub fn metric_words(row: &Words) -> Vec<u32> {
    row.to_signed().into_iter().map(|word| word as u32).collect()
}

/// Reads a row's bytes, whatever the bits after its last word are.
pub(crate) fn words_of(width: Width, len: usize, bytes: &[u8]) -> Words {
    Words::from_bytes(width, len, bytes).unwrap_or_else(|_| {
        let (mut bytes, spare_bits) = (bytes.to_vec(), 8 * width.bytes(len) - len * width.bits());
        if let Some(last) = bytes.last_mut() {
            *last &= u8::MAX >> spare_bits;
        }
        Words::from_bytes(width, len, &bytes).expect("the bytes are as long as the row")
    })
}

//! Looks under the masks of an upload, with secrets that it takes from the site.

use wardround_protocol::{Encoder, Placement, Trailer, UploadFormat};
use wardround_secagg::Secrets;
use wardround_words::Words;

use super::{Formed, Play};

impl Play {
    pub fn format(&self, formed: &Formed) -> UploadFormat {
        formed.context.format(self.model.layout(), &self.invitation.charter.body).unwrap()
    }

    /// The rows of a site's upload, as they were sent.
    pub fn rows(&self, format: &UploadFormat, site: usize) -> Vec<Words> {
        let words = self.sent.uploads[&site].words.as_ref().unwrap();
        assert_eq!(words.len() as u64, format.word_bytes());
        rows_of(format, words)
    }

    /// The same, less the site's own masks and those that it shares with the sites that are `gone`.
    pub fn unmasked_rows(&self, formed: &Formed, site: usize, gone: impl Fn(usize) -> bool) -> Vec<Words> {
        let words = self.sent.uploads[&site].words.as_ref().unwrap();
        self.unmask(formed, site, self.stored[site].secrets().unwrap(), words, gone)
    }

    /// The same for a site that the play does not run.
    pub fn unmask(
        &self,
        formed: &Formed,
        site: usize,
        secrets: &Secrets,
        body: &[u8],
        gone: impl Fn(usize) -> bool,
    ) -> Vec<Words> {
        let (Placement { context, own, neighbours }, format) =
            (self.placement(formed, site), self.format(formed));
        let gone = neighbours.iter().filter(|other| gone(self.site_at(formed, other.ring_index)));
        let gone = Vec::from_iter(gone.map(|it| (it.ring_index, it.end().key)));
        let masks = secrets.masks(context.digest().as_bytes(), own.ring_index, &gone).unwrap();
        let (masker, mut rows) = (masks.masker(format.layout()), rows_of(&format, body));
        for (index, row) in rows.iter_mut().enumerate() {
            let mut mask = Words::zeros(row.width(), row.len());
            masker.apply(index, &mut mask);
            row.subtract(&mask);
        }
        rows
    }

    /// What the unmasked rows of a noised round stand for, in clips and before the rotation.
    pub fn in_clips(&self, formed: &Formed, rows: &[Words]) -> Vec<f64> {
        let steps = plus_side(rows).into_iter();
        let mut values = Vec::from_iter(steps.map(|steps| steps as f64 / self.privacy().scale()));
        let Encoder::Noised(_, rotation) = self.format(formed).encoder().clone() else {
            panic!("it has no noise")
        };
        rotation.undo(&mut values);
        values
    }

    /// The site's trailer as a node reads it, which checks its length and its signature.
    pub fn trailer(&self, formed: &Formed, site: usize) -> Trailer {
        let (outgoing, dealing) = (&self.sent.uploads[&site], &self.sent.deals[&site].dealing.body);
        let owed =
            self.format(formed).obligation(&outgoing.upload.body, self.ring_index_of(formed, site), dealing);
        owed.read(outgoing.trailer.clone().unwrap(), &self.kits[site].key.public()).unwrap()
    }
}

fn rows_of(format: &UploadFormat, body: &[u8]) -> Vec<Words> {
    let read = |row| {
        let bytes = format.row(row).bytes;
        format.words(row, &body[bytes.start as usize..bytes.end as usize])
    };
    format.rows().map(read).collect()
}

/// Adds uploads up row by row.
pub fn add_up(uploads: impl IntoIterator<Item = Vec<Words>>) -> Vec<Words> {
    let add = |mut sum: Vec<Words>, rows: Vec<Words>| {
        sum.iter_mut().zip(&rows).for_each(|(sum, row)| sum.add(row));
        sum
    };
    uploads.into_iter().reduce(add).unwrap()
}

/// The plus side of the rows of a noised upload.
pub fn plus_side(rows: &[Words]) -> Vec<i64> {
    rows.iter().flat_map(|row| row.to_signed().into_iter().take(row.len() / 2)).collect()
}

/// The first so many words of these rows.
pub fn first_values(rows: &[Words], count: usize) -> Vec<i64> {
    rows.iter().flat_map(Words::to_signed).take(count).collect()
}

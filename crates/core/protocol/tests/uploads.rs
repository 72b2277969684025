//! The body of an upload: its rows, its trailer, and evidence about one row.

use std::ops::Range;

use bytes::Bytes;
use rand::prelude::*;
use wardround_identity::{Digest, SigningKey, Time, codec};
use wardround_model::{DType, Evaluation, Model, Tensor};
use wardround_plan::{Plan, Weights};
use wardround_proofs::{Prover, Rows, Stopped};
use wardround_protocol::*;
use wardround_secagg::{Masks, Ring, RingIndex, Secrets};

const STUDY: &str = "name = 'sepsis'\nmodel = 'first.safetensors'\nrounds = 1\ninvite = 3\nquorum = 3\n\
                     expected_training_s = 60\nmax_abs_update = 1.0\nmax_samples = 1000\n";
const PRIVACY: &str =
    "running_variances = []\n[privacy]\nunit = 'hospital'\nepsilon = 8.0\ndelta = 1e-6\nclip = 0.1\n";

#[test]
fn rows_lie_end_to_end_and_the_size_report_the_marks_and_the_metrics_are_last() {
    let format = planned();
    let rows = Vec::from_iter(format.rows().map(|row| format.row(row)));
    let mut end = 0;
    for row in &rows {
        assert_eq!(row.bytes, end..end + (row.len * row.width.bits()).div_ceil(8) as u64);
        end = row.bytes.end;
    }
    assert_eq!(end, format.word_bytes());
    let last = Vec::from_iter(rows[rows.len() - 3..].iter().map(|row| (row.width.bits(), row.len)));
    assert_eq!(last, [(32, 96), (64, 2), (32, Evaluation::WORDS)]);
}

#[test]
fn an_inquest_finds_each_row_from_the_layout_alone() {
    for (format, side) in [(planned(), None), (noised(), Some(wardround_secagg::Side::Minus))] {
        let (digest, layout) = (Default::default(), *format.layout().digest());
        for row in 0..format.layout().row_count() {
            let question =
                Question { study: digest, round: 1, context: digest, layout, row: row as u32, side };
            assert_eq!(question.bytes_in(format.layout()), format.row(row).bytes);
        }
    }
}

#[test]
fn a_round_has_a_rotation_only_with_noise_and_then_no_report_marks_or_metrics() {
    let format = noised();
    assert_eq!(format.layout().report_row(), None);
    assert_eq!(format.bytes_of(format.layout().value_rows()), 0..format.word_bytes());
    assert_eq!(format_of(PRIVACY, |_| ()).unwrap_err(), FormatError::Rotation);
    assert_eq!(format_of("", |it| it.rotation = Some(Digest::default())).unwrap_err(), FormatError::Rotation);
}

#[test]
fn any_bytes_add_up_word_by_word_whatever_their_padding_and_however_the_rows_are_split() {
    let (format, rng) = (noised().on(Some(wardround_secagg::Side::Minus)), &mut StdRng::seed_from_u64(1));
    assert!(
        format.rows().map(|row| format.row(row)).any(|row| row.len * row.width.bits() % 8 != 0),
        "a row has padding"
    );
    let (one, other) = (random_words(&format, rng), vec![0xff; format.word_bytes() as usize]);
    for about_bytes in [0, 1, 2000, u64::MAX] {
        let (mut sum, ranges) = (one.clone(), format.split(format.rows(), about_bytes));
        assert!(ranges.iter().cloned().flatten().eq(format.rows()));
        for rows in ranges {
            let bytes = indices(format.bytes_of(rows.clone()));
            format.add(rows, &mut sum[bytes.clone()], &other[bytes]);
        }
        for row in format.layout().rows() {
            let [before, after] = [&one, &sum].map(|bytes| {
                let mut values = vec![0; row.len];
                format.integers(format.rows(), bytes).read(&row, &mut values).unwrap();
                values
            });
            assert!(before.iter().map(|value| row.signed((value - 1).cast_unsigned())).eq(after));
        }
    }
}

#[test]
fn masks_cover_every_row_and_ranges_of_rows_are_masked_as_the_whole_is() {
    let format = planned();
    let (masker, mut whole) = (masks().masker(format.layout()), vec![0; format.word_bytes() as usize]);
    format.mask(&masker, format.rows(), &mut whole);
    for row in format.rows() {
        let (expected, rows) = (&whole[indices(format.row(row).bytes)], row..row + 1);
        let mut alone = vec![0; expected.len()];
        format.mask(&masker, rows.clone(), &mut alone);
        assert_eq!(alone, expected);
        assert!(format.words(row, &alone).to_signed().iter().all(|&word| word != 0));
        if row != 0 {
            assert_eq!(format.integers(rows, &alone).read(&format.layout().row(0), &mut []), Err(Stopped));
        }
    }
}

#[test]
fn metrics_keep_all_their_bits() {
    let words = [0, 1, 1 << 31, u32::MAX];
    assert_eq!(metric_words(&metric_row(&words)), words);
}

#[test]
fn a_trailer_is_read_back_and_verifies_and_a_relay_can_change_no_byte_of_it() {
    let (obligation, trailer) = proven();
    let (bytes, signer) = (trailer.to_bytes(), &key().public());
    assert_eq!(bytes.len() as u64, planned().trailer_bytes(100));
    assert_eq!(obligation.read(bytes.clone(), signer), Ok(trailer.clone()));
    assert!(trailer.verify().is_ok() && trailer.signed.body.is_for(&obligation.upload));
    let commitments = trailer.commitments.len();
    for index in [0, commitments - 1, commitments, bytes.len() - 65, bytes.len() - 64, bytes.len() - 1] {
        assert_eq!(obligation.read(flipped(&bytes, index), signer), Err(Refusal::BadSignature));
    }
    for wrong in [bytes.slice(1..), [&bytes[..], &[0]].concat().into(), Bytes::new()] {
        assert_eq!(obligation.read(wrong, signer), Err(Refusal::WrongSize));
    }
}

#[test]
fn a_trailer_is_signed_for_one_upload_ring_index_pledge_and_statement() {
    let (obligation, trailer) = proven();
    let edits: [fn(&mut Obligation); 8] = [
        |it| it.upload.study = Digest::of(b"other"),
        |it| it.upload.round += 1,
        |it| it.upload.site = "other".parse().unwrap(),
        |it| it.upload.context = Digest::of(b"other"),
        |it| it.upload.hash = Digest::of(b"other"),
        |it| it.ring_index = RingIndex(1),
        |it| it.pledge = Some(codec::decode(&[0; 32]).unwrap()),
        |it| it.statement = planned().statement(99),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut other = obligation.clone();
        edit(&mut other);
        assert_eq!(
            other.read(trailer.to_bytes(), &key().public()),
            Err(Refusal::BadSignature),
            "edit {index}"
        );
    }
}

#[test]
fn nobody_can_make_an_honest_trailer_into_evidence_of_a_false_proof() {
    let (_, honest) = proven();
    assert_eq!(codec::decode(&codec::encode(&honest)), Ok(honest.clone()));
    assert!(honest.is_signed_by(&key().public()));
    let edits: [fn(&mut Trailer); 4] = [
        |it| it.proof = flipped(&it.proof, 40),
        |it| it.commitments = flipped(&it.commitments, 1),
        |it| it.statement = planned().statement(99),
        |it| it.signed.body.ring_index = RingIndex(1),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut framed = honest.clone();
        edit(&mut framed);
        assert!(framed.verify().is_err() && !framed.is_signed_by(&key().public()), "edit {index}");
    }
}

#[test]
fn a_slice_shows_its_own_bytes_and_no_others() {
    let all = Vec::from_iter((0..10_000u32).map(|index| (index * index % 251) as u8));
    let hash = Digest::of(&all);
    for range in [0..1, 0..10_000, 1000..1024, 1023..1025, 3000..7000, 9999..10_000] {
        let slice = Slice::of(&all, range.clone());
        assert_eq!(slice.open(&hash, range.clone()).unwrap(), all[indices(range.clone())]);
        assert_eq!(slice.open(&Digest::of(&all[1..]), range.clone()), None);
        assert_eq!(slice.open(&hash, range.start..10_001), None);
        // Only the length of the whole, which heads a slice, is not always authenticated.
        let bytes: Bytes = codec::decode(&codec::encode(&slice)).unwrap();
        let longer = Bytes::from([&bytes[..], &[0]].concat());
        for wrong in (8..bytes.len()).step_by(61).map(|index| flipped(&bytes, index)).chain([longer]) {
            assert_eq!(as_slice(wrong).open(&hash, range.clone()), None);
        }
        for index in 0..8 {
            let opened = as_slice(flipped(&bytes, index)).open(&hash, range.clone());
            assert!(opened.is_none_or(|it| it == all[indices(range.clone())]));
        }
    }
    assert_eq!(Slice::of(&all, 0..10).open(&hash, 2048..2058), None);
}

fn planned() -> UploadFormat {
    format_of("", |_| ()).unwrap()
}

fn noised() -> UploadFormat {
    format_of(PRIVACY, |context| context.rotation = Some(Digest::default())).unwrap()
}

fn format_of(tables: &str, edit: impl Fn(&mut Context)) -> Result<UploadFormat, FormatError> {
    let tensors = [Tensor::new("a", [1000], DType::F32), Tensor::new("b", [3], DType::F32)];
    let model = Model::from_tensors(tensors.map(|it| (it.clone(), vec![0; it.byte_len()]))).unwrap();
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("first.safetensors"), model.bytes()).unwrap();
    std::fs::write(folder.path().join("study.toml"), format!("{STUDY}{tables}")).unwrap();
    let charter =
        StudyFile::load(&folder.path().join("study.toml")).unwrap().define(Time(0)).unwrap().charter;
    let mut context = Context {
        study: charter.digest(),
        round: 1,
        invitation: Digest::default(),
        committee: Digest::default(),
        cohort: wardround_merkle::Hash::of_leaf(b"cohort"),
        ring: Ring::complete(3),
        quorum: 3,
        weights: Weights::of([100; 3]),
        plan: Plan::default(),
        rotation: None,
        is_scoring: false,
    };
    edit(&mut context);
    context.format(model.layout(), &charter)
}

fn key() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

fn masks() -> Masks {
    let neighbour = (RingIndex(1), Secrets::from_seed([2; 32]).mask_key());
    Secrets::from_seed([1; 32]).masks(Digest::default().as_bytes(), RingIndex(0), &[neighbour]).unwrap()
}

/// A site of weight 100 proves an update of zeros.
fn proven() -> (Obligation, Trailer) {
    let (statement, rng, none) = (planned().statement(100), &mut StdRng::seed_from_u64(1), Digest::default());
    let zeros = vec![0; statement.layout().values() as usize];
    let proven = Prover::prepare(&statement, rng).prove(&masks().seeds(), Some(0), &zeros, rng).unwrap();
    let upload = Upload { study: none, round: 1, site: "site".parse().unwrap(), context: none, hash: none };
    let obligation = Obligation { upload, ring_index: RingIndex(0), pledge: None, statement };
    let trailer = obligation.sign(proven, &key());
    (obligation, trailer)
}

fn random_words(format: &UploadFormat, rng: &mut StdRng) -> Vec<u8> {
    (0..format.word_bytes()).map(|_| rng.random()).collect()
}

fn flipped(bytes: &[u8], index: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    bytes[index] ^= 1;
    bytes.into()
}

fn as_slice(bytes: Bytes) -> Slice {
    codec::decode(&codec::encode(&bytes)).unwrap()
}

fn indices(range: Range<u64>) -> Range<usize> {
    range.start as usize..range.end as usize
}

#[test]
fn a_slice_is_the_one_that_the_library_cuts() {
    use std::io::{Cursor, Read};

    let edges = [0, 1, 1023, 1024, 1025, 2048, 3000, 4096, 7168, 300_000];
    for len in edges {
        let all = Vec::from_iter((0..len).map(|index| (index % 251) as u8));
        let (tree, _) = bao::encode::outboard(&all);
        for (start, len) in edges.into_iter().flat_map(|start| edges.map(|len| (start, len))) {
            let (mut theirs, [bytes, tree]) = (Vec::new(), [&all, &tree].map(Cursor::new));
            bao::encode::SliceExtractor::new_outboard(bytes, tree, start, len)
                .read_to_end(&mut theirs)
                .unwrap();
            assert!(Slice::of(&all, start..start + len) == as_slice(theirs.into()), "{start}, {len}");
        }
    }
}

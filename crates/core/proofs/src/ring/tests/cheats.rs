//! Provers that depart from the protocol.

use crate::parts::{ITEM_BYTES, Scalar};
use crate::{self as proofs, FalseProof, Proven};

use super::cheat::{Entry, Lie, forge, scalar};
use super::round::*;
use crate::bands::{COLUMNS, LANES, STEPS, TILE};
use crate::ring::*;

/// Six bands, so that there is one fold across them. The first two tiles are full.
fn six_bands() -> Statement {
    let pieces = [vec![Piece { values: 2 * TILE as u32, weight: 9 }], short_pieces(6)].concat();
    public(&Layout::new(&pieces, 8, 8).unwrap(), 1 << 40)
}

fn one_band() -> Statement {
    public(&Layout::new(&[Piece { values: TILE as u32, weight: 2 }], 8, 8).unwrap(), 1 << 40)
}

fn entries(all: &[(usize, usize, usize, usize, i128)]) -> Vec<Entry> {
    all.iter()
        .map(|&(band, block, line, column, value)| Entry { band, block, line, column, value: scalar(value) })
        .collect()
}

/// Values that meet each other in each of the folds.
fn in_six_bands() -> Vec<Entry> {
    entries(&[
        (0, 0, 0, 3, 100),
        (0, 0, 31, 3, -128),
        (0, 1, 0, 3, 7),
        (0, 9, 0, 3, -1),
        (4, 9, 0, 3, 55),
        (5, 0, 0, 511, 2),
    ])
}

fn in_one_band() -> Vec<Entry> {
    entries(&[(0, 0, 0, 3, 100), (0, 0, 31, 3, -128)])
}

fn verdict(statement: &Statement, proven: &Proven) -> Result<(), FalseProof> {
    upload(statement, 0, proven).verify().map(drop)
}

fn assert_refused(statement: &Statement, entries: &[Entry], lies: impl IntoIterator<Item = Lie>) {
    for lie in lies {
        assert_eq!(
            verdict(statement, &forge(statement, entries, lie, 1).0),
            Err(FalseProof::DoesNotHold),
            "{lie:?}"
        );
    }
}

#[test]
fn the_plain_prover_passes_when_it_is_honest_and_commits_as_the_real_one_does() {
    for (statement, entries) in [(six_bands(), in_six_bands()), (one_band(), in_one_band())] {
        let (plain, _) = forge(&statement, &entries, Lie::None, 1);
        assert_eq!(verdict(&statement, &plain), Ok(()));
        let mut values = vec![0; statement.layout().values() as usize];
        for entry in entries {
            let first = statement.layout().tiles(entry.band)[entry.block].first as usize;
            values[first + COLUMNS * entry.line + entry.column] =
                (-128..128).find(|&it| scalar(it.into()) == entry.value).unwrap();
        }
        let rows = ..statement.commitment_bytes() - ITEM_BYTES;
        assert_eq!(prove(&statement, 0, &values).unwrap().commitments[rows], plain.commitments[rows]);
    }
}

#[test]
fn an_understated_share_is_refused_however_far_the_lie_is_carried() {
    assert_refused(&six_bands(), &in_six_bands(), (0..=4).map(|folds| Lie::Share { folds }));
}

#[test]
fn a_false_product_is_refused_in_every_fold() {
    assert_refused(&six_bands(), &in_six_bands(), (0..4).map(|fold| Lie::Product { fold }));
}

#[test]
fn a_lie_in_any_other_message_is_refused() {
    use Lie::*;
    let lies =
        [Squares, MixesCommitted, MixesProven, Y, Padding, W, U, ZeroProjection, Quotient, MixtureNorm];
    assert_refused(&one_band(), &in_one_band(), lies);
}

#[test]
fn squares_beyond_what_the_values_bits_allow_are_refused_even_within_the_limit() {
    // The key's width counts on this. The squares of this layout may add up to 2^28.
    assert_eq!(
        verdict(&one_band(), &forge(&one_band(), &entries(&[(0, 0, 0, 0, 1 << 14)]), Lie::None, 1).0),
        Ok(())
    );
    assert_refused(&one_band(), &entries(&[(0, 0, 0, 0, 1 << 14), (0, 0, 0, 1, 1)]), [Lie::None]);
    // An empty tile has no weight, so nothing else bounds it.
    assert_refused(&one_band(), &entries(&[(0, 63, 0, 0, (1 << 14) + 1)]), [Lie::None]);
}

#[test]
fn fractions_are_refused_even_when_their_mixture_and_their_norm_are_small_integers() {
    // A half in every step of one row. Its mixture is whole if the row's challenge has an even sum.
    let half = Scalar::from(2u8).invert();
    let halves = Vec::from_iter((0..STEPS).map(|step| Entry {
        band: 0,
        block: 0,
        line: 5,
        column: LANES * step,
        value: half,
    }));
    let statement = one_band();
    for lie in [Lie::None, Lie::ZeroProjection] {
        let (proven, _) = (0..20)
            .map(|seed| forge(&statement, &halves, lie, seed))
            .find(|(_, is_small)| *is_small)
            .unwrap();
        assert_eq!(verdict(&statement, &proven), Err(FalseProof::DoesNotHold), "{lie:?}");
    }
}

#[test]
fn values_whose_squares_cancel_in_the_field_are_refused() {
    let mut root = [0; 32];
    hex::decode_to_slice("d407beebdf7587befe83ce425356f00e7ac2c1ab606d3d7de78179e010734a09", &mut root)
        .unwrap();
    let root = Scalar::from_bytes_mod_order(root);
    assert_eq!(root * root, -Scalar::ONE);
    let mut entries = entries(&[(0, 0, 0, 0, 1 << 30), (0, 0, 1, 0, 1 << 30)]);
    entries[1].value *= root;
    assert_refused(&one_band(), &entries, [Lie::None, Lie::ZeroProjection, Lie::MixtureNorm]);
}

#[test]
fn a_proof_holds_only_for_its_own_site_round_and_parts() {
    let statement = one_band();
    let [proven, other] =
        [1, 2].map(|seed| prove(&statement, 0, &random_values(statement.layout(), 8, seed)).unwrap());
    let genuine = upload(&statement, 0, &proven);
    let (commitments, proof) = (statement.rest().commitment_bytes(), statement.rest().proof_bytes());
    let other_rows = [&proven.commitments[..commitments], &other.commitments[commitments..]].concat();
    let other_rest = [&other.proof[..proof], &proven.proof[proof..]].concat();
    let heavier = public(&Layout::new(&[Piece { values: TILE as u32, weight: 3 }], 8, 8).unwrap(), 1 << 40);
    let batch = [
        genuine,
        Upload { ring_index: 1, ..genuine },
        Upload { context: [4; 32], ..genuine },
        Upload { statement: &heavier, ..genuine },
        Upload { commitments: &other_rows, ..genuine },
        Upload { proof: &other_rest, ..genuine },
        upload(&statement, 0, &other),
    ];
    let passed = Vec::from_iter(batch.iter().map(|upload| upload.verify().is_ok()));
    assert_eq!(passed, [true, false, false, false, false, false, true]);

    // The proof of the rest must not pass without the ring rows.
    let (commitments, proof) = (&proven.commitments[..commitments], &proven.proof[..proof]);
    let alone = proofs::Upload {
        statement: statement.rest(),
        context: CONTEXT,
        ring_index: 0,
        pledge: None,
        commitments,
        proof,
    };
    assert_eq!(alone.verify().err(), Some(FalseProof::DoesNotHold));
}

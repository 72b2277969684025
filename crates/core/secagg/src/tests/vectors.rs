//! The test vectors that `spec/protocol.md` publishes. If they change, so has the protocol.
//!
//! After a deliberate change, write them anew with `WRITE_VECTORS=1 cargo test -p wardround-secagg vectors`.

use std::{env, fs};

use serde::Serialize;
use serde_json::{Value, json};
use wardround_words::Words;

use super::{CONTEXT, Round, layout};
use crate::{Pass, Ring, Secret};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../spec/vectors/secagg.json");

#[test]
fn the_published_vectors_are_what_the_code_computes() {
    let computed = json!({ "round": round(), "rings": rings() });
    if env::var_os("WRITE_VECTORS").is_some() {
        fs::write(FILE, format!("{computed:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_str(&fs::read_to_string(FILE).unwrap()).unwrap();
    assert!(computed == published, "the code now computes:\n{computed:#}");
}

fn round() -> Value {
    // Nine words of 17 bits end inside a byte of the second AES block.
    let round = Round { layout: layout(9, 3), ..Round::new(Ring::with_reach(6, 2), 4, 3) };
    let counted = [0, 1, 3, 4];
    let masked_sum = round.masked_sum(&counted);
    let masks = round.unmask_all(&counted, |_| ());
    let first_pass = round.unmask(Pass::Reports, &round.release(Pass::Reports, &counted)).unwrap();
    json!({
        "context": hex::encode(CONTEXT),
        "reach": round.ring.degree() / 2,
        "holders": round.holders,
        "threshold": round.threshold,
        "rows": masked_sum.iter().map(|row| json!({ "bits": row.width().bits(), "words": row.len() })).collect::<Value>(),
        "report_row": round.layout.report_row(),
        "sites": (0..round.ring.size()).map(|ring_index| site(&round, ring_index)).collect::<Value>(),
        "counted": counted,
        "masked_sum": words(&masked_sum),
        "sum_after_first_pass": words(&round.without(&first_pass, masked_sum.clone())),
        "sum": words(&round.without(&masks, masked_sum)),
    })
}

fn site(round: &Round, ring_index: u32) -> Value {
    let site = round.site(ring_index);
    let shares = |which| {
        (0..round.holders)
            .map(|holder_index| wire(&round.share(ring_index, holder_index, which)))
            .collect::<Value>()
    };
    json!({
        "seed": wire(&site.secrets),
        "binding": hex::encode(site.binding),
        "mask_key": wire(&site.secrets.mask_key()),
        "share_key": wire(&site.secrets.share_key()),
        "terms": wire(&site.terms),
        "encrypted_shares": site.encrypted_shares.iter().map(wire).collect::<Value>(),
        "self_seed_shares": shares(Secret::SelfSeed),
        "mask_key_shares": shares(Secret::MaskKey),
        "report_seed_shares": shares(Secret::ReportSeed),
        "update": words(&round.update(ring_index)),
        "upload": words(&round.upload(&CONTEXT, ring_index)),
    })
}

fn rings() -> Value {
    let cohorts = [(8, 5, 1), (24, 16, 1), (40, 16, 15), (300, 200, 15), (300, 250, 15), (3000, 2000, 30)];
    let ring = |(size, quorum, colluders)| {
        let ring = Ring::for_cohort(size, quorum, colluders);
        json!({ "size": size, "quorum": quorum, "colluders": colluders, "neighbours": ring.degree() })
    };
    cohorts.into_iter().map(ring).collect()
}

fn wire(value: &impl Serialize) -> String {
    hex::encode(postcard::to_stdvec(value).unwrap())
}

fn words(rows: &[Words]) -> Value {
    rows.iter().map(|row| hex::encode(row.as_bytes())).collect()
}
